#include <random>

#include "base/rehearsal.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

class MachineTest : public testing::Test, public Ledger {
 protected:
  uint64_t length() { return machine().chain(kChain).next_sequence(); }
  bool refuses(const pb::LedgerCommand& command) { return !write(command).refusal().empty(); }

  pb::LedgerCommand marked(const std::string& mark, const std::string& checkpoint = "") {
    pb::LedgerCommand command = append_command({});
    command.mutable_writes(0)->mutable_append()->set_mark(mark);
    command.mutable_writes(0)->mutable_append()->set_checkpoint(checkpoint);
    return command;
  }
};

TEST_F(MachineTest, AClaimGetsTheNextEpochAndWhatWasSaved) {
  append({clean(0, 0), clean(0, 1)});
  write(marked("first", "checkpoint"));
  write(marked("second"));
  const auto saved = write(claim_command(2, 2));
  EXPECT_EQ(saved.epoch(), 2);
  EXPECT_EQ(saved.next_sequence(), 2);
  EXPECT_EQ(saved.mark(), "second");
  EXPECT_EQ(saved.checkpoint(), "checkpoint");
}

TEST_F(MachineTest, ARepeatedClaimKeepsItsEpoch) {
  const auto claim = claim_command(1, 1);
  EXPECT_EQ(write(claim).epoch(), 1);
  const auto batch = append_command({clean(0, 0)});
  EXPECT_EQ(write(claim).epoch(), 1);
  EXPECT_FALSE(refuses(batch));
}

TEST_F(MachineTest, AnOlderAssignmentCannotClaim) {
  write(claim_command(2, 5));
  EXPECT_TRUE(refuses(claim_command(1, 4)));
}

TEST_F(MachineTest, ARestartedVerifierClaimsAndItsEarlierLifeCannotClaimBack) {
  const auto earlier = claim_command(1, 1);
  write(earlier);
  EXPECT_EQ(write(claim_command(2, 1)).epoch(), 2);
  EXPECT_TRUE(refuses(earlier));
}

TEST_F(MachineTest, AVerifierWinsItsChainBackFromTheLateFirstClaimOfItsEarlierLife) {
  write(claim_command(2, 1));
  write(claim_command(1, 1));
  EXPECT_TRUE(refuses(claim_command(2, 1)));
  EXPECT_EQ(write(claim_command(2, 1)).epoch(), 3);
}

TEST_F(MachineTest, AnOwnersLateClaimCannotUndoItsNewerOne) {
  const auto late = claim_command(1, 1);
  write(claim_command(1, 1));
  EXPECT_TRUE(refuses(late));
}

TEST_F(MachineTest, AFormerOwnerWritesNothing) {
  append({clean(0, 0)});
  const auto paused = append_command({clean(0, 1)});
  write(claim_command(2, 2));
  EXPECT_TRUE(refuses(paused));
  EXPECT_EQ(length(), 1);
}

TEST_F(MachineTest, AnUnclaimedChainTakesNoBatch) { EXPECT_TRUE(refuses(append_command({clean(0, 0)}))); }

TEST_F(MachineTest, ABatchMustBeginAtTheEnd) {
  append({clean(0, 0)});
  for (const uint64_t first : {0, 2}) {
    auto command = append_command({clean(0, 1)});
    command.mutable_writes(0)->mutable_append()->set_first_sequence(first);
    EXPECT_TRUE(refuses(command));
  }
  EXPECT_EQ(length(), 1);
}

TEST_F(MachineTest, ARetriedBatchSucceedsAndIsStoredOnce) {
  append({});
  const auto batch = append_command({clean(0, 0)});
  EXPECT_FALSE(refuses(batch));
  machine().reload();
  EXPECT_FALSE(refuses(batch));
  EXPECT_EQ(length(), 1);
}

TEST_F(MachineTest, ALateCopyOfAnEmptyBatchDoesNotBringBackItsMark) {
  append({});
  const auto old = marked("old");
  write(old);
  write(marked("new"));
  write(old);
  EXPECT_EQ(write(claim_command(2, 2)).mark(), "new");
}

TEST_F(MachineTest, RefusesToRunACommandOfAnotherFormat) {
  auto command = claim_command(1, 1);
  command.set_format(kFormat + 1);
  EXPECT_DEATH(apply(command), "");
}

TEST_F(MachineTest, KeepsVerdictsForGoodWithNoRetentionTime) {
  append({clean(0, 0)});
  for (int i = 0; i < 1000; ++i) tick(kLongestTick, 0);
  EXPECT_EQ(machine().chain(kChain).head().oldest_sequence(), 0);
}

TEST_F(MachineTest, N2841_AFirstRetentionTimeErasesAnOldOpenWindowAtOnce) {
  set_time(kSecond, kSecond);
  append({clean(0, 0)});
  set_time(1000 * kSecond, 1000 * kSecond);
  for (int i = 0; i < 2; ++i) tick(0, 100 * kSecond);
  EXPECT_EQ(machine().chain(kChain).head().oldest_sequence(), 1);
}

TEST_F(MachineTest, OneLongTickCannotExpireNewVerdicts) {
  for (uint64_t block = 0; block < 40; ++block) append({clean(0, block)});
  tick(1'000'000 * kSecond, kSecond);
  EXPECT_EQ(machine().chain(kChain).head().oldest_sequence(), 0);
}

TEST_F(MachineTest, ExpiresNothingEarlyAndInTheEndLeavesOnlyTheHead) {
  constexpr Nanos kRetention = 100 * kSecond;
  std::vector<Nanos> saved_at;
  for (uint64_t block = 0; block < 100; ++block) {
    Verdict own = tampered(kFirstOwnFlow + block * 40, 0);
    own.connection = connection_of(block);
    append({unverifiable(kPoolFlow, block), own});
    saved_at.resize(length(), machine().meta().clock());
    tick(5 * kSecond, kRetention);
    if (const uint64_t oldest = machine().chain(kChain).head().oldest_sequence(); oldest > 0) {
      EXPECT_GE(machine().meta().clock() - saved_at[oldest - 1], kRetention);
    }
  }
  EXPECT_GT(machine().chain(kChain).head().oldest_sequence(), 100);
  for (int i = 0; i < 50; ++i) tick(5 * kSecond, kRetention);
  EXPECT_EQ(machine().chain(kChain).head().oldest_sequence(), length());
  EXPECT_EQ(store().size(), 2);  // The head, and the group's own row.
}

TEST(Expiry, ALargeWindowGoesInManySmallTicksThroughRestarts) {
  Ledger ledger((Layout()));
  for (uint64_t flow = kFirstOwnFlow; flow < 30'000;) {
    std::vector<Verdict> verdicts;
    for (; verdicts.size() < 1000; ++flow) {
      verdicts.push_back(flow % 2 == 0 ? clean(flow, 0) : tampered(flow, 0, static_cast<Kind>(flow / 2 % 4)));
      verdicts.back().connection = connection_of(flow);
      verdicts.back().last_time +=
          static_cast<Nanos>(flow) * 40 * kSecond;  // Each is an incident of its own.
    }
    ledger.append(verdicts);
  }
  ledger.store().largest_write = 0;
  pb::LedgerCommand tick;
  tick.set_format(kFormat);
  tick.mutable_tick()->set_elapsed(kLongestTick);
  tick.mutable_tick()->set_retention(kSecond);
  for (int ticks = 0; ticks < 100; ++ticks) {
    ledger.apply(tick);
    ledger.machine().reload();
    const ChainList& chain = ledger.machine().chain(kChain);
    EXPECT_THAT(chain.head().oldest_sequence(), testing::AnyOf(0, chain.next_sequence()));
  }
  EXPECT_LT(ledger.store().largest_write, 10'000);
  EXPECT_EQ(ledger.store().size(), 2);
}

TEST(MachineOfAnEarlierRelease, FailsAtTheNextEditionsFirstCommandAndAtItsRows) {
  Editions editions = rehearsal::kNextRelease;
  raft::MemoryStore rows;
  raft::MemoryStore earlier_rows;
  Machine leader(rows, {}, {}, editions);
  Machine earlier(earlier_rows);
  leader.keep_time(kSecond, kSecond);
  const auto tick_both = [&] {
    pb::LedgerCommand command;
    command.set_format(kFormat);
    command.mutable_tick();
    *command.mutable_stamp() = leader.stamp(command, kSecond);
    for (const auto& [machine, store] : {std::pair(&leader, &rows), {&earlier, &earlier_rows}}) {
      raft::Batch changes;
      if (!machine->apply(command.SerializeAsString(), changes)) continue;
      machine->add_rows_left_out(changes);
      std::ignore = store->write(changes);
    }
  };
  tick_both();
  EXPECT_EQ(rows_of(rows), rows_of(earlier_rows));
  EXPECT_TRUE(earlier.failure() && Machine(rows).failure());

  editions.cluster = editions.own;
  tick_both();
  EXPECT_TRUE(leader.failure());
  EXPECT_FALSE(earlier.failure());
  EXPECT_EQ(earlier.meta().commands(), 1);
  EXPECT_FALSE(Machine(rows).failure());
}

TEST_F(MachineTest, N3241_AFirstRetentionTimeErasesAQuietChainsOldVerdicts) {
  set_time(kSecond, kSecond);
  append({clean(0, 0)});
  set_time(10'000 * kSecond, 10'000 * kSecond);
  append({clean(0, 1)});
  for (int i = 0; i < 2; ++i) tick(0, 100 * kSecond);
  EXPECT_EQ(machine().chain(kChain).head().oldest_sequence(), 1);
}

TEST_F(MachineTest, N3245_ARestoresGapExpiresAfterAWindowThatAnEarlierReleaseClosed) {
  constexpr uint64_t kStamp = 1'800'000'000'000'000;
  set_time(kSecond, kSecond);
  append({clean(0, 0)});
  set_time(200 * kSecond, 200 * kSecond);
  pb::LedgerCommand earlier;
  earlier.set_format(kFormat);
  earlier.mutable_tick()->set_retention(100 * kSecond);
  *earlier.mutable_stamp() = machine().stamp(earlier, 200 * kSecond);
  earlier.mutable_stamp()->clear_rules();
  apply_as_it_is(earlier);
  set_time(210 * kSecond, 210 * kSecond);
  write(claim_command(2, kStamp));
  uint64_t oldest = 0;
  for (Nanos now = 211 * kSecond; now < 400 * kSecond; now += kSecond) {
    set_time(now, now);
    tick(0, 100 * kSecond);
    ASSERT_GE(machine().chain(kChain).head().oldest_sequence(), oldest);
    oldest = machine().chain(kChain).head().oldest_sequence();
  }
  EXPECT_GT(oldest, 0);
}

class LongWindows : public testing::Test, public Ledger {
 protected:
  // As an earlier release did, which closed no window by its age.
  void append_at(Nanos now, const std::vector<Verdict>& verdicts) {
    set_time(now, now);
    if (machine().chain(kChain).head().epoch() == 0) write(claim_command(1, 1));
    pb::LedgerCommand earlier = append_command(verdicts);
    *earlier.mutable_stamp() = machine().stamp(earlier, now);
    earlier.mutable_stamp()->clear_rules();
    apply_as_it_is(earlier);
  }

  void expire_at(Nanos now, Nanos retention) {
    set_time(now, now);
    for (int i = 0; i < 4; ++i) tick(0, retention);
    machine().reload();
  }

  int kept_of_flow(uint64_t flow) {
    pb::VerdictQuery query;
    query.set_chain(kChain);
    query.set_limit(1000);
    query.mutable_filter()->mutable_flow()->set_log(clean(flow, 0).log);
    query.mutable_filter()->mutable_flow()->set_flow(flow);
    return read_verdicts(machine(), query, 0)->sequences_size();
  }

  uint64_t oldest() { return machine().chain(kChain).head().oldest_sequence(); }
};

TEST_F(LongWindows, N3241_LoseTheirOldVerdictsAndKeepTheRest) {
  append_at(kSecond, {clean(2, 0)});
  append_at(9'900 * kSecond, {clean(2, 1)});
  append_at(10'000 * kSecond, {clean(2, 2)});
  expire_at(10'000 * kSecond, 100 * kSecond);
  EXPECT_EQ(oldest(), 1);
  EXPECT_EQ(kept_of_flow(2), 2);
}

TEST_F(LongWindows, N3241_LoseTheirOldPagesAndAtLastAllTheirRows) {
  constexpr Nanos kDay = 24 * (3600 * kSecond);
  for (uint64_t day = 0; day < 10; ++day) {
    std::vector<Verdict> verdicts;
    for (uint64_t i = 0; i < 30; ++i)
      verdicts.insert(verdicts.end(), {clean(2, 30 * day + i), clean(1000 * (day + 1), i)});
    append_at(static_cast<Nanos>(day) * kDay + kSecond, verdicts);
  }
  for (const Nanos day : {9, 10}) {
    expire_at(day * kDay + (3600 * kSecond), 3 * kDay);
    const uint64_t days_kept = 12 - day;
    EXPECT_EQ(oldest(), 600 - 60 * days_kept);
    EXPECT_EQ(kept_of_flow(2), 30 * days_kept);
    EXPECT_EQ(kept_of_flow(10'000), 30);
    EXPECT_FALSE(*machine().state().get(page_key(kChain, oldest() - 60)));
    EXPECT_TRUE(*machine().state().get(page_key(kChain, oldest())));
  }
  expire_at(500 * kDay, 3 * kDay);
  EXPECT_EQ(store().size(), 3);  // The head, the group's row and its calendar.
}

TEST_F(LongWindows, LoseNothingYoungerThanTheRetentionTimeHoweverItChanges) {
  std::mt19937 random(1);
  const auto up_to = [&](uint32_t most) { return static_cast<Nanos>(random() % most + 1) * kSecond; };
  std::vector<Nanos> saved_at;
  Nanos now = 0;
  Nanos due = 0;
  for (int turn = 0; turn < 400; ++turn) {
    now += up_to(turn % 3 == 0 ? 9000 : 3);
    std::vector<Verdict> verdicts;
    for (uint64_t more = random() % 8; verdicts.size() <= more;)
      verdicts.push_back(clean(2, saved_at.size() + verdicts.size()));
    set_time(now, now);
    turn < 200 ? append_at(now, verdicts) : append(verdicts);
    saved_at.resize(saved_at.size() + verdicts.size(), now);
    if (turn % 10 != 9) continue;
    const Nanos retention = up_to(20'000);
    due = std::max(due, now - retention);
    expire_at(now, retention);
    ASSERT_LE(oldest(), std::ranges::upper_bound(saved_at, due) - saved_at.begin()) << turn;
    ASSERT_EQ(kept_of_flow(2), saved_at.size() - oldest()) << turn;
  }
  EXPECT_GT(oldest(), saved_at.size() / 2);
}

TEST_F(LongWindows, N3241_KeepVerdictsWhoseArrivalIsUnknown) {
  append({clean(2, 0)});
  tick(10'000 * kSecond, 0);
  append_at(10'000 * kSecond, {clean(2, 1)});
  expire_at(10'000 * kSecond, 100 * kSecond);
  EXPECT_EQ(oldest(), 0);
}

}  // namespace
}  // namespace cw::ledger::test

#include "ledger/command.h"

#include <random>

#include "ledger/patch.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

TEST(Patch, TurnsAnyStringIntoAnyOther) {
  std::mt19937 dice(1);
  const auto draw = [&] {
    std::string text(dice() % 40, 0);
    for (char& letter : text) letter = static_cast<char>(dice() % 3 * 127);
    return text;
  };
  for (int trial = 0; trial < 2000; ++trial) {
    const std::string old = draw();
    const std::string wanted = draw();
    EXPECT_EQ(apply_patch(old, make_patch(old, wanted)), wanted);
  }
}

TEST(Patch, CostsABitForEachByteThatStays) {
  EXPECT_EQ(make_patch("0123456789abcdef", "0123456789abcdeF").size(), 4);
}

TEST(Patch, IsRefusedIfCutShortOrForALongerString) {
  const std::string patch = make_patch("abcd", "abcD");
  EXPECT_EQ(apply_patch("ab", patch), std::nullopt);
  EXPECT_EQ(apply_patch("abcd", patch + "x"), std::nullopt);
  for (size_t size = 0; size < patch.size(); ++size)
    EXPECT_EQ(apply_patch("abcd", patch.substr(0, size)), std::nullopt);
}

// Replicas of two releases must refuse the same.
TEST(Patch, OfAnyBytesIsReadAsByteByByte) {
  const auto plainly = [](std::string_view old, std::string_view patch) -> std::optional<std::string> {
    Reader in(patch);
    const uint64_t size = in.varint();
    std::string patched;
    uint64_t mask = 0;
    for (size_t i = 0; i < size && in.ok(); ++i) {
      if (i % 8 == 0) mask = in.fixed(1);
      const bool differs = (mask >> i % 8 & 1) != 0;
      if (!differs && i >= old.size()) return std::nullopt;
      patched.push_back(differs ? static_cast<char>(in.fixed(1)) : old[i]);
    }
    return in.ok() && in.done() ? std::optional(patched) : std::nullopt;
  };
  std::mt19937 dice(1);
  int taken = 0;
  for (int trial = 0; trial < 200'000; ++trial) {
    const std::string old(dice() % 12, 'o');
    std::string patch(dice() % 10, 0);
    for (char& byte : patch) byte = static_cast<char>(dice() % 4 == 0 ? dice() : dice() % 12);
    ASSERT_EQ(apply_patch(old, patch), plainly(old, patch));
    taken += plainly(old, patch) ? 1 : 0;
  }
  EXPECT_GT(taken, 1000);
}

TEST(Command, SurvivesPacking) {
  Ledger ledger;
  pb::LedgerCommand command = ledger.claim_command(9, 4, UINT32_MAX);
  for (const char* checkpoint : {"", "some"}) {
    pb::LedgerCommand::Write& write = *command.add_writes() = ledger.append_command({clean(0, 0)}).writes(0);
    write.set_serial(1000 / command.writes_size());
    write.mutable_append()->set_relative(true);
    write.mutable_append()->set_mark("mark");
    write.mutable_append()->set_checkpoint(checkpoint);
  }
  EXPECT_EQ(parse_command(pack_command(command))->SerializeAsString(), command.SerializeAsString());
}

TEST(Command, WithAPatchThatDoesNotFitChangesNothing) {
  Ledger ledger;
  ledger.append({});
  pb::LedgerCommand command = ledger.append_command({clean(0, 0)});
  pb::LedgerCommand::Append& append = *command.mutable_writes(0)->mutable_append();
  append.set_relative(true);
  append.set_mark(make_patch("", "mark"));
  append.set_checkpoint(make_patch("never saved", "never saved"));
  EXPECT_NE(ledger.write(command).refusal(), "");
  EXPECT_EQ(ledger.machine().chain(kChain).next_sequence(), 0);
  EXPECT_EQ(ledger.machine().chain(kChain).head().mark(), "");
}

TEST(Steps, OfAnEarlierReleaseBringTheStoredHeadUpToDate) {
  Ledger ledger((Layout()));
  for (uint64_t block = 0; block < 180; ++block) {
    for (const ChainId id : {kChain + 1, kChain}) {
      const Verdict verdict =
          id == kChain || block % 7 < 3 ? unverifiable(kPoolFlow, block) : tampered(kPoolFlow, block);
      const bool seals = ledger.machine().chain(id).tail_zone().size() == Layout().least_page - 1 ||
                         ledger.machine().chain(id).tail().size() > Layout().least_page_bytes - 100;
      block % 9 == 0 || seals ? ledger.append({verdict}, id) : ledger.append_as_step(verdict, id);
    }

    const Machine restarted(ledger.store());
    for (const ChainId id : {kChain, kChain + 1}) {
      ChainList again = restarted.chain(id);
      ChainList steady = ledger.machine().chain(id);
      raft::Batch saved;
      again.save(saved);
      steady.save(saved);
      ASSERT_EQ(again.head().DebugString(), steady.head().DebugString());
    }
  }
}

// One replica ran the earlier release for longer, and so has step rows.
TEST(Steps, N6600_ThatOnlyOneReplicaHasChangeNothingThatATickDoes) {
  constexpr ChainId kChains = 300;
  constexpr Nanos kRetention = 3 * kLongestTick;
  Ledger early((Layout()));
  Ledger late((Layout()));
  for (ChainId id = 1; id <= kChains; ++id) {
    for (Ledger* ledger : {&early, &late}) ledger->append({clean(kPoolFlow, 0)}, id);
    early.append({clean(kPoolFlow, 1)}, id);
    late.append_as_step(clean(kPoolFlow, 1), id);
  }
  for (Ledger* ledger : {&early, &late}) ledger->tick(0, 0);  // It saves the header.
  late.machine().reload();
  pb::LedgerCommand command;
  command.set_format(kFormat);
  command.mutable_tick()->set_elapsed(kLongestTick);
  command.mutable_tick()->set_retention(kRetention);
  for (int tick = 0; tick < 20; ++tick) {
    ASSERT_EQ(early.apply(command).more_to_expire(), late.apply(command).more_to_expire()) << tick;
    for (ChainId id = 1; id <= kChains; ++id) {
      ASSERT_EQ(early.machine().chain(id).head().oldest_sequence(),
                late.machine().chain(id).head().oldest_sequence())
          << "chain " << id << " at tick " << tick;
    }
  }
  EXPECT_EQ(late.machine().chain(kChains).head().oldest_sequence(), 2);
  EXPECT_TRUE(rows_of(early.store()) == rows_of(late.store()));
}

// An idle chain's marks left steps after its last verdict had expired.
TEST(Steps, N6600_OfAFreedChainCostItsTickNothing) {
  constexpr ChainId kFreed = 100;
  constexpr ChainId kChains = 300;
  Ledger early((Layout()));
  Ledger late((Layout()));
  pb::LedgerCommand command;
  command.set_format(kFormat);
  command.mutable_tick()->set_elapsed(kLongestTick);
  command.mutable_tick()->set_retention(3 * kLongestTick);
  for (ChainId id = 1; id <= kFreed; ++id) command.mutable_tick()->add_retired(id);
  for (Ledger* ledger : {&early, &late}) {
    for (ChainId id = 1; id <= kChains; ++id)
      id <= kFreed ? ledger->append({}, id) : ledger->append({clean(kPoolFlow, 0)}, id);
    while (!ledger->machine().chain(kFreed).head().erased()) ledger->apply(command);
  }
  raft::Batch steps;
  for (ChainId id = 1; id <= kFreed; ++id) steps.put(RowKey(Table::kStep, id) / 1, "\1");
  ASSERT_TRUE(late.store().write(steps));

  command.mutable_tick()->mutable_freed()->Swap(command.mutable_tick()->mutable_retired());
  command.mutable_tick()->set_retention(1);
  for (Ledger* ledger : {&early, &late}) {
    ASSERT_EQ(ledger->machine().chain(kChains).head().oldest_sequence(), 0);
    ASSERT_TRUE(ledger->apply(command).more_to_expire());
    ASSERT_EQ(ledger->machine().chain(kFreed + 1).head().oldest_sequence(), 1);
  }
  EXPECT_TRUE(rows_of(early.store()) == rows_of(late.store()));
}

TEST(Heads, AreWrittenOnceForAllAppendsSinceTheLastSave) {
  Ledger ledger((Layout()));
  for (const ChainId id : {kChain, kChain + 1}) ledger.append({clean(kPoolFlow, 0)}, id);
  const auto before = rows_of(ledger.store());
  ledger.saves_heads = false;
  for (uint64_t block = 1; block < 20; ++block) ledger.append({clean(kPoolFlow, block)});
  EXPECT_EQ(rows_of(ledger.store()), before);

  raft::Batch changes;
  ledger.machine().add_rows_left_out(changes);
  EXPECT_EQ(changes.changes().size(), 2);  // With the header.
  ASSERT_TRUE(ledger.store().write(changes));
  EXPECT_EQ(Machine(ledger.store()).chain(kChain).next_sequence(), 20);
}

// Restarts fall between claims, expiries and appends. The steady replica writes its heads seldom.
TEST(Heads, ARestartOrASaveAtAnyPointChangesNoRow) {
  constexpr Layout kLongTail{.least_page = 25, .full_page = 30, .window_appends = 3, .window_verdicts = 200};
  std::mt19937 dice(1);
  Ledger steady(kLongTail);
  Ledger restarting(kLongTail);
  steady.saves_heads = false;
  std::string mark;
  std::string checkpoint;
  for (uint64_t turn = 0, block = 0; turn < 5000; ++turn) {
    std::vector<Verdict> verdicts(dice() % 3);
    for (Verdict& verdict : verdicts)
      verdict = dice() % 3 == 0 ? tampered(dice() % 4, block++) : unverifiable(dice() % 4, block++);
    const bool claims = turn % 53 == 0;
    const bool ticks = dice() % 5 == 0;
    const std::string new_mark = std::to_string(dice() % 2000);
    const std::string new_checkpoint = dice() % 4 == 0 ? std::to_string(dice() % 2000) : "";
    for (Ledger* ledger : {&steady, &restarting}) {
      if (claims) {
        const pb::LedgerResult::Write saved = ledger->write(ledger->claim_command(1 + turn, 1 + turn));
        ASSERT_EQ(saved.mark(), mark);
        ASSERT_EQ(saved.checkpoint(), checkpoint);
      }
      pb::LedgerCommand command = ledger->append_command(verdicts);
      command.mutable_writes(0)->mutable_append()->set_mark(new_mark);
      command.mutable_writes(0)->mutable_append()->set_checkpoint(new_checkpoint);
      ASSERT_EQ(ledger->write(command).refusal(), "");
      if (ticks) ledger->tick(kLongestTick, 20 * kLongestTick);
    }
    mark = new_mark;
    if (!new_checkpoint.empty()) checkpoint = new_checkpoint;
    if (dice() % 3 == 0) restarting.machine().reload();
    if (dice() % 8 != 0) continue;
    raft::Batch heads;
    steady.machine().add_rows_left_out(heads);
    ASSERT_TRUE(steady.store().write(heads));
    ASSERT_TRUE(rows_of(steady.store()) == rows_of(restarting.store())) << turn;
  }
  EXPECT_GT(restarting.machine().chain(kChain).head().oldest_sequence(), 4000);
}

}  // namespace
}  // namespace cw::ledger::test

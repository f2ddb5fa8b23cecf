#include "ledger/restore.h"

#include "base/restore_stamp.h"
#include "base/runtime.h"
#include "ledger/reads.h"
#include "ledger/tenancy.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

using testing::ElementsAre;

constexpr uint64_t kStamp = 1'800'000'000'000'000;

// Three verdicts, the record of a restore, and two more.
class Restored : public testing::Test, public Ledger {
 protected:
  Restored() {
    append({clean(0, 0), clean(2, 0), tampered(2, 1)});
    write(claim_command(2, kStamp));
    append({clean(0, 7), clean(2, 7)});
  }

  std::vector<uint64_t> sequences(pb::VerdictQuery query = {}) {
    query.set_chain(kChain);
    query.set_limit(100);
    const auto slice = read_verdicts(machine(), query, 0);
    EXPECT_TRUE(slice) << slice.error().message;
    return {slice->sequences().begin(), slice->sequences().end()};
  }
};

TEST_F(Restored, ReadsCrossTheSkippedNumbersEitherWay) {
  pb::VerdictQuery query;
  EXPECT_THAT(sequences(query), ElementsAre(0, 1, 2, kStamp, kStamp + 1, kStamp + 2));
  query.set_backward(true);
  EXPECT_THAT(sequences(query), ElementsAre(0, 1, 2, kStamp, kStamp + 1, kStamp + 2));
  query.set_to(50);
  EXPECT_THAT(sequences(query), ElementsAre(0, 1, 2));
}

TEST_F(Restored, ACursorIntoTheLostSpanGoesOnAtItsRecord) {
  pb::VerdictQuery query;
  query.set_from(50);
  EXPECT_THAT(sequences(query), ElementsAre(kStamp, kStamp + 1, kStamp + 2));
  query.mutable_filter()->mutable_flow()->set_log(kLog);
  query.mutable_filter()->mutable_flow()->set_flow(2);
  EXPECT_THAT(sequences(query), ElementsAre(kStamp + 2));
}

TEST_F(Restored, H1009_NoClaimLeapsPastTheLastStamp) {
  EXPECT_THAT(write(claim_command(3, 14'632'300'742'443'007)).refusal(),
              testing::HasSubstr("no chain has had"));
  EXPECT_EQ(sequences().back(), kStamp + 2);
}

TEST_F(Restored, ALaterMoveOrRestartRecordsNoSecondLoss) {
  machine().reload();
  const auto claimed = write(claim_command(3, kStamp + 1));
  EXPECT_EQ(claimed.next_sequence(), kStamp + 3);
  EXPECT_GT(claimed.epoch(), kStamp);
  pb::SummaryQuery query;
  query.add_chains(kChain);
  EXPECT_EQ(read_summaries(machine(), query, 0)->chains(0).verdicts(), 6);
}

TEST_F(Restored, ALossThatTheLastReleaseRecordedIsToldToReadsThatReachIt) {
  write(claim_command(3, kStamp + 1));
  pb::ChainHead head = machine().chain(kChain).head();
  head.clear_loss_end();
  head.clear_lost_incident();
  head.clear_lost();
  head.clear_loss_open();
  raft::Batch changes;
  changes.put(RowKey(Table::kHead) / kChain, head.SerializeAsString());
  ASSERT_TRUE(store().write(changes));
  machine().reload();

  const auto lost = [&](Nanos since, uint64_t from, uint64_t after) {
    pb::VerdictQuery verdicts;
    verdicts.set_chain(kChain);
    verdicts.set_limit(100);
    verdicts.set_from(from);
    verdicts.mutable_filter()->set_since(since);
    pb::IncidentQuery incidents;
    incidents.add_chains(kChain);
    incidents.set_limit(100);
    incidents.set_after(after);
    incidents.mutable_filter()->set_since(since);
    return std::pair(read_verdicts(machine(), verdicts, 0)->lost(),
                     read_incidents(machine(), incidents, 0)->lost());
  };
  const Nanos restored = time_of_stamp(kStamp);
  EXPECT_EQ(lost(restored - kSecond, 0, 0), std::pair(true, true));
  EXPECT_EQ(lost(0, 50, 50), std::pair(true, true));
  EXPECT_EQ(lost(restored + kSecond, 0, 0), std::pair(false, false));
  EXPECT_EQ(lost(0, kStamp + 3, head.last_incident()), std::pair(false, false));
}

TEST_F(Restored, RetentionErasesAcrossTheSkippedNumbers) {
  for (int i = 0; i < 6; ++i) tick(kLongestTick, kSecond);
  EXPECT_THAT(sequences(), ElementsAre());
  EXPECT_EQ(machine().chain(kChain).head().oldest_sequence(), kStamp + 3);
}

TEST(Disowning, RefusesEveryOwnerFromBeforeTheRestore) {
  Ledger ledger;
  ledger.append({clean(0, 0)});
  const pb::LedgerCommand late = ledger.append_command({clean(0, 1)});
  ledger.apply(*parse_message<pb::LedgerCommand>(restore_command(kStamp)));
  ledger.machine().reload();
  EXPECT_EQ(ledger.machine().meta().restored(), kStamp);
  EXPECT_NE(ledger.write(late).refusal(), "");
  EXPECT_EQ(ledger.write(ledger.claim_command(1, kStamp)).next_sequence(), kStamp + 1);
}

TEST(Losses, AreToldToEachOwnerUntilOneHasAddedToTheList) {
  Ledger ledger;
  ledger.append({clean(0, 0)});
  EXPECT_FALSE(ledger.write(ledger.claim_command(2, 2)).after_loss());
  EXPECT_TRUE(ledger.write(ledger.claim_command(2, kStamp)).after_loss());
  ledger.machine().reload();
  EXPECT_TRUE(ledger.write(ledger.claim_command(3, kStamp + 1)).after_loss());
  ledger.append({clean(0, 1)});
  EXPECT_FALSE(ledger.write(ledger.claim_command(4, kStamp + 2)).after_loss());
}

TEST(Tenancy, AListIsNeitherClaimedNorReadForAnotherTenant) {
  Ledger ledger;
  const auto claim_for = [&](const std::string& tenant, uint64_t assignment) {
    pb::LedgerCommand command = ledger.claim_command(assignment, assignment);
    (*command.mutable_tenants())[kChain] = tenant;
    return ledger.write(command).refusal();
  };
  EXPECT_EQ(claim_for("acme", 1), "");
  ledger.machine().reload();
  EXPECT_THAT(claim_for("other", 2), testing::HasSubstr("another tenant's"));

  const auto foreign = [&](ChainId id) { return is_foreign(ledger.machine().chain(id).head(), "other"); };
  pb::VerdictQuery read;
  read.set_chain(kChain);
  EXPECT_FALSE(hide_foreign(read, foreign));
  pb::PollQuery poll;
  for (const ChainId id : {kChain, kChain + 1}) {
    poll.add_chains(id);
    poll.add_from(id);
  }
  EXPECT_TRUE(hide_foreign(poll, foreign));
  EXPECT_THAT(poll.chains(), ElementsAre(kChain + 1));
  EXPECT_THAT(poll.from(), ElementsAre(kChain + 1));
}

}  // namespace
}  // namespace cw::ledger::test

#include "verify/outbox.h"

#include <gtest/gtest.h>

#include "ledger/page.h"
#include "raft/types.h"

namespace cw::verify::outbox_test {
namespace {

struct SlowSink final : VerdictSink {
  void claim(ChainId, uint32_t, uint64_t, Completeness, std::function<void(Result<SavedChain>)>) override {}
  void release(ChainId) override {}
  void append(VerdictBatch batch, std::function<void(Status)> done) override {
    largest = std::max(largest, ledger::encode_page(batch.verdicts).size());
    pending = std::move(done);
  }

  size_t largest = 0;
  std::function<void(Status)> pending;
};

Verdict largest_verdict() {
  Connection connection;
  connection.family = 6;
  const std::string name(64, 'f');
  return {
      .log = 1,
      .flow = UINT64_MAX / 2,
      .block = UINT64_MAX / 2,
      .outcome = Outcome::kTampered,
      .connection = connection,
      .findings = std::vector(kMaxFindings, Finding{Kind::kDrop, UINT32_MAX, name + ">" + name, connection})};
}

TEST(Outbox, BoundOnAVerdictsSizeHolds) {
  Verdict verdict = largest_verdict();
  EXPECT_LE(ledger::encode_page({&verdict, 1}).size(), bytes_at_most(verdict));
  verdict.findings.clear();
  verdict.packets = verdict.settings_version = verdict.policy_drops = verdict.policy_sends = UINT32_MAX;
  verdict.first_time = kForever;
  verdict.where = std::string(64, 'w');
  EXPECT_LE(ledger::encode_page({&verdict, 1}).size(), bytes_at_most(verdict));
}

TEST(Outbox, BacklogOfLargeVerdictsGoesInBatchesThatTheLedgerTakes) {
  SlowSink sink;
  Outbox outbox(sink, 1, {}, {});
  for (int round = 0; round < 100; ++round) outbox.add({.verdicts = std::vector(5, largest_verdict())});
  while (sink.pending) std::exchange(sink.pending, {})({});
  EXPECT_TRUE(outbox.empty());
  EXPECT_EQ(outbox.next_sequence(), 500);
  EXPECT_LT(sink.largest, raft::kMaxCommandBytes / 2);
}

}  // namespace
}  // namespace cw::verify::outbox_test

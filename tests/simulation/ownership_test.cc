#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "lab/cluster_sim/cluster.h"
#include "ledger/reads.h"

namespace cw::cluster_sim {
namespace {

// Whole clusters, with one scripted fault each. The tests watch the first chain.
class Ownership : public testing::TestWithParam<int> {
 protected:
  Ownership() {
    spdlog::set_level(spdlog::level::err);
    world_.run_for(15 * kSecond);
    cluster_.send_traffic(5 * kSecond);
    world_.run_for(2 * kSecond);
  }

  const pb::ChainRecord& record() { return *cluster_.state()->chain(1); }
  lab::SimPath& path() { return cluster_.chains().front().path; }

  void remove_chain() {
    pb::ControlCommand command;
    command.mutable_remove_chain()->set_name(record().chain().name());
    cluster_.submit(command);
  }

  bool retires_within(Nanos limit) {
    return world_.run_until([&] { return record().retired(); }, limit);
  }

  std::vector<Verdict> verdicts() {
    pb::VerdictQuery query;
    query.set_chain(1);
    query.set_limit(ledger::kMaxReadVerdicts);
    for (const Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::LEDGER)) {
      raft::Host& host = *Cluster::host_of(*node);
      if (!host.leads(record().group())) continue;
      const auto& machine = dynamic_cast<ledger::Machine&>(*host.machine(record().group()));
      return *ledger::decode_page(ledger::read_verdicts(machine, query, 0)->page());
    }
    return {};
  }

  Cluster cluster_{static_cast<uint64_t>(GetParam())};
  sim::World& world_ = cluster_.world();
};

TEST_P(Ownership, RemovedChainRetiresPromptlyAndWhole) {
  remove_chain();
  ASSERT_TRUE(retires_within(11 * kSecond));
  EXPECT_THAT(verdicts(), testing::Each(testing::Field(&Verdict::open_ended, false)));
}

TEST_P(Ownership, RemovedChainWaitsForAVerifierToJudgeItsLastBlocks) {
  for (Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::VERIFIER)) node->process->kill();
  world_.run_for(2 * kSecond);
  const size_t judged = verdicts().size();
  remove_chain();
  ASSERT_FALSE(retires_within(200 * kSecond));
  for (Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::VERIFIER)) node->process->start();
  ASSERT_TRUE(retires_within(15 * kSecond));
  EXPECT_GT(verdicts().size(), judged);
}

TEST_P(Ownership, RemovedChainWhoseTapsAreGoneEndsWithOneRecordThatSaysSo) {
  for (size_t place = 0; place < path().places(); ++place) path().tap(place).power_off();
  remove_chain();
  ASSERT_TRUE(retires_within(200 * kSecond));
  EXPECT_EQ(std::ranges::count(verdicts(), true, &Verdict::open_ended), 1);
  EXPECT_TRUE(verdicts().back().open_ended);
}

TEST_P(Ownership, RemovedChainIsKeptWhileItsTaggerHasNotHeard) {
  for (const Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::LEDGER)) {
    world_.network().partition({node->spec.rpc_address()}, {path().tap(0).address()});
  }
  remove_chain();
  EXPECT_FALSE(retires_within(30 * kSecond));
  world_.network().heal();
  EXPECT_TRUE(retires_within(20 * kSecond));
}

TEST_P(Ownership, VerifierThatReachesNoTapLosesItsChainsAndIsSeldomTriedAgain) {
  const std::string owner = record().verifier();
  for (size_t place = 0; place < path().places(); ++place) {
    world_.network().partition({record().verifier_address()}, {path().tap(place).address()});
  }
  ASSERT_TRUE(world_.run_until([&] { return record().verifier() != owner; }, 5 * kSecond));
  const uint64_t assignment = record().assignment();
  world_.run_for(200 * kSecond);
  EXPECT_LE(record().assignment() - assignment, 4);
}

TEST_P(Ownership, ChainWhoseTapsAreDeadMovesAtMostOnce) {
  const uint64_t assignment = record().assignment();
  for (size_t place = 0; place < path().places(); ++place) path().tap(place).power_off();
  world_.run_for(200 * kSecond);
  EXPECT_LE(record().assignment() - assignment, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Ownership, testing::Range(1, 4));

}  // namespace
}  // namespace cw::cluster_sim

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "control/news.h"
#include "lab/cluster_sim/cluster.h"
#include "ledger/reads.h"

namespace cw::cluster_sim {
namespace {

// Whole clusters, with one scripted fault each. The tests watch the first chain.
class FirstChain : public testing::TestWithParam<int> {
 protected:
  FirstChain() { spdlog::set_level(spdlog::level::err); }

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

  // The leader of its group, and its machine.
  std::pair<sim::Process*, const ledger::Machine*> leader() {
    for (const Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::LEDGER)) {
      raft::Host& host = *Cluster::host_of(*node);
      if (host.leads(record().group()))
        return {node->process, &dynamic_cast<ledger::Machine&>(*host.machine(record().group()))};
    }
    return {};
  }

  std::vector<Verdict> verdicts() {
    pb::VerdictQuery query;
    query.set_chain(1);
    query.set_limit(ledger::kMaxReadVerdicts);
    const ledger::Machine* machine = leader().second;
    if (machine == nullptr) return {};
    return *ledger::decode_page(ledger::read_verdicts(*machine, query, 0)->page());
  }

  Cluster cluster_{static_cast<uint64_t>(GetParam())};
  sim::World& world_ = cluster_.world();
};

class Ownership : public FirstChain {
 protected:
  Ownership() {
    world_.run_for(15 * kSecond);
    cluster_.send_traffic(5 * kSecond);
    world_.run_for(2 * kSecond);
  }
};

using Freeing = FirstChain;
INSTANTIATE_TEST_SUITE_P(Seeds, Freeing, testing::Values(1, 2));

TEST_P(Freeing, Fixed_G33_AChainGoesOnceRetentionHasErasedAllOfItButItsVniIsRemembered) {
  world_.run_for(8 * kSecond);
  cluster_.send_traffic(2 * kSecond);
  world_.run_for(4 * kSecond);
  const pb::ChainRecord was = record();
  const auto keep = [&](Nanos verdicts, Nanos history) {
    pb::ControlCommand command;
    command.mutable_retention()->set_retention(verdicts);
    command.mutable_retention()->set_history(history);
    cluster_.submit(command);
  };
  keep(10 * kSecond, 3600 * kSecond);
  remove_chain();
  ASSERT_TRUE(retires_within(60 * kSecond));
  world_.run_for(50 * kSecond);
  EXPECT_FALSE(record().freed()) << "its hourly counts are left";

  keep(10 * kSecond, 10 * kSecond);
  world_.run_for(20 * kSecond);
  EXPECT_TRUE(record().freed());
  EXPECT_LT(record().ByteSizeLong(), 20);
  EXPECT_THAT(cluster_.state()->owner_of_vni(was.chain().vni()), testing::Pointee(std::string(kTenant)));
  for (const Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::LEDGER)) {
    const auto* machine = dynamic_cast<ledger::Machine*>(Cluster::host_of(*node)->machine(was.group()));
    if (machine == nullptr) continue;
    EXPECT_FALSE(machine->chains().contains(1));
    EXPECT_TRUE(machine->state().scan("", "", [](std::string_view key, auto) {
      EXPECT_FALSE(key.starts_with(ledger::RowKey(static_cast<ledger::Table>(key[0]), 1))) << key[0];
      return true;
    }));
  }
  control::Directory fresh;
  fresh.apply(control::news_for(*cluster_.state(), cluster_.nodes_in(pb::NodeSpec::GATEWAY)[0]->spec, 0));
  EXPECT_EQ(fresh.find_chain(1), nullptr);
  EXPECT_EQ(fresh.chains_known_through(), cluster_.chains().size());
}

TEST_P(Ownership, RemovedChainRetiresPromptlyAndWhole) {
  remove_chain();
  ASSERT_TRUE(retires_within(control::emptying_time(record().chain()) + 6 * kSecond));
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
  EXPECT_TRUE(retires_within(control::emptying_time(record().chain()) + 20 * kSecond));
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

TEST_P(Ownership, FirstStartOfATaggerLeavesNoRecord) {
  EXPECT_THAT(verdicts(), testing::Each(testing::Field(&Verdict::open_ended, false)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Ownership, testing::Range(1, 4));

using IdleChain = FirstChain;

TEST_P(IdleChain, IsCurrentAgainAfterALateClaimOfItsVerifiersLastLife) {
  world_.run_for(15 * kSecond);
  sim::Process& verifier = *world_.find(record().verifier_address());
  world_.network().filter = [&](const sim::Packet& packet) {
    return packet.from == verifier.address() && packet.method == ledger::kWrite ? 3 * kSecond : 0;
  };
  verifier.restart();
  world_.run_for(500 * kMillisecond);
  world_.network().filter = {};
  verifier.restart();
  world_.run_for(15 * kSecond);
  const auto [process, machine] = leader();
  ASSERT_NE(machine, nullptr);
  EXPECT_THAT(machine->age(1, process->now()), testing::AllOf(testing::Gt(0), testing::Lt(2000)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, IdleChain, testing::Range(1, 4));

// Syncs with group 0 get no answer, and all else passes.
class OutOfTouch : public FirstChain {
 protected:
  OutOfTouch() { world_.run_for(15 * kSecond); }

  void deafen(const std::function<bool(const std::string& address)>& is_deaf) {
    world_.network().filter = [=](const sim::Packet& packet) {
      return packet.method == control::kSync && packet.is_reply && is_deaf(packet.to) ? kForever : 0;
    };
  }

  bool is_current_after(Nanos time) {
    world_.run_for(time);
    const auto [process, machine] = leader();
    if (machine == nullptr) return false;
    const ledger::Age age = machine->age(1, process->now());
    return age > 0 && age < 2000;
  }
};

TEST_P(OutOfTouch, K67_ALeaderGoesOnByItsPeersWordOfExpulsions) {
  world_.network().weather = {};
  const std::string deaf = leader().first->address();
  deafen([&](const std::string& address) { return address == deaf; });
  EXPECT_TRUE(is_current_after(control::kTrustLease + 20 * kSecond));
}

TEST_P(OutOfTouch, K67_ATapGivesItsLogsOnlyWithinItsLease) {
  deafen([&](const std::string& address) { return address == path().tap(0).address(); });
  EXPECT_TRUE(is_current_after(control::kTrustLease - 15 * kSecond));
  EXPECT_FALSE(is_current_after(20 * kSecond));
  world_.network().filter = {};
  EXPECT_TRUE(is_current_after(20 * kSecond));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutOfTouch, testing::Range(1, 4));

using NewChain = FirstChain;

TEST_P(NewChain, HasARecordOfTheBlocksThatItsTaggerLostWithItsDiskBeforeAnyVerifierRead) {
  for (Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::VERIFIER)) node->process->kill();
  world_.run_for(5 * kSecond);
  cluster_.send_traffic(3 * kSecond);
  world_.run_for(3 * kSecond);
  const Nanos lost_at = path().tap(0).wall();
  path().tap(0).kill();
  for (Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::TAGGER)) node->cache.clear();
  path().tap(0).start();
  world_.run_for(kSecond);
  for (Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::VERIFIER)) node->process->start();
  world_.run_for(15 * kSecond);

  const std::vector<Verdict> saved = verdicts();
  ASSERT_FALSE(saved.empty());
  EXPECT_TRUE(saved.front().open_ended);
  EXPECT_EQ(saved.front().reason, Reason::kTaggerRestarted);
  EXPECT_GE(saved.front().last_time, lost_at);
}

TEST_P(NewChain, N2682_IsToldAsStalledIfNoVerifierTakesItUp) {
  for (Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::VERIFIER)) node->process->kill();
  world_.run_for(60 * kSecond);
  ASSERT_NE(record().group(), 0);
  const ledger::Machine* machine = leader().second;
  ASSERT_TRUE(machine != nullptr && machine->chain(1).head().stalls() == 1);
  for (Cluster::Node* node : cluster_.nodes_in(pb::NodeSpec::VERIFIER)) node->process->start();
  cluster_.send_traffic(3 * kSecond);
  world_.run_for(15 * kSecond);
  EXPECT_FALSE(verdicts().empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, NewChain, testing::Range(1, 4));

}  // namespace
}  // namespace cw::cluster_sim

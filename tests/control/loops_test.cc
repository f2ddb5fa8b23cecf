#include "tests/control/fixture.h"

// A small fault must stay small.
namespace cw::fleet {
namespace {

// Each chain's tagger and exit share a server, and its three functions are on others, drawn at random.
class Spread : public testing::Test, public Started {
 protected:
  static constexpr int kServers = 60;
  static constexpr ChainId kChains = 400;

  Spread() : Started({.servers = kServers, .groups = 4}, 0) {
    pb::ControlCommand command;
    for (ChainId i = 0; i < kChains; ++i) {
      pb::ChainSpec& chain = *command.mutable_apply()->add_chains() = chain_spec(i, i % kServers);
      const pb::FunctionSpec model = chain.functions(0);
      chain.clear_functions();
      for (std::set<uint64_t> used{i % kServers}; used.size() < 4;) {
        const uint64_t server = world().dice().next() % kServers;
        if (!used.insert(server).second) continue;
        pb::FunctionSpec& function = *chain.add_functions() = model;
        function.set_name(fmt::format("function-{}", server));
        function.set_witness(fmt::format("witness-{}", server));
      }
      set_pps(i + 1, 100.0 * (i % 50));
    }
    must(command);
    world().run_for(15 * kSecond);
  }

  void lose_server(int server) {
    for (const std::string& node : nodes_on(fmt::format("server-{}", server))) process(node).power_off();
  }

  std::set<std::string> verifiers_of(const std::set<ChainId>& chains) {
    std::set<std::string> verifiers;
    for (const ChainId id : chains) verifiers.insert(state()->chain(id)->verifier());
    return verifiers;
  }
};

TEST_F(Spread, ALostServerMovesOnlyItsOwnChainsAndOnlyThereAndBack) {
  const size_t own = chains_on("verifier-7");
  lose_server(7);
  world().run_for(60 * kSecond);
  EXPECT_EQ(assignments(), kChains + own);
  for (const std::string& node : nodes_on("server-7")) process(node).start();
  world().run_for(60 * kSecond);
  EXPECT_EQ(assignments(), kChains + 2 * own);
  EXPECT_EQ(chains_on("verifier-7"), own);
}

TEST_F(Spread, AWitnessThatAnswersNoVerifierGetsNoneBlamed) {
  make_deaf("witness-7");
  world().run_for(60 * kSecond);
  EXPECT_EQ(assignments(), kChains);
}

TEST_F(Spread, AVerifierThatReachesNoTapLosesItsChainsToOneHeir) {
  const std::set<ChainId> chains = state()->work("verifier-7").chains;
  cut_from_taps("verifier-7");
  world().run_for(7 * kSecond);
  EXPECT_EQ(chains_on("verifier-7"), 0);
  EXPECT_EQ(verifiers_of(chains).size(), 1);
}

TEST_F(Spread, EveryFailoverOfAVerifierGoesToTheSameHeirInItsGroup) {
  const std::set<ChainId> chains = state()->work("verifier-7").chains;
  const uint32_t group = state()->chain(*chains.begin())->group();
  std::set<std::string> heirs;
  for (int round = 0; round < 3; ++round) {
    for (ChainId id = 1; id <= kChains; ++id) set_pps(id, static_cast<double>(world().dice().next() % 5000));
    process("verifier-7").power_off();
    world().run_for(10 * kSecond);
    heirs.merge(verifiers_of(chains));
    process("verifier-7").start();
    process(leader()).restart();
    world().run_for(40 * kSecond);
  }
  ASSERT_EQ(heirs.size(), 1);
  for (const ChainId id : state()->work(*heirs.begin()).chains) EXPECT_EQ(state()->chain(id)->group(), group);
}

TEST_F(Spread, AStallOfAReplicaSendsNoCallerAway) {
  const std::string follower = ledgers()[ledgers()[0] == leader()];
  int moves = 0;
  world().network().on_hang_up = [&](const std::string&, const std::string&) { ++moves; };
  process(follower).pause();
  world().run_for(800 * kMillisecond);
  process(follower).resume();
  world().run_for(5 * kSecond);
  EXPECT_EQ(moves, 0);
}

// Time enough for every tap's hold to end during some stall.
TEST(Crowd, StaysWithAReplicaThatKeepsStalling) {
  constexpr int kServers = 1500;
  Started fleet({.servers = kServers}, 0);
  sim::Process& follower = fleet.process(fleet.ledgers()[fleet.ledgers()[0] == fleet.leader()]);
  const auto taps_there = [&] {
    int taps = 0;
    for (int server = 0; server < kServers; ++server)
      taps += fleet.agent(fmt::format("exit-{}", server)).replica() == follower.address() ? 1 : 0;
    return taps;
  };
  const int before = taps_there();
  ASSERT_GT(before, 200);
  for (int stall = 0; stall < 3; ++stall) {
    follower.pause();
    fleet.world().run_for(1250 * kMillisecond);
    follower.resume();
    fleet.world().run_for(200 * kMillisecond);
  }
  EXPECT_GT(taps_there(), before * 9 / 10);
}

TEST(Pairs, KeepTheirChainsTogetherInAPool) {
  Started fleet({.servers = 2, .pooled_verifiers = 5}, 20);
  const auto expect_together = [&] {
    for (const pb::ChainRecord& record : fleet.state()->chains())
      EXPECT_EQ(record.verifier(), fleet.state()->chain(2 - record.chain().id() % 2)->verifier());
  };
  expect_together();
  pb::ControlCommand command;
  *command.mutable_apply()->add_chains() = chain_spec(20, 0);
  fleet.must(command);
  for (ChainId id = 1; id <= 20; ++id) fleet.set_pps(id, 30'000);
  fleet.world().run_for(40 * kSecond);
  expect_together();
  fleet.process(fleet.state()->chain(1)->verifier()).power_off();
  fleet.world().run_for(40 * kSecond);
  expect_together();
}

TEST(Pairs, ThatAreTooMuchForAVerifierKeepTheQuietChainsWithOneThatCanCarryTheirMacs) {
  Started fleet({.servers = 4}, 24);
  for (const ChainId id : {1, 5, 9}) fleet.set_pps(id, 400'000 + 1000 * id);
  fleet.world().run_for(40 * kSecond);
  EXPECT_EQ(fleet.state()->work("verifier-0").chains, (std::set<ChainId>{1, 13, 17, 21}));
}

TEST(Budget, DoesNotHoldBackChainsThatTheirHeirsCouldNotReach) {
  Started fleet({.servers = 30}, 600);
  const auto for_a_third = [&](void (sim::Process::*act)()) {
    for (int i = 0; i < 10; ++i) {
      for (const std::string& node : fleet.nodes_on(fmt::format("server-{}", i)))
        (fleet.process(node).*act)();
    }
  };
  for_a_third(&sim::Process::pause);
  fleet.world().run_for(20 * kSecond);
  ASSERT_EQ(fleet.assignments(), 800);
  for_a_third(&sim::Process::resume);
  fleet.world().run_for(2 * kSecond);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(fleet.chains_on(fmt::format("verifier-{}", i)), 20);
  fleet.world().run_for(40 * kSecond);
  EXPECT_EQ(fleet.assignments(), 1000);
}

TEST(Budget, ChainsReturnToManyVerifiersByDegrees) {
  Started fleet({.servers = 40}, 800);
  for (int i = 0; i < 20; ++i) fleet.drain(fmt::format("verifier-{}", i));
  fleet.world().run_for(15 * kSecond);
  const uint64_t before = fleet.assignments();
  for (int i = 0; i < 20; ++i) {
    pb::ControlCommand command;
    command.set_undrain_node(fmt::format("verifier-{}", i));
    fleet.must(command);
  }
  fleet.world().run_for(3 * kSecond);
  EXPECT_LE(fleet.assignments() - before, 2 * 64 + 20);
  fleet.world().run_for(15 * kSecond);
  for (int i = 0; i < 40; ++i) EXPECT_EQ(fleet.chains_on(fmt::format("verifier-{}", i)), 20);
}

TEST(Death, OfAProcessIsActedOnWithinASecond) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Started fleet({}, 9, seed);
    fleet.world().run_for(seed * 40 * kMillisecond);
    fleet.process("verifier-0").kill();
    EXPECT_LT(fleet.time_until_in_step(5 * kSecond), kSecond) << "seed " << seed;
  }
}

TEST(Death, IsNotInferredOfAVerifierThatOnlyLostItsReplica) {
  Started fleet({.servers = 10}, 10);
  for (int i = 0; i < 10; ++i) {
    const std::string name = fmt::format("verifier-{}", i);
    if (fleet.agent(name).replica() == fleet.process(fleet.leader()).address()) continue;
    fleet.world().network().cut(fleet.process(name).address(), fleet.agent(name).replica());
    fleet.world().run_for(4 * kSecond);
  }
  EXPECT_EQ(fleet.assignments(), 10);
}

}  // namespace
}  // namespace cw::fleet

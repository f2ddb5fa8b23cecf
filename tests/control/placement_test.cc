#include "control/drain.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

using ::testing::HasSubstr;

TEST(Placement, ChainGoesToItsExitsHostAndAHostsChainsShareAGroup) {
  Started fleet({.servers = 4}, 12);
  std::set<uint32_t> groups;
  for (ChainId id = 1; id <= 12; ++id) {
    const pb::ChainRecord& record = *fleet.state()->chain(id);
    EXPECT_EQ(record.verifier(), fmt::format("verifier-{}", (id - 1) % 4));
    EXPECT_EQ(record.group(), fleet.state()->chain((id - 1) % 4 + 1)->group());
    groups.insert(record.group());
  }
  EXPECT_EQ(groups, (std::set<uint32_t>{1, 2}));
}

TEST(Placement, PoolSharesChainsEvenly) {
  Started fleet({.pooled_verifiers = 3}, 30);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(fleet.chains_on(fmt::format("verifier-{}", i)), 10);
}

TEST(Placement, SilentVerifierLosesItsChainsAndGetsThemBackOnceSettled) {
  Started fleet({}, 9);
  const uint32_t group = fleet.state()->chain(1)->group();
  fleet.process("verifier-0").power_off();
  EXPECT_LT(fleet.time_until_in_step(10 * kSecond), 1600 * kMillisecond);
  EXPECT_EQ(fleet.state()->chain(1)->assignment(), 2);
  EXPECT_EQ(fleet.state()->chain(1)->group(), group);

  fleet.process("verifier-0").start();
  fleet.world().run_for(8 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 0);
  fleet.world().run_for(5 * kSecond);
  EXPECT_EQ(fleet.state()->work("verifier-0").chains, (std::set<ChainId>{1, 4, 7}));
}

TEST(Placement, BusyVerifiersChainsGoToSeveralHeirsAndAQuietOnesToOne) {
  for (const auto& [pps, expected] : {std::pair{60'000.0, 3}, {100.0, 1}}) {
    Started fleet({.servers = 24, .pooled_verifiers = 4}, 24);
    ASSERT_EQ(fleet.chains_on("verifier-0"), 6);
    for (ChainId id = 1; id <= 24; ++id) fleet.set_pps(id, pps);
    fleet.world().run_for(10 * kSecond);
    fleet.process("verifier-0").power_off();
    fleet.world().run_for(2 * kSecond);
    std::multiset<size_t> held;
    for (int i = 1; i < 4; ++i) held.insert(fleet.chains_on(fmt::format("verifier-{}", i)));
    EXPECT_EQ(held.count(6 + 6 / expected), expected) << pps;
  }
}

TEST(Placement, N1745_ANewLeaderKnowsHowBusyALostVerifiersChainsWere) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Started fleet({.servers = 24, .pooled_verifiers = 4}, 24, seed);
    for (ChainId id = 1; id <= 24; ++id) fleet.set_pps(id, 60'000);
    fleet.world().run_for(12 * kSecond);
    fleet.process(fleet.leader()).power_off();
    fleet.process("verifier-0").power_off();
    ASSERT_LT(fleet.time_until([&] { return fleet.chains_on("verifier-0") == 0; }, 10 * kSecond), kForever);
    for (int i = 1; i < 4; ++i) EXPECT_EQ(fleet.chains_on(fmt::format("verifier-{}", i)), 8) << seed;
  }
}

TEST(Placement, PausedVerifierLearnsThatItsChainsHaveGone) {
  Started fleet({}, 9);
  fleet.process("verifier-0").pause();
  fleet.world().run_for(3 * kSecond);
  fleet.process("verifier-0").resume();
  EXPECT_LT(fleet.time_until_in_step(kSecond), 100 * kMillisecond);
  EXPECT_TRUE(fleet.agent("verifier-0").directory().chains().empty());
}

TEST(Placement, VerifierInACrashLoopGetsNothingBack) {
  Started fleet({}, 9);
  for (int i = 0; i < 10; ++i) {
    fleet.process("verifier-0").kill();
    fleet.world().run_for(3 * kSecond);
    fleet.process("verifier-0").start();
    fleet.world().run_for(4 * kSecond);
  }
  EXPECT_EQ(fleet.assignments(), 9 + 3);
}

TEST(Placement, NoFaultOfTheControllerMovesAChain) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Started fleet({.servers = 3}, 9, seed);
    for (const Nanos outage : {200 * kMillisecond, 700 * kMillisecond, 1500 * kMillisecond, 6 * kSecond}) {
      sim::Process& leader = fleet.process(fleet.leader());
      seed % 3 == 0   ? leader.pause()
      : seed % 3 == 1 ? leader.power_off()
                      : fleet.world().network().isolate(leader.address());
      fleet.world().run_for(outage);
      fleet.world().network().heal();
      leader.paused() ? leader.resume() : leader.start();
      fleet.world().run_for(6 * kSecond);
      ASSERT_EQ(fleet.assignments(), 9) << "seed " << seed << ", outage " << outage;
    }
  }
}

TEST(Placement, NoFaultOfAVerifiersRelayMovesAChain) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Started fleet({}, 9, seed);
    for (const Nanos outage : {300 * kMillisecond, 900 * kMillisecond, 1500 * kMillisecond, 6 * kSecond}) {
      sim::Process& relay = *fleet.world().find(fleet.agent("verifier-0").replica());
      const std::string& leader = fleet.process(fleet.leader()).address();
      if (seed % 4 == 0) relay.pause();
      if (seed % 4 == 1) relay.power_off();
      if (seed % 4 >= 2) fleet.world().network().cut(relay.address(), leader);
      if (seed % 4 == 3) fleet.world().network().cut(leader, relay.address());
      fleet.world().run_for(outage);
      fleet.world().network().heal();
      relay.paused() ? relay.resume() : relay.start();
      fleet.world().run_for(6 * kSecond);
      ASSERT_EQ(fleet.assignments(), 9) << "seed " << seed << ", outage " << outage;
    }
  }
}

TEST(Placement, VerifierAndItsRelayLostTogetherAreRepairedWithinFiveSeconds) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Started fleet({}, 9, seed);
    fleet.world().find(fleet.agent("verifier-0").replica())->power_off();
    fleet.process("verifier-0").power_off();
    EXPECT_LT(fleet.time_until_in_step(20 * kSecond), 4500 * kMillisecond) << "seed " << seed;
  }
}

TEST(Placement, PauseOfEveryLedgerNodeMovesNoChain) {
  Started fleet({}, 9);
  for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).pause();
  fleet.world().run_for(5 * kSecond);
  for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).resume();
  fleet.world().run_for(10 * kSecond);
  EXPECT_EQ(fleet.assignments(), 9);
}

TEST(Placement, BriefSilenceOfManyVerifiersMovesNoChainButALongOneDoes) {
  Started fleet({.servers = 12}, 12);
  const auto isolate_half = [&] {
    for (int i = 0; i < 6; ++i) fleet.world().network().isolate(fmt::format("verifier-{}:7000", i));
  };
  isolate_half();
  fleet.world().run_for(2 * kSecond);
  fleet.world().network().heal();
  fleet.world().run_for(5 * kSecond);
  EXPECT_EQ(fleet.assignments(), 12);
  isolate_half();
  fleet.world().run_for(4500 * kMillisecond);
  EXPECT_EQ(fleet.assignments(), 18);
}

// As when one replica of group 0 falls behind: a fifth of a large fleet, and so no majority.
TEST(Placement, CrowdOfSilentVerifiersGetsTimeToComeBack) {
  constexpr int kCrowd = 400;
  constexpr int kServers = 45;  // Enough for each chain to have its own pair of tagger and exit.
  Started fleet({.servers = kServers, .pooled_verifiers = 5 * kCrowd}, 0);
  pb::ControlCommand command;
  for (int i = 0; i < 5 * kCrowd; ++i) {
    pb::ChainSpec& chain = *command.mutable_apply()->add_chains() = chain_spec(i, i % kServers);
    chain.set_tagger(fmt::format("tagger-{}", i / kServers));
  }
  fleet.must(command);
  fleet.world().run_for(3 * kSecond);
  const uint64_t before = fleet.assignments();
  const auto isolate_crowd = [&] {
    for (int i = 0; i < kCrowd; ++i) fleet.world().network().isolate(fmt::format("verifier-{}:7000", i));
  };
  isolate_crowd();
  fleet.world().run_for(2500 * kMillisecond);
  fleet.world().network().heal();
  fleet.world().run_for(3 * kSecond);
  EXPECT_EQ(fleet.assignments(), before);
  isolate_crowd();
  fleet.world().run_for(4500 * kMillisecond);
  EXPECT_EQ(fleet.assignments(), before + kCrowd);
}

TEST(Placement, VerifiersThatKeepArrivingAfterAPowerCutKeepTheirChains) {
  constexpr int kServers = 60;
  Started fleet({.servers = kServers}, kServers);
  const uint64_t before = fleet.assignments();
  const auto verifier = [&](int i) -> auto& { return fleet.process(fmt::format("verifier-{}", i)); };
  for (int i = 0; i < kServers; ++i) verifier(i).power_off();
  for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).power_off();
  for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).start();
  for (int i = 1; i < kServers; ++i) {
    verifier(i).start();
    fleet.world().run_for(200 * kMillisecond);
    pb::ControlCommand command;
    *command.mutable_apply()->add_chains() = chain_spec(kServers, kServers - 1);
    if (i == kServers / 2) fleet.must(command);
  }
  EXPECT_LE(fleet.assignments(), before + 1);
  EXPECT_LT(fleet.time_until_in_step(10 * kSecond), 3 * kSecond);
  EXPECT_EQ(fleet.assignments(), before + 2);  // The new chain, and that of the one that never came.
  EXPECT_EQ(fleet.state()->chain(kServers + 1)->verifier(), fmt::format("verifier-{}", kServers - 1));
}

TEST(Placement, VerifierAndLeaderLostTogetherAreRepairedWithinFiveSeconds) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Started fleet({}, 9, seed);
    fleet.process("verifier-0").power_off();
    fleet.process(fleet.leader()).power_off();
    EXPECT_LT(fleet.time_until_in_step(20 * kSecond), 4500 * kMillisecond) << "seed " << seed;
  }
}

TEST(Placement, ChainsOfALostServerMoveOnlyOnce) {
  Started fleet({.servers = 6}, 30);
  for (const std::string& node : fleet.nodes_on("server-0")) fleet.process(node).power_off();
  fleet.world().run_for(60 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 0);
  EXPECT_EQ(fleet.assignments(), 30 + 5);
}

TEST(Placement, HeirThatCannotReachLiveTapsLosesTheChain) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Started fleet({.servers = 3}, 1, seed);
    fleet.process("verifier-0").power_off();
    ASSERT_LT(fleet.time_until_in_step(5 * kSecond), kForever);
    const std::string heir = fleet.state()->chain(1)->verifier();
    fleet.cut_from_taps(heir);
    fleet.world().run_for(7 * kSecond);
    EXPECT_EQ(fleet.chains_on(heir), 0) << "seed " << seed;
  }
}

TEST(Balance, FullVerifierShedsAndTakesBackWhenTheLoadEnds) {
  Started fleet({}, 12);
  for (const ChainId id : {1, 4, 7, 10}) fleet.set_pps(id, 300'000);
  fleet.world().run_for(20 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 2);
  const uint64_t assignments = fleet.assignments();
  fleet.world().run_for(120 * kSecond);
  EXPECT_EQ(fleet.assignments(), assignments);

  for (const ChainId id : {1, 4, 7, 10}) fleet.set_pps(id, 1000);
  fleet.world().run_for(20 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 4);
}

TEST(Balance, ChainTooBigForAnyVerifierStaysPut) {
  Started fleet({}, 3);
  fleet.set_pps(1, 2'000'000);
  fleet.world().run_for(120 * kSecond);
  EXPECT_EQ(fleet.assignments(), 3);
}

TEST(Balance, PoolEvensOutAndThenRestsThoughLoadsWobble) {
  Started fleet({.servers = 40, .pooled_verifiers = 2}, 40);
  fleet.add(node_spec(pb::NodeSpec::VERIFIER, 2, "pool-2"));
  const auto run = [&](int seconds) {
    for (int i = 0; i < seconds; ++i) {
      for (ChainId id = 1; id <= 40; ++id) {
        fleet.set_pps(id,
                      300'000.0 / id * (0.8 + static_cast<double>(fleet.world().dice().next() % 400) / 1000));
      }
      fleet.world().run_for(kSecond);
    }
  };
  run(90);
  for (int i = 0; i < 3; ++i)
    EXPECT_NEAR(fleet.status_of(fmt::format("verifier-{}", i)).pps(), 428'000, 100'000);
  const uint64_t assignments = fleet.assignments();
  run(300);
  EXPECT_LE(fleet.assignments() - assignments, 3);
}

TEST(Drain, ABusyVerifierIsEmptiedByDegrees) {
  Started fleet({.servers = 2}, 20);
  for (ChainId id = 1; id <= 20; ++id) fleet.set_pps(id, 20'000);
  fleet.world().run_for(10 * kSecond);
  fleet.drain("verifier-0");
  fleet.world().run_for(500 * kMillisecond);
  EXPECT_GE(fleet.chains_on("verifier-0"), 4);
  EXPECT_LT(fleet.chains_on("verifier-0"), 10);
  EXPECT_TRUE(fleet.becomes_safe("verifier-0", 5 * kSecond));
}

TEST(Drain, VerifierIsEmptiedAndRefilledWhenUndrained) {
  Started fleet({}, 9);
  fleet.drain("verifier-0");
  ASSERT_TRUE(fleet.becomes_safe("verifier-0", 2 * kSecond));
  EXPECT_TRUE(fleet.in_step());
  fleet.world().run_for(60 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 0);

  pb::ControlCommand command;
  command.set_undrain_node("verifier-0");
  fleet.must(command);
  fleet.world().run_for(3 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 3);
}

TEST(Drain, AVerifierWithNoHeirIsNeverSafe) {
  Started fleet({.servers = 2, .spares = 0}, 2);
  fleet.drain("verifier-0");
  EXPECT_FALSE(fleet.becomes_safe("verifier-0", 10 * kSecond));
  EXPECT_THAT(fleet.status_of("verifier-0").drain_note(), HasSubstr("no other verifier"));
}

TEST(Drain, TapNamesItsChains) {
  Started fleet({}, 4);
  fleet.drain("witness-0");
  EXPECT_FALSE(fleet.status_of("witness-0").safe_to_stop());
  EXPECT_THAT(fleet.status_of("witness-0").drain_note(), HasSubstr("acme/chain-0, acme/chain-3"));
}

TEST(Drain, N2642_ATapIsNotSafeWhileItsLogsOfAFormerChainAreUnread) {
  control::ClusterState state;
  pb::NodeRecord former;
  *former.mutable_spec() = node_spec(pb::NodeSpec::EXIT, 0, "server");
  state.put(former);
  pb::ChainRecord record;
  record.mutable_chain()->set_id(1);
  record.add_earlier()->mutable_exit()->set_node(former.spec().name());
  for (const bool is_read : {false, true}) {
    if (is_read) record.clear_earlier();
    state.put(record);
    EXPECT_EQ(control::drain_progress(state, {}, former.spec(), 0).safe_to_stop, is_read);
  }
}

TEST(Drain, N2645_AVerifierIsNotSafeIfItsHeirDiesBeforeItHasTheChains) {
  Started fleet({.servers = 1, .spares = 1}, 1);
  for (const std::string& verifier : fleet.state()->verifiers()) {
    if (verifier != "verifier-0") fleet.process(verifier).pause();
  }
  fleet.drain("verifier-0");
  EXPECT_FALSE(fleet.becomes_safe("verifier-0", 10 * kSecond));
}

}  // namespace
}  // namespace cw::fleet

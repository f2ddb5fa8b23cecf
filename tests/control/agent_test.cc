
#include "control/news.h"
#include "control/protocol.h"
#include "control/token.h"
#include "lab/fleet/connection_count.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

using ::testing::HasSubstr;

TEST(Agent, LearnsOnlyWhatConcernsIt) {
  Started fleet({}, 6);
  const control::Directory& tap = fleet.agent("exit-1").directory();
  EXPECT_THAT(tap.chains(), ::testing::ElementsAre(::testing::Key(2), ::testing::Key(5)));
  EXPECT_EQ(tap.find_chain(2)->chain().key().size(), 32);
  EXPECT_TRUE(tap.tenants().empty());
  EXPECT_EQ(tap.groups().size(), 1);
  const control::Directory& verifier = fleet.agent("verifier-1").directory();
  EXPECT_EQ(verifier.group_addresses(fleet.state()->chain(2)->group()).size(), 5);
  EXPECT_EQ(verifier.groups().size(), 2);
  EXPECT_THAT(fleet.agent("ledger-0").directory().find_chain(1)->chain().key(), ::testing::IsEmpty());

  const control::Directory& gateway = fleet.agent("gateway-0").directory();
  ASSERT_EQ(gateway.chains().size(), 6);
  for (const auto& [id, record] : gateway.chains()) EXPECT_TRUE(record.chain().key().empty());
  EXPECT_TRUE(gateway.authenticate(kOperatorToken, 0)->is_operator);
  EXPECT_EQ(gateway.authenticate("acme", 0)->tenant, "acme");
  EXPECT_FALSE(gateway.authenticate("", 0));
}

TEST(Agent, GetsAChangeWithinMillisecondsAndOthersHearNothing) {
  Started fleet({}, 3);
  const int events = fleet.chain_events("tagger-1");
  const Nanos start = fleet.world().now();
  fleet.rotate_key("chain-0");
  fleet.time_until_in_step(kSecond, kMillisecond);
  EXPECT_LT(fleet.world().now() - start, 20 * kMillisecond);
  EXPECT_EQ(fleet.agent("witness-0").directory().find_chain(1)->chain().version(), 2);
  EXPECT_EQ(fleet.chain_events("tagger-1"), events);
}

TEST(Agent, TapsAreNotToldOfMovesBetweenVerifiers) {
  Started fleet({}, 3);
  fleet.process("verifier-0").kill();
  fleet.world().run_for(10 * kSecond);
  EXPECT_EQ(fleet.chain_events("exit-0"), 1);
}

TEST(Agent, RestartedTapHasItsChainsAtOnceWithTheClusterDown) {
  Started fleet({}, 3);
  fleet.rotate_key("chain-0");
  fleet.time_until_in_step(kSecond);
  const std::string key = fleet.state()->chain(1)->chain().key();
  for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).power_off();
  fleet.process("tagger-0").restart();
  fleet.process("verifier-0").restart();
  EXPECT_EQ(fleet.agent("tagger-0").directory().find_chain(1)->chain().key(), key);
  EXPECT_TRUE(fleet.agent("verifier-0").directory().chains().empty());

  for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).start();
  EXPECT_LT(fleet.time_until_in_step(10 * kSecond), kForever);
}

TEST(Agent, TapThatWasDownForgetsARemovedChain) {
  Started fleet({}, 6);
  fleet.process("exit-0").kill();
  pb::ControlCommand command;
  command.mutable_remove_chain()->set_name("chain-0");
  fleet.must(command);
  fleet.world().run_for(15 * kSecond);
  fleet.process("exit-0").start();
  EXPECT_EQ(fleet.agent("exit-0").directory().chains().size(), 2);
  EXPECT_LT(fleet.time_until_in_step(kSecond), kForever);
  EXPECT_EQ(fleet.agent("exit-0").directory().chains().size(), 1);
}

TEST(Agent, RemovedChainLingersForItsLastVerdictsAndStaysReadable) {
  Started fleet({}, 3);
  pb::ControlCommand command;
  command.mutable_remove_chain()->set_name("chain-0");
  fleet.must(command);
  fleet.world().run_for(9 * kSecond);
  for (const char* node : {"tagger-0", "verifier-0"}) {
    const pb::Chain& chain = fleet.agent(node).directory().find_chain(1)->chain();
    EXPECT_TRUE(chain.removed());
    EXPECT_EQ(chain.version(), 1);
  }
  fleet.world().run_for(2 * kSecond);
  EXPECT_TRUE(fleet.agent("tagger-0").directory().chains().empty());
  EXPECT_TRUE(fleet.agent("verifier-0").directory().chains().empty());
  EXPECT_NE(fleet.agent("gateway-0").directory().find_chain("acme", "chain-0")->group(), 0);
}

TEST(Agent, ManyChainsArriveInPages) {
  Started fleet({.servers = 1}, 6000);
  size_t largest = 0;
  fleet.world().network().filter = [&](const sim::Packet& packet) -> Nanos {
    if (packet.method == control::kSync) largest = std::max(largest, packet.bytes.size());
    return 0;
  };
  fleet.process("gateway-0").restart();
  fleet.process("verifier-0").restart();
  EXPECT_LT(fleet.time_until_in_step(5 * kSecond), kForever);
  EXPECT_EQ(fleet.agent("gateway-0").directory().chains().size(), 6000);
  EXPECT_LT(largest, 600'000);
}

// A verifier's new address or capacity gives its chains new revisions, and is no news to their taps.
TEST(Agent, ATapWithAnEmptyDiskGetsEveryPageAfterChangesThatDidNotConcernIt) {
  Started fleet({.servers = 1}, 6000);
  pb::ControlCommand command;
  pb::NodeSpec& verifier = *command.mutable_apply()->add_nodes() = fleet.agent("verifier-0").self();
  verifier.set_capacity_pps(500'000);
  fleet.must(command);
  size_t told = 0;
  pb::SyncUpdate page;
  do {
    page = control::news_for(*fleet.state(), fleet.agent("exit-0").self(), page.revision());
    told += page.chains_size();
  } while (page.more());
  EXPECT_EQ(told, 6000);
}

TEST(Agent, NodesSpreadOverTheReplicas) {
  Started fleet({.servers = 20}, 0);
  std::set<std::string> replicas;
  for (int i = 0; i < 20; ++i) replicas.insert(fleet.agent(fmt::format("verifier-{}", i)).replica());
  EXPECT_GE(replicas.size(), 3);
  EXPECT_EQ(fleet.agent("gateway-0").replica(), fleet.process(fleet.leader()).address());
}

TEST(Agent, TapLeavesAFollowerThatIsCutOffFromTheOthers) {
  Started fleet({}, 3);
  std::vector<std::string> others;
  const std::string follower = fleet.agent("tagger-0").replica();
  for (const std::string& ledger : fleet.ledgers()) others.push_back(fleet.process(ledger).address());
  std::erase(others, follower);
  fleet.world().network().partition({follower}, others);
  fleet.rotate_key("chain-0");
  EXPECT_LT(fleet.time_until_in_step(10 * kSecond), 3 * kSecond);
}

TEST(Agent, WorksWithASingleReplica) {
  Started fleet({.ledgers = 1, .replicas = 1}, 3);
  fleet.rotate_key("chain-0");
  EXPECT_LT(fleet.time_until_in_step(kSecond), 20 * kMillisecond);
}

TEST(Agent, TapAtANewAddressChangesItsChainsOnceEvenIfTheOldProcessRuns) {
  Started fleet({}, 0);
  ASSERT_TRUE(fleet.apply(watched(chain_spec(0, 0))));
  pb::NodeSpec moved = node_spec(pb::NodeSpec::WITNESS, 0, "elsewhere");
  moved.set_rpc_address("elsewhere:7000");
  moved.set_packet_address("elsewhere:4789");
  control::Agent agent(fleet.world().add(moved.rpc_address()), moved,
                       {.ledgers = {"ledger-0:7000", "ledger-1:7000"}}, {});
  agent.start();
  fleet.world().run_for(30 * kSecond);
  const pb::Chain& chain = fleet.agent("tagger-0").directory().find_chain(1)->chain();
  EXPECT_EQ(chain.functions(0).witness().packet_address(), "elsewhere:4789");
  const auto& history = fleet.state()->chain(1)->history();
  ASSERT_EQ(history.size(), 2);
  EXPECT_THAT(history[1].what(), testing::EndsWith("moved"));
  EXPECT_EQ(chain.version(), history[1].version());
}

TEST(Status, ShowsWhoIsDown) {
  Started fleet({}, 3);
  fleet.set_pps(2, 1000);
  const std::string follower = fleet.leader() == "ledger-4" ? "ledger-3" : "ledger-4";
  fleet.process("exit-0").kill();
  fleet.process(follower).kill();
  fleet.world().run_for(12 * kSecond);
  const auto status = fleet.status();
  for (const pb::NodeStatus& node : status->nodes()) {
    const std::string& name = node.record().spec().name();
    EXPECT_EQ(node.up(), name != "exit-0" && name != follower) << name;
  }
  for (const pb::GroupStatus& group : status->groups()) EXPECT_EQ(group.healthy(), 4);
  EXPECT_NEAR(fleet.status_of("verifier-1").pps(), 1000, 20);
  EXPECT_THAT(fleet.status("nobody").error().message, HasSubstr("no node 'nobody'"));
}

// Each replica greets one new connection at a time, even one whose caller has since hung up.
TEST(Agent, JoinsThoughTheReplicasHaveAQueueOfHandshakes) {
  constexpr Nanos kHandshake = 100 * kMillisecond;
  Fleet fleet(1, {.servers = 25});
  std::map<std::string, Nanos> busy_until;
  std::map<std::pair<std::string, std::string>, Nanos> opens_at;
  fleet.world().network().filter = [&](const sim::Packet& packet) -> Nanos {
    if (packet.is_reply || packet.method != control::kSync) return 0;
    const Nanos now = fleet.world().now();
    const auto [connection, is_new] = opens_at.try_emplace({packet.from, packet.to});
    if (is_new)
      connection->second = busy_until[packet.to] = std::max(busy_until[packet.to], now) + kHandshake;
    return std::max<Nanos>(0, connection->second - now);
  };
  fleet.world().network().on_hang_up = [&](const std::string& from, const std::string& to) {
    opens_at.erase({from, to});
  };
  EXPECT_LT(fleet.time_until_in_step(60 * kSecond), 30 * kSecond);
}

TEST(Agent, TapsFillAReplicaThatReturns) {
  Started fleet({.servers = 700}, 0);
  const std::string follower = fleet.ledgers()[fleet.ledgers()[0] == fleet.leader()];
  const auto callers = [&] {
    int count = 0;
    for (int server = 0; server < 700; ++server) {
      for (const std::string& node : fleet.nodes_on(fmt::format("server-{}", server)))
        count += fleet.agent(node).replica() == fleet.process(follower).address();
    }
    return count;
  };
  fleet.process(follower).kill();
  fleet.world().run_for(3 * kSecond);
  EXPECT_EQ(callers(), 0);
  fleet.process(follower).start();
  fleet.world().run_for(6 * kSecond);
  EXPECT_GT(callers(), 200);
  EXPECT_LT(callers(), 560);  // Its even share.
}

TEST(Agent, HoldsOneConnectionWhileGroupZeroHasNoLeader) {
  Started fleet({.servers = 25}, 0);
  ConnectionCount connections(fleet.world(), 60 * kSecond);
  for (const std::string& ledger : fleet.ledgers()) {
    for (const std::string& other : fleet.ledgers())
      fleet.world().network().cut(fleet.process(ledger).address(), fleet.process(other).address());
  }
  fleet.world().run_for(30 * kSecond);
  EXPECT_LT(connections.take_peak(), 45);  // Of 100 agents, on each of five replicas.
  fleet.world().network().heal();
  EXPECT_LT(fleet.time_until_in_step(10 * kSecond), 3 * kSecond);
}

TEST(Agent, N3242_LeavesAReplicaWhoseStateStandsStill) {
  Started fleet({}, 3);
  for (const std::string& ledger : fleet.ledgers()) {
    if (ledger == fleet.leader()) continue;
    fleet.process(ledger).set_disk_time(1000 * kSecond);
    pb::ControlCommand large;
    for (int n = 0; n < 10'000; ++n) {
      pb::TenantSpec& tenant = *large.mutable_apply()->add_tenants();
      tenant.set_name(fmt::format("{:060}", n));
      tenant.set_token_hash(control::hash_token(tenant.name()));
    }
    for (int n = 0; n < 8; ++n) fleet.must(large);
    for (const char* chain : {"chain-0", "chain-1", "chain-2"}) fleet.rotate_key(chain);
    fleet.world().run_for(30 * kSecond);
    for (ChainId chain = 1; chain <= 3; ++chain) {
      const pb::Chain& settings = fleet.state()->chain(chain)->chain();
      for (const std::string& tap : control::tap_names(settings))
        EXPECT_EQ(fleet.agent(tap).directory().find_chain(chain)->chain().key(), settings.key()) << tap;
    }
    fleet.process(ledger).set_disk_time(kMillisecond);
    fleet.process(ledger).restart();
    fleet.world().run_for(20 * kSecond);
  }
}

}  // namespace
}  // namespace cw::fleet

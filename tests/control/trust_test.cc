
#include "control/certificate_clock.h"
#include "control/protocol.h"
#include "net/authority.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

using ::testing::HasSubstr;

// Keeps every ledger node's certificate clock ticking, as a node with a certificate of this life would.
class Clocks {
 public:
  static constexpr Nanos kLife = 56 * kSecond;

  explicit Clocks(Started& fleet) : fleet_(fleet) {
    for (const std::string& name : fleet.ledgers())
      clocks_.emplace_back(fleet.process(name), fleet.ledger(name).host(), fleet.ledger(name).client(),
                           fleet.process(name).wall(), kLife);
    tick();
    fleet.world().run_for(kSecond);
  }

 private:
  void tick() {
    for (control::CertificateClock& clock : clocks_) clock.tick();
    fleet_.world().after(100 * kMillisecond, [this] { tick(); });
  }

  Started& fleet_;
  std::deque<control::CertificateClock> clocks_;
};

Result<pb::ControlResult> expel(Started& fleet, const std::string& server) {
  pb::ControlCommand command;
  command.set_expel_server(server);
  return fleet.submit(command);
}

TEST(CertificateClock, FollowsTheWallClockButTakesNoneOfItsSteps) {
  constexpr Nanos kYear = kSecond * 3600 * 24 * 365;
  Started fleet({}, 1);
  const Clocks clocks(fleet);
  const auto moved_in_20_s_after = [&](Nanos step) {
    for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).step_wall(step);
    const Nanos before = fleet.agent("verifier-0").directory().trust().time();
    fleet.world().run_for(20 * kSecond);
    return static_cast<double>(fleet.agent("verifier-0").directory().trust().time() - before) / kSecond;
  };
  EXPECT_NEAR(moved_in_20_s_after(0), 20, 2);
  EXPECT_NEAR(moved_in_20_s_after(kYear), 36, 5);
  EXPECT_NEAR(moved_in_20_s_after(-2 * kYear), -18, 3);
}

TEST(Trust, OnlyTheCertificateClockEndsACertificateAndNeverALedgers) {
  control::Trust trust;
  const pb::Identity exit = identity_of(node_spec(pb::NodeSpec::EXIT, 0, "edge"), kSecond);
  const pb::Identity ledger = identity_of(node_spec(pb::NodeSpec::LEDGER, 0, "store"), kSecond);
  EXPECT_TRUE(trust.standing(exit));
  trust.set_time(kSecond + io::kDefaultCertificateLife);
  EXPECT_TRUE(trust.standing(exit));
  trust.set_time(trust.time() + 1);
  EXPECT_THAT(trust.standing(exit).error().message, HasSubstr("expired"));
  EXPECT_TRUE(trust.standing(ledger));
  EXPECT_THAT(trust.standing({}).error().message, HasSubstr("names no node"));
}

TEST(Expulsion, RotatesTheKeysOfChainsThatTheServerHasOrOnceHad) {
  Started fleet({.servers = 3, .spares = 0}, 3);
  fleet.add(node_spec(pb::NodeSpec::VERIFIER, 9, "spare"));
  const Clocks clocks(fleet);
  fleet.process("verifier-0").power_off();
  ASSERT_LT(fleet.time_until_in_step(10 * kSecond), kForever);
  const std::string heir = fleet.state()->chain(1)->verifier();
  fleet.process("verifier-0").start();
  fleet.world().run_for(20 * kSecond);
  ASSERT_EQ(fleet.state()->chain(1)->verifier(), "verifier-0");

  const std::deque<pb::ChainRecord> before = fleet.state()->chains();
  EXPECT_EQ(expel(fleet, fleet.state()->node(heir)->spec().host())->changed(), 1);
  for (const pb::ChainRecord& old : before) {
    const bool was_known = old.chain().id() == 1 || old.verifier() == heir;
    EXPECT_EQ(fleet.state()->chain(old.chain().id())->chain().key() != old.chain().key(), was_known);
  }
  fleet.world().run_for(100 * kMillisecond);
  for (const char* node : {"exit-0", "verifier-0", "ledger-0", "gateway-0"})
    EXPECT_FALSE(fleet.agent(node).directory().trust().admits(fleet.state()->node(heir)->spec())) << node;
}

TEST(Expulsion, NeverCostsAGroupItsMajority) {
  Started fleet({.ledgers = 3, .replicas = 3}, 1);
  EXPECT_TRUE(expel(fleet, "store-0"));
  EXPECT_THAT(expel(fleet, "store-1").error().message, HasSubstr("majority"));
  EXPECT_THAT(expel(fleet, "front").error().message, HasSubstr("no gateway"));
}

// A verifier that says what it likes of its load. It is a spare unless `server` has taps.
class Boaster {
 public:
  Boaster(Started& fleet, const std::string& server, const control::AgentHooks& hooks = {})
      : spec_(spec_on(server)),
        agent_(fleet.world().add(spec_.rpc_address()), spec_, {.ledgers = {"ledger-0:7000"}}, hooks) {
    agent_.start();
    fleet.world().run_for(15 * kSecond);
  }

  size_t chains() const { return agent_.directory().chains().size(); }

 private:
  static pb::NodeSpec spec_on(const std::string& server) {
    pb::NodeSpec spec = node_spec(pb::NodeSpec::VERIFIER, 99, server);
    spec.set_capacity_pps(UINT32_MAX);
    return spec;
  }

  pb::NodeSpec spec_;
  control::Agent agent_;
};

TEST(Claims, AnEdgeVerifierGetsNoStrangersChainWhileASpareHasRoom) {
  Started fleet({.servers = 3, .pooled_verifiers = 2}, 30);
  fleet.add(node_spec(pb::NodeSpec::WITNESS, 9, "edge"));
  const Boaster boaster(fleet, "edge");
  for (ChainId id = 1; id <= 30; ++id) fleet.set_pps(id, 20'000);
  fleet.process("verifier-0").power_off();
  fleet.world().run_for(60 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-1"), 30);
  EXPECT_EQ(boaster.chains(), 0);
}

TEST(Claims, K64_AnEdgeServerNeverGetsAnothersKey) {
  using Fault = std::function<void(Started&)>;
  for (const Fault& fault :
       std::initializer_list<Fault>{[](Started& fleet) { fleet.process("verifier-0").power_off(); },
                                    [](Started& fleet) { fleet.drain("verifier-0"); },
                                    [](Started& fleet) { fleet.cut_from_taps("verifier-0"); },
                                    [](Started& fleet) {
                                      for (const ChainId id : {1, 3}) fleet.set_pps(id, 600'000);
                                    }}) {
    Started fleet({.servers = 2, .spares = 0}, 4);
    const int events = fleet.chain_events("verifier-1");
    fault(fleet);
    fleet.world().run_for(20 * kSecond);
    ASSERT_TRUE(fleet.apply(chain_spec(4, 0)));
    fleet.world().run_for(20 * kSecond);
    EXPECT_EQ(fleet.chain_events("verifier-1"), events);
  }
}

TEST(Claims, N2840_NorOnceItsTapsAreRemoved) {
  Started fleet({.servers = 2, .spares = 0}, 1);
  for (const char* tap : {"tagger-1", "witness-1", "exit-1"}) {
    fleet.process(tap).kill();
    pb::ControlCommand command;
    command.set_expel_node(tap);
    fleet.must(command);
  }
  fleet.process("verifier-0").power_off();
  for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).restart();
  fleet.world().run_for(30 * kSecond);
  EXPECT_EQ(fleet.chain_events("verifier-1"), 0);
}

TEST(Claims, ALedgerServerInheritsThoughItHasTaps) {
  Started fleet({.servers = 2, .spares = 1}, 2);
  fleet.add(node_spec(pb::NodeSpec::WITNESS, 9, "store-0"));
  fleet.process("verifier-0").power_off();
  fleet.world().run_for(3 * kSecond);
  EXPECT_EQ(fleet.state()->chain(1)->verifier(), "verifier-10000");
}

TEST(Claims, WithNoSpareTheTaggersServerDoes) {
  Started fleet({.servers = 3, .spares = 0}, 0);
  pb::ChainSpec spec = chain_spec(0, 0);
  spec.set_tagger("tagger-2");
  ASSERT_TRUE(fleet.apply(spec));
  fleet.world().run_for(kSecond);
  fleet.process("verifier-0").power_off();
  fleet.world().run_for(3 * kSecond);
  EXPECT_EQ(fleet.state()->chain(1)->verifier(), "verifier-2");
}

// An earlier release may have left it so.
TEST(Claims, AChainOnAStrangersServerGoesToASpare) {
  Started fleet({.servers = 2}, 2);
  fleet.process("verifier-0").power_off();
  fleet.world().run_for(15 * kSecond);
  pb::ControlCommand command;
  pb::ControlCommand::Move& move = *command.mutable_decisions()->add_moves();
  move.set_chain(1);
  move.set_verifier("verifier-1");
  fleet.must(command);
  fleet.world().run_for(3 * kSecond);
  EXPECT_THAT(fleet.state()->work("verifier-1").chains, testing::ElementsAre(2));
}

TEST(Claims, TheLoadOfAnothersChainIsNotBelieved) {
  Started fleet({.servers = 2}, 4);
  fleet.add(node_spec(pb::NodeSpec::WITNESS, 9, "edge"));
  uint64_t packets = 0;
  const Boaster boaster(fleet, "edge", {.report = [&](pb::NodeReport& report) {
                          for (int twice = 0; twice < 2; ++twice) {
                            report.add_loads()->set_chain(1);
                            report.mutable_loads()->rbegin()->set_packets(packets += 10'000'000);
                          }
                        }});
  fleet.process("verifier-0").pause();  // Its own reports would interrupt the count.
  fleet.world().run_for(1200 * kMillisecond);
  EXPECT_EQ(fleet.status_of("verifier-0").pps(), 0);
}

}  // namespace
}  // namespace cw::fleet

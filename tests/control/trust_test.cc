#include <gtest/gtest-spi.h>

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
  Started fleet({.servers = 3}, 3);
  const Clocks clocks(fleet);
  fleet.process("verifier-0").power_off();
  ASSERT_LT(fleet.time_until_in_step(10 * kSecond), kForever);
  const std::string heir = fleet.state()->chain(1)->verifier();
  fleet.process("verifier-0").start();
  fleet.world().run_for(20 * kSecond);
  ASSERT_EQ(fleet.state()->chain(1)->verifier(), "verifier-0");

  const std::deque<pb::ChainRecord> before = fleet.state()->chains();
  EXPECT_EQ(expel(fleet, fleet.state()->node(heir)->spec().host())->changed(), 2);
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

TEST(Claims, WithNoSpareItGetsOnlyItsLot) {
  Started fleet({.servers = 10}, 1000);
  fleet.add(node_spec(pb::NodeSpec::WITNESS, 99, "edge"));
  const Boaster boaster(fleet, "edge");
  for (ChainId id = 1; id <= 1000; ++id) fleet.set_pps(id, 3000);
  fleet.world().run_for(10 * kSecond);
  fleet.process("verifier-3").power_off();
  fleet.world().run_for(60 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-3"), 0);
  EXPECT_LE(boaster.chains(), 20);  // Of 100, among ten.
}

TEST(Claims, Open_K64_AnEdgeServerNeverGetsAnothersKey) {
  Started fleet({.servers = 2}, 2);
  fleet.process("verifier-0").power_off();
  fleet.world().run_for(10 * kSecond);
  const pb::ChainRecord* anothers = fleet.agent("verifier-1").directory().find_chain(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(anothers == nullptr || anothers->chain().key().empty()), "");
}

TEST(Expulsion, Open_K67_ATapThatIsCutOffRefusesAnExpelledServer) {
  Started fleet({.servers = 3}, 3);
  fleet.world().network().isolate(fleet.process("exit-0").address());
  const pb::NodeSpec stolen = fleet.agent("verifier-1").self();
  ASSERT_TRUE(expel(fleet, stolen.host()));
  fleet.world().run_for(120 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(fleet.agent("exit-0").directory().trust().admits(stolen)), "");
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

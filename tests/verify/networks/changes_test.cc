// A change of settings costs no evidence, whatever else is going on.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/verdict_text.h"
#include "lab/rig/network_rig.h"

namespace cw::lab {
namespace {

using testing::IsEmpty;

constexpr int kFirewall = 1;
constexpr int kIds = 2;
constexpr int kExit = 3;

// The firewall has an idle standby.
class AChange : public testing::Test {
 protected:
  AChange() {
    rig.steer(kFirewall, {0});
    run(36);  // Until what the firewall held at the start excuses nothing.
    settled = rig.verdicts().size();
  }

  void run(double seconds) { rig.run_traffic(static_cast<Nanos>(seconds * kSecond)); }

  void tamper_for(double seconds, int stage) {
    for (int step = 0; step < std::lround(seconds * 10); ++step) {
      rig.tamper({static_cast<Kind>(step % 3), stage});
      run(0.1);
    }
  }

  void firewall_forges_for(int seconds) {
    for (int step = 0; step < seconds; ++step) {
      rig.tamper({.kind = Kind::kInject, .stage = kFirewall, .inside = true});
      run(1);
    }
  }

  void allow(const std::string& permission) {
    rig.change([&](pb::Chain& chain) { chain.mutable_functions(0)->add_allow(permission); });
  }

  void cut_off_ids() { rig.world().network().isolate(rig.tap(kIds, 0).address()); }
  void heal() { rig.world().network().heal(); }

  void expect_all_told() {
    run(5);
    const NetworkRig::Report report = rig.finish();
    EXPECT_THAT(report.wrongs, IsEmpty());
    EXPECT_EQ(report.hidden.size(), 0) << "beside " << report.findings.size() << " findings";
    EXPECT_EQ(report.in_blocks, report.sent);
  }

  void expect_no_gap() {
    expect_all_told();
    for (const Verdict& verdict : std::span(rig.verdicts()).subspan(settled)) {
      EXPECT_TRUE(verdict.outcome != Outcome::kUnverifiable || verdict.intact ||
                  verdict.reason == Reason::kFunctionSilent)
          << format_line("", verdict, false);
    }
  }

  NetworkRig rig{1, {{"tagger"}, {.name = "fw", .instances = 2, .blocks = 0.01}, {"ids"}, {"exit"}}, 300};
  size_t settled = 0;
};

TEST_F(AChange, H101_OfKeyDuringAFailover) {
  rig.verifier().kill();
  tamper_for(2, kExit);
  rig.change_key();
  tamper_for(2, kExit);
  rig.verifier().start();
  expect_no_gap();
}

TEST_F(AChange, H204_OfKeyJustBeforeAMove) {
  for (const double wait : {0.1, 0.3, 0.6, 1.0, 2.0, 4.0}) {
    tamper_for(1, kFirewall);
    rig.change_key();
    tamper_for(wait, kExit);
    rig.verifier().restart();
  }
  expect_no_gap();
}

TEST_F(AChange, H204_OfKeyAndAMoveExcuseNoFirewall) {
  rig.change_key();
  run(20);
  rig.verifier().restart();
  firewall_forges_for(40);
  expect_all_told();
}

TEST_F(AChange, H306_OfKeyLeavesFindingsTheirConnections) {
  tamper_for(4, kFirewall);
  rig.change_key();
  tamper_for(2, kFirewall);
  expect_no_gap();
  for (const Verdict& verdict : rig.verdicts()) {
    for (const Finding& finding : verdict.findings) EXPECT_TRUE(finding.connection);
  }
}

TEST_F(AChange, H1115_OfKeyTwice) {
  tamper_for(2, kFirewall);
  rig.change_key();
  tamper_for(0.3, kExit);
  rig.change_key();
  tamper_for(4, kExit);
  expect_no_gap();
}

TEST_F(AChange, N387_OfKeyTwiceExcusesNoFirewall) {
  for (const int seconds : {10, 32, 34, 45}) {
    rig.change_key();
    firewall_forges_for(seconds);
  }
  expect_all_told();
}

TEST_F(AChange, H110_OfKeyAndTheExitsRestartExcuseNoFirewall) {
  rig.change_key();
  run(4);
  rig.tap(kExit, 0).restart();
  firewall_forges_for(40);
  expect_all_told();
}

TEST_F(AChange, N2007_OfDelayTwiceThatTheVerifierHearsAsOne) {
  rig.verifier().kill();
  for (const uint32_t delay : {4000, 5000}) {
    rig.change([&](pb::Chain& chain) { chain.set_max_delay_us(delay); });
    tamper_for(0.3, kExit);
  }
  rig.verifier().start();
  tamper_for(4, kExit);
  expect_no_gap();
}

TEST_F(AChange, H201_OfInstancesTwiceInABacklog) {
  cut_off_ids();
  for (const int stage : {kFirewall, kIds, kExit}) tamper_for(1, stage);
  run(1);
  rig.list(kFirewall, {0, 1, 2});
  run(0.5);
  rig.steer(kFirewall, {2});
  run(2);
  rig.list(kFirewall, {1, 2});
  run(2);
  heal();
  expect_all_told();
}

TEST_F(AChange, H202_H217_ThatTakesAStandbyAway) {
  tamper_for(3, kFirewall);
  rig.list(kFirewall, {0});
  tamper_for(3, kFirewall);
  expect_no_gap();
}

TEST_F(AChange, H203_ThatAddsAnInstance) {
  tamper_for(3, kFirewall);
  run(0.5);
  rig.list(kFirewall, {0, 1, 2});
  expect_no_gap();
}

TEST_F(AChange, H208_ThatAddsAnInstanceAfterANewKey) {
  rig.change_key();
  run(13);
  tamper_for(2, kFirewall);
  rig.list(kIds, {0, 1});
  rig.steer(kIds, {0, 1});
  tamper_for(4, kFirewall);
  firewall_forges_for(30);
  expect_all_told();
}

TEST_F(AChange, H307_ThatAddsATaggerAfterAnother) {
  rig.change_key();
  run(2);
  rig.list(0, {0, 1});
  rig.steer(0, {0, 1});
  expect_no_gap();
}

TEST_F(AChange, H1122_ThatAddsATaggerAndTakesItAwayInABacklog) {
  cut_off_ids();
  run(1);
  rig.list(0, {0, 1});
  rig.steer(0, {0, 1});
  run(2);
  rig.steer(0, {0});
  run(1);
  rig.list(0, {0});
  run(1);
  heal();
  expect_no_gap();
}

TEST_F(AChange, H308_OfPermissions) {
  tamper_for(3, kFirewall);
  allow("trailer");
  tamper_for(3, kExit);
  expect_no_gap();
}

TEST_F(AChange, Open_H308_OfAPermissionToRewrite) {
  tamper_for(3, kFirewall);
  allow("normalize");
  tamper_for(3, kExit);
  run(5);
  const size_t hidden = rig.finish().hidden.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hidden, 0), "hidden");
}

TEST_F(AChange, N1260_OfPermissionsExcusesNoFirewall) {
  allow("trailer");
  firewall_forges_for(10);
  expect_all_told();
}

TEST_F(AChange, OfPermissionsHoldsInItsOwnTime) {
  const auto let_ids = [&](bool may) {
    rig.change([&](pb::Chain& chain) {
      chain.mutable_functions(1)->set_may_drop(may);
      chain.mutable_functions(1)->set_may_send(may);
    });
  };
  const auto drop_and_send = [&] {
    for (const Kind kind : {Kind::kDrop, Kind::kInject})
      rig.tamper({.kind = kind, .stage = kIds, .inside = true});
  };
  rig.verifier().kill();
  drop_and_send();
  run(2);
  let_ids(true);
  const Nanos allowed = rig.world().now();
  drop_and_send();
  run(1);
  drop_and_send();
  run(0.01);
  let_ids(false);
  run(4);
  drop_and_send();
  rig.verifier().start();
  run(5);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.findings,
              testing::UnorderedElementsAre("drop ids", "inject ids", "drop ids", "inject ids"));
  for (const NetworkRig::Done& deed : report.hidden)
    EXPECT_THAT(deed.time - allowed, testing::AnyOf(0, kSecond));
}

TEST_F(AChange, H310_OfPermissionsWhileAWitnessIsCutOff) {
  cut_off_ids();
  tamper_for(5, kFirewall);
  run(6);
  allow("trailer");
  run(3);
  heal();
  expect_no_gap();
}

TEST_F(AChange, H310_OfPathWaitsForATapThatIsCutOffAndOutlastsAFailover) {
  cut_off_ids();
  tamper_for(5, kExit);
  run(4);
  rig.change([](pb::Chain& chain) { chain.set_new_fragment_ids(true); });
  run(70);
  rig.verifier().restart();
  run(3);
  heal();
  tamper_for(2, kExit);
  expect_all_told();
}

TEST(AChangeThatIsUnheardOf, H219_ShedsNoChain) {
  NetworkRig rig(1, {{.name = "tagger", .ways = NetworkRig::Stage::kTogether}, {"fw"}, {"exit"}}, 5000);
  rig.run_traffic(3 * kSecond);
  rig.list(kFirewall, {0, 1}, 8 * kSecond);
  for (int second = 0; second < 8; ++second) {
    rig.run_traffic(kSecond);
    EXPECT_EQ(rig.verifier().program<SimVerifier>()->service.stats().chains_shed, 0);
  }
}

}  // namespace
}  // namespace cw::lab

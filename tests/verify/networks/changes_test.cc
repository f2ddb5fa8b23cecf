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

  void allow(const std::string& permission, int stage = kFirewall) {
    rig.change([&](pb::Chain& chain) { chain.mutable_functions(stage - 1)->add_allow(permission); });
  }

  void cut_off_ids() { rig.world().network().isolate(rig.tap(kIds, 0).address()); }
  void heal() { rig.world().network().heal(); }

  void expect_all_told() {
    run(5);
    const NetworkRig::Report report = rig.finish();
    EXPECT_THAT(report.wrongs, IsEmpty());
    EXPECT_EQ(report.hidden.size(), 0)
        << "beside " << report.findings.size() << " findings, first " << name_of(report.hidden.front().kind)
        << " at " << report.hidden.front().time;
    EXPECT_EQ(report.in_blocks, report.sent);
  }

  void expect_no_gap() {
    expect_all_told();
    expect_known_contents();
  }

  void expect_known_contents() {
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

TEST_F(AChange, N2881_OfDelayAHundredTimesInOneBacklog) {
  rig.verifier().kill();
  for (uint32_t count = 0; count < 100; ++count) {
    tamper_for(0.2, kExit);
    rig.change([&](pb::Chain& chain) { chain.set_max_delay_us(2000 + count); });
  }
  rig.verifier().start();
  run(10);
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

TEST_F(AChange, N3260_ThatAddsATaggerWhichRestartsBeforeItIsRead) {
  rig.verifier().kill();
  rig.list(0, {0, 1});
  rig.steer(0, {0, 1});
  run(5);
  rig.tap(0, 1).restart();
  run(2);
  rig.verifier().start();
  run(5);
  EXPECT_THAT(rig.finish().findings, IsEmpty());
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

TEST_F(AChange, N2404_ThatTakesTheFirstTaggerAwayAndBringsItBack) {
  for (const int next : {1, 0, 2}) {
    const int last = next == 0 ? 1 : 0;
    rig.list(0, {last, next});
    run(5);
    tamper_for(2, kFirewall);
    rig.steer(0, {next});
    rig.list(0, {next});
    tamper_for(2, kFirewall);
    if (next == 2) rig.verifier().restart();
    tamper_for(12, kExit);
    rig.verifier().restart();
    run(2);
  }
  expect_no_gap();
}

TEST_F(AChange, N2745_ThatALeavingTaggerHearsAfterTheVerifier) {
  rig.list(0, {0, 1});
  run(5);
  tamper_for(2, kFirewall);
  rig.steer(0, {1});
  rig.set_deaf(0, 0, true);
  rig.list(0, {1});
  run(0.3);
  rig.set_deaf(0, 0, false);
  run(10);
  expect_no_gap();
}

TEST_F(AChange, H308_OfPermissions) {
  tamper_for(3, kFirewall);
  allow("trailer");
  tamper_for(3, kExit);
  expect_no_gap();
}

TEST_F(AChange, H308_OfPermissionsToRewriteOrAnswer) {
  for (const char* permission : {"normalize", "nat", "reject udp port 53", "flush"}) {
    tamper_for(3, kFirewall);
    allow(permission);
    tamper_for(3, kIds);
  }
  rig.change([](pb::Chain& chain) { chain.mutable_functions(0)->clear_allow(); });
  tamper_for(3, kExit);
  expect_all_told();
}

TEST_F(AChange, H308_OfAPermissionToRewriteDuringAFailover) {
  for (const char* permission : {"nat", "normalize"}) {
    rig.verifier().kill();
    tamper_for(3, kFirewall);
    allow(permission);
    tamper_for(1, kIds);
    rig.verifier().start();
    tamper_for(2, kIds);
  }
  expect_all_told();
}

TEST_F(AChange, Open_H308_OfWhichPacketsAFunctionMayDrop) {
  tamper_for(3, kFirewall);
  allow("drop tcp port 80", kIds);
  tamper_for(3, kExit);
  run(5);
  const size_t hidden = rig.finish().hidden.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hidden, 0), "hidden");
}

// Nothing overtakes these packets, so each is awaited for 3 s.
TEST_F(AChange, N2400_OfMayDropJudgesEachPacketByWhenItEntered) {
  const auto drop_alone = [&] {
    rig.world().run_for(300 * kMillisecond);
    for (int step = 0; step < 10; ++step) {
      rig.tamper({.kind = Kind::kDrop, .stage = kIds, .inside = true});
      rig.world().run_for(300 * kMillisecond);
    }
  };
  for (const bool moves : {false, true}) {
    drop_alone();
    rig.change([](pb::Chain& chain) { chain.mutable_functions(1)->set_may_drop(true); });
    rig.world().run_for(500 * kMillisecond);
    if (moves) rig.verifier().restart();
    run(10);
    rig.change([](pb::Chain& chain) { chain.mutable_functions(1)->set_may_drop(false); });
    drop_alone();
  }
  expect_no_gap();
}

// Without a lease, a new owner cannot date a change by a wrong clock.
struct AnUndatedChange : AChange {
  // A replica of group 0 knows when it was made, unless it has restarted since.
  void make_it(bool replica_knows) {
    rig.verifier().kill();
    rig.verifier().step_wall(2 * kSecond);
    for (const Kind kind : {Kind::kDrop, Kind::kInject}) {
      run(3);
      rig.tamper({.kind = kind, .stage = kIds, .inside = true});
    }
    run(7);
    rig.change([&](pb::Chain& chain) {
      chain.mutable_functions(1)->set_may_drop(true);
      if (!replica_knows) return;
      chain.mutable_made()->set_after(rig.verifier().now() - kSecond);
      chain.mutable_made()->set_by(rig.verifier().now());
    });
    rig.change([](pb::Chain& chain) { chain.mutable_functions(1)->set_may_send(true); });
    run(1);
    rig.verifier().start();
    run(5);
  }
};

TEST_F(AnUndatedChange, N2604_GoesByTheSteadyClockOfAReplica) {
  make_it(true);
  expect_no_gap();
}

TEST_F(AnUndatedChange, Open_N2880_HidesNothingAfterTheReplicaHasRestartedToo) {
  make_it(false);
  const size_t hidden = rig.finish().hidden.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hidden, 0), "hidden");
}

TEST_F(AnUndatedChange, N2604_VouchesForNothingThatItAloneAllows) {
  make_it(false);
  EXPECT_THAT(rig.finish().wrongs, IsEmpty());
}

// A command exits 0 once the taps have heard. Otherwise it takes longer than any lease.
TEST_F(AChange, N1261_ThatOnlyTheTapsHaveHeardMayBeReliedOnAtOnce) {
  const auto rely_on = [&](Kind kind, const std::function<void(pb::Function&)>& edit) {
    rig.change([&](pb::Chain& chain) { edit(*chain.mutable_functions(1)); }, 5 * kSecond);
    for (int step = 0; step < 60; ++step) {
      rig.tamper({.kind = kind, .stage = kIds, .inside = true});
      run(0.1);
    }
  };
  rely_on(Kind::kDrop, [](pb::Function& ids) { ids.set_may_drop(true); });
  rely_on(Kind::kInject, [](pb::Function& ids) { ids.add_allow("send udp"); });
  EXPECT_THAT(rig.finish().findings, IsEmpty());
}

TEST_F(AChange, N2607_ThatNobodyHearsOfLeavesTheWithdrawnPermissionsUseInDoubt) {
  const auto let_ids = [&](bool may) {
    rig.change([&](pb::Chain& chain) {
      chain.mutable_functions(1)->set_may_drop(may);
      chain.mutable_functions(1)->set_may_send(may);
    });
  };
  const auto set_all_deaf = [&](bool is_deaf) {
    for (const int stage : {0, kFirewall, kIds, kExit}) rig.set_deaf(stage, 0, is_deaf);
    rig.set_deaf(kFirewall, 1, is_deaf);
    is_deaf ? rig.verifier().kill() : rig.verifier().start();
  };
  let_ids(true);
  run(10);
  set_all_deaf(true);
  let_ids(false);
  for (const Kind kind : {Kind::kDrop, Kind::kInject}) {
    run(4);
    rig.tamper({.kind = kind, .stage = kIds, .inside = true});
  }
  run(3);
  set_all_deaf(false);
  run(5);
  EXPECT_THAT(rig.finish().wrongs, IsEmpty());
}

TEST_F(AChange, N2610_OfKeyThatTheExitHearsLateExcusesNoFirewall) {
  rig.set_deaf(kExit, 0, true);
  rig.change_key();
  run(11);
  rig.set_deaf(kExit, 0, false);
  firewall_forges_for(45);
  expect_all_told();
}

TEST_F(AChange, N2744_OfKeyThatTheExitHearsLateAndAMoveExcuseNoFirewall) {
  for (const int moves_after : {8, 23}) {
    rig.set_deaf(kExit, 0, true);
    rig.change_key();
    rig.world().after(11 * kSecond, [&] { rig.set_deaf(kExit, 0, false); });
    rig.world().after(moves_after * kSecond, [&] { rig.verifier().restart(); });
    firewall_forges_for(55);
  }
  expect_all_told();
}

TEST_F(AChange, N2742_ThatWithdrawsMayDropExcusesNothingLater) {
  rig.change([](pb::Chain& chain) { chain.mutable_functions(1)->set_may_drop(true); });
  run(10);
  rig.change([](pb::Chain& chain) { chain.mutable_functions(1)->set_may_drop(false); });
  for (int step = 1; step < 130; ++step) {
    run(0.3);
    rig.tamper({.kind = static_cast<Kind>(step % 3), .stage = kIds, .inside = true});
    if (step % 25 == 0) rig.verifier().restart();
  }
  expect_no_gap();
}

TEST_F(AChange, N2807_OfKeyThatOneTapHearsAfterTheLastOnesOverlap) {
  rig.change_key();
  run(29);
  rig.set_deaf(kFirewall, 0, true);
  rig.change_key();
  rig.world().after(13 * kSecond, [&] { rig.set_deaf(kFirewall, 0, false); });
  tamper_for(50, kExit);
  expect_all_told();
}

TEST_F(AChange, N2608_ThatListsANewTaggerFirst) {
  rig.list(0, {1, 0});
  rig.steer(0, {0, 1});
  expect_no_gap();
}

TEST_F(AChange, N2611_ToAnOwnerThatNeverHearsOneTaggerCoversItsOpenBlocks) {
  rig.list(0, {0, 1});
  run(10);
  rig.steer(0, {1});
  const Nanos sent = rig.tap(0, 1).wall();
  run(0.02);
  rig.steer(0, {0});
  run(1.2);
  rig.world().network().isolate(rig.tap(0, 1).address());
  rig.verifier().restart();
  run(15);
  const LogId first_taggers = rig.verdicts().at(settled).log;
  EXPECT_TRUE(std::ranges::any_of(rig.verdicts(), [&](const Verdict& verdict) {
    return (verdict.where == "tagger[b]" || verdict.log != first_taggers) &&
           verdict.first_time <= sent + 25 * kMillisecond && sent <= verdict.last_time;
  }));
}

// Only the IDS hears, and its log has no successor, since its leg gets another number.
TEST_F(AChange, N2603_OfPathThatOneTapHearsKeepsTheBacklog) {
  const auto cut_the_rest_off = [&](bool is_cut) {
    for (const int stage : {0, kFirewall, kExit}) rig.set_deaf(stage, 0, is_cut);
    rig.set_deaf(kFirewall, 1, is_cut);
    is_cut ? rig.verifier().kill() : rig.verifier().start();
  };
  cut_the_rest_off(true);
  tamper_for(4, kExit);
  run(5);
  allow("send tcp port 1");
  run(7);
  cut_the_rest_off(false);
  run(5);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, IsEmpty());
  EXPECT_EQ(report.findings.size(), 40);
}

TEST_F(AChange, N2402_ThatAWitnessLacksExcusesOnlyWhatItCouldExplain) {
  rig.set_deaf(kIds, 0, true);
  for (const char* permission : {"trailer", "link_talk", "reject"}) {
    allow(permission, kIds);
    for (int step = 0; step < 10; ++step) {
      rig.tamper({.kind = Kind::kDrop, .stage = kIds, .inside = true});
      run(0.5);
    }
  }
  run(3);
  allow("nat", kIds);
  tamper_for(4, kIds);
  tamper_for(4, kExit);
  rig.set_deaf(kIds, 0, false);
  expect_all_told();
}

TEST_F(AChange, N2001_N2049_ThatRemovesTheChainEndsItWithItsLastPacket) {
  tamper_for(2, kExit);
  rig.world().run_for(300 * kMillisecond);
  rig.remove();
  rig.world().run_for(300 * kMillisecond);
  for (const int stage : {kFirewall, kIds, kExit}) tamper_for(2, stage);
  rig.verifier().restart();
  for (const int stage : {kFirewall, kIds}) rig.tamper({Kind::kReroute, stage});
  tamper_for(2, kExit);
  EXPECT_EQ(rig.finish().findings.size(), 20);
  expect_known_contents();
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

struct AFormerTap : AChange, testing::WithParamInterface<bool> {};

TEST_P(AFormerTap, N2882_ThatIsCutOffForUnderTenSecondsLosesNothing) {
  pb::Tap next;
  rig.list(kIds, {0, 1});
  rig.change([&](pb::Chain& chain) { next = chain.functions(1).more_witnesses(0); });
  rig.list(kIds, {0});
  run(15);
  const bool has_new_owner = GetParam();
  if (has_new_owner) rig.verifier().kill();
  cut_off_ids();
  tamper_for(1, kExit);
  run(4);
  rig.change([&](pb::Chain& chain) { *chain.mutable_functions(1)->mutable_witness() = next; });
  rig.steer(kIds, {1});
  if (has_new_owner) rig.verifier().start();
  run(has_new_owner ? 3 : 4.9);
  heal();
  run(5);
  EXPECT_EQ(rig.finish().findings.size(), 10);
}

INSTANTIATE_TEST_SUITE_P(WithANewOwner, AFormerTap, testing::Bool());

TEST_F(AChange, N2050_OfPathThatAWitnessLacksCountsNoPacketTwice) {
  rig.set_deaf(kIds, 0, true);
  rig.change([](pb::Chain& chain) { chain.set_new_fragment_ids(true); });
  run(4);
  rig.set_deaf(kIds, 0, false);
  run(5);
  const uint64_t sent = rig.finish().sent;
  uint64_t counted = 0;
  for (const Verdict& verdict : rig.verdicts()) counted += verdict.packets;
  EXPECT_EQ(counted, sent);
}

TEST(AChangeOfKey, N2309_AndAMoveExcuseNoBusyFirewall) {
  NetworkRig rig(1, {{"tagger"}, {.name = "fw", .blocks = 0.5}, {"exit"}}, 2000);
  rig.run_traffic(36 * kSecond);
  rig.change_key();
  for (int second = 0; second < 50; ++second) {
    if (second == 14 || second == 25) rig.verifier().restart();
    rig.tamper({.kind = Kind::kInject, .stage = kFirewall, .inside = true});
    rig.run_traffic(kSecond);
  }
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, IsEmpty());
  EXPECT_EQ(report.hidden.size(), 0);
}

// The IDS and the link to it lie between healthy taps.
TEST(AChangeOfKey, N3200_ThatOneTapLacksForLongHidesNothingBetweenOthers) {
  constexpr int kDpi = 3;
  for (const int late : {0, kDpi, kDpi + 1}) {
    NetworkRig rig(1, {{"tagger"}, {"fw"}, {"ids"}, {"dpi"}, {"exit"}}, 40);
    rig.run_traffic(10 * kSecond);
    rig.world().network().isolate(rig.tap(late, 0).address());
    rig.set_deaf(late, 0, true);
    rig.change_key();
    rig.run_traffic(30 * kSecond);
    for (int step = 0; step < 100; ++step) {
      rig.tamper({.kind = static_cast<Kind>(step % 3), .stage = kIds, .inside = step % 2 == 0});
      rig.run_traffic(kSecond / 5);
    }
    rig.world().network().heal();
    rig.set_deaf(late, 0, false);
    rig.run_traffic(10 * kSecond);
    const NetworkRig::Report report = rig.finish();
    EXPECT_THAT(report.wrongs, IsEmpty()) << late;
    EXPECT_EQ(report.hidden.size(), 0) << late;
  }
}

TEST(ALostLog, Open_U37_IsToldOnlyForItsOwnTimeByANewOwner) {
  NetworkRig rig(1, {{"tagger"}, {"fw"}, {"exit"}}, 100);
  rig.run_traffic(10 * kSecond);
  rig.verifier().kill();
  rig.tap(kFirewall, 0).restart();
  const Nanos back = rig.world().now();
  const Nanos wall = rig.tap(0, 0).wall();
  rig.run_traffic(12 * kSecond);
  rig.verifier().start();
  rig.run_traffic(5 * kSecond);
  EXPECT_THAT(rig.finish().wrongs, IsEmpty());
  EXPECT_GT(rig.clean_share(back + 2 * kSecond, back + 12 * kSecond), 0.5);
  Nanos blind_until = 0;
  for (const Verdict& verdict : rig.verdicts())
    blind_until = std::max(blind_until, verdict.reason == Reason::kTapBlind ? verdict.last_time : 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(blind_until - wall, 10 * kSecond), "blind_until");
}

TEST(AFirstNat, N2741_IsNotGivenAgainByTheNextOwner) {
  for (Nanos death = 34 * kSecond; death < 37 * kSecond; death += 100 * kMillisecond) {
    NetworkRig rig(1, {{"tagger"}, {"ids"}, {"exit"}}, 20);
    rig.run_traffic(5 * kSecond);
    rig.change([](pb::Chain& chain) { chain.mutable_functions(0)->add_allow("nat"); });
    rig.world().after(death, [&] { rig.verifier().kill(); });
    rig.world().after(death + 3 * kSecond, [&] { rig.verifier().start(); });
    rig.run_traffic(30 * kSecond);
    for (int step = 0; step < 80; ++step) {
      rig.tamper({.kind = Kind::kDrop, .stage = 1, .inside = true});
      rig.run_traffic(150 * kMillisecond);
    }
    EXPECT_EQ(rig.finish().findings.size(), 80) << death;
  }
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

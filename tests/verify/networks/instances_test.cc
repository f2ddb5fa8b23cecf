#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/verdict_text.h"
#include "lab/rig/network_rig.h"
#include "ledger/write_check.h"
#include "tap/reloading.h"
#include "verify/limits.h"

namespace cw::lab::instances_test {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kFirewall = 1;
constexpr int kIds = 2;
constexpr int kExit = 3;

class Instances : public testing::Test {
 protected:
  void open(int firewalls, int sensors, int exits = 1, double rate = 1000) {
    rig.emplace(1,
                std::vector<NetworkRig::Stage>{{"tagger", taggers},
                                               {.name = "fw", .instances = firewalls, .blocks = 0.01},
                                               {"ids", sensors},
                                               {"exit", exits}},
                rate);
    run(5);
    since = rig->world().now();
  }

  void run(double seconds) { rig->run_traffic(static_cast<Nanos>(seconds * kSecond)); }

  std::vector<std::string> findings() {
    run(4);
    const NetworkRig::Report report = rig->finish();
    EXPECT_THAT(report.wrongs, IsEmpty());
    EXPECT_EQ(report.in_blocks, report.sent);
    return report.findings;
  }

  void expect_clean() {
    const Nanos until = rig->world().now();
    EXPECT_LT(rig->lag(), 2 * kSecond);
    EXPECT_THAT(findings(), IsEmpty());
    EXPECT_GE(rig->clean_share(since, until), 0.99) << unclean();
  }

  std::string unclean() const {
    std::string lines;
    for (const Verdict& verdict : rig->verdicts()) {
      if (verdict.outcome != Outcome::kClean && verdict.flow <= kStrayFlow)
        lines += format_line("", verdict, false) + "\n";
    }
    return lines;
  }

  std::vector<std::string> blind_taps() const {
    std::vector<std::string> taps;
    for (const Verdict& verdict : rig->verdicts()) {
      if (verdict.outcome == Outcome::kUnverifiable && !verdict.intact &&
          verdict.reason != Reason::kFunctionSilent)
        taps.push_back(verdict.where);
    }
    return taps;
  }

  std::optional<NetworkRig> rig;
  Nanos since = 0;
  int taggers = 1;
};

TEST_F(Instances, EcmpAtEveryStageIsClean) {
  for (const double rate : {3000, 30'000}) {
    SCOPED_TRACE(rate);
    open(2, 3, 2, rate);
    run(5);
    expect_clean();
  }
}

TEST_F(Instances, U35_TwoFirewallsLeaveASlowChainClean) {
  const auto clean_share = [&](int firewalls) {
    open(firewalls, 1, 1, 100);
    run(30);
    const Nanos until = rig->world().now();
    EXPECT_THAT(findings(), IsEmpty());
    return rig->clean_share(since, until);
  };
  EXPECT_GE(clean_share(1), 0.97);
  EXPECT_GE(clean_share(2), 0.97);
}

TEST_F(Instances, SixteenShareAFunction) {
  open(16, 16, 1, 5000);
  run(5);
  expect_clean();
}

TEST_F(Instances, AFailoverCostsNothing) {
  open(2, 1, 2);
  for (const int active : {0, 1, 0}) {
    rig->steer(kFirewall, {active});
    rig->steer(kExit, {active});
    run(4);
  }
  expect_clean();
  EXPECT_THAT(blind_taps(), IsEmpty());
}

TEST_F(Instances, JoinAndLeaveWithoutAGap) {
  open(1, 1);
  for (const int stage : {kFirewall, kIds, kExit}) {
    for (const int next : {1, 0}) {
      rig->list(stage, {0, 1});
      run(0.1);
      rig->steer(stage, {next});
      run(2);
      rig->list(stage, {next});
      run(4);
    }
  }
  expect_clean();
  EXPECT_THAT(blind_taps(), IsEmpty());
}

TEST_F(Instances, AVerifierThatHasNotHeardOfOneWaits) {
  open(1, 1);
  rig->list(kIds, {0, 1}, 5 * kSecond);
  rig->steer(kIds, {0, 1});
  run(8);
  expect_clean();
}

TEST_F(Instances, OneThatCameAndWentUnreadIsAGap) {
  open(1, 1);
  rig->verifier().kill();
  rig->list(kIds, {0, 1});
  rig->steer(kIds, {1});
  run(2);
  rig->steer(kIds, {0});
  run(1);
  rig->list(kIds, {0});
  run(1);
  rig->verifier().start();
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(Instances, ADeadOneDoesNotBlindTheOthers) {
  open(2, 1, 2);
  rig->steer(kFirewall, {1});
  rig->steer(kExit, {0});
  run(1);
  rig->tap(kFirewall, 0).power_off();
  rig->tap(kExit, 1).kill();
  run(20);
  rig->verifier().restart();
  run(20);
  expect_clean();
  EXPECT_THAT(blind_taps(), testing::AllOf(testing::Not(IsEmpty()), Each(AnyOf("fw[a]", "exit[b]"))));
}

TEST_F(Instances, WhatPassedOneThatWasCutOffIsUnknownAndNoMore) {
  open(2, 2);
  rig->world().network().isolate(rig->tap(kIds, 1).address());
  run(6);
  rig->world().network().heal();
  run(6);
  since = rig->world().now();
  run(4);
  expect_clean();
}

// The tagger is cut off for 18 s, in which the first instance drops five packets. Its witness is cut off from
// 2 s before that ends.
size_t drops_told(bool moves, Nanos cut) {
  NetworkRig rig(1, {{"tagger"}, {"fw", 2}, {"exit"}}, 200);
  sim::Network& network = rig.world().network();
  rig.steer(kFirewall, {0});
  rig.run_traffic(5 * kSecond);
  network.isolate(rig.tap(0, 0).address());
  for (int second = 0; second < 16; ++second) {
    rig.run_traffic(kSecond);
    if (second < 5) rig.tamper({.kind = Kind::kDrop, .stage = kFirewall, .inside = true});
  }
  network.isolate(rig.tap(kFirewall, 0).address());
  rig.run_traffic(kSecond);
  if (moves) rig.verifier().restart();
  rig.run_traffic(kSecond);
  network.rejoin(rig.tap(0, 0).address());
  rig.run_traffic(cut - 2 * kSecond);
  EXPECT_TRUE(cut < 40 * kSecond || rig.lag() < 5 * kSecond);
  network.heal();
  rig.run_traffic(5 * kSecond);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, IsEmpty());
  return report.findings.size();
}

TEST_F(Instances, N3065_AShortCutCostsNoBacklog) {
  for (const bool moves : {false, true}) {
    for (const Nanos cut : {9 * kSecond, 25 * kSecond}) EXPECT_EQ(drops_told(moves, cut), 5) << moves << cut;
  }
}

TEST_F(Instances, OneThatDiesWithItsVerifierIsNotWaitedFor) {
  for (const double rate : {5, 1000}) {
    for (const double before : {0.0, 2.3, 4.6, 6.9, 20.0}) {
      open(2, 1, 1, rate);
      run(before);
      rig->tap(kFirewall, 0).power_off();
      rig->steer(kFirewall, {1});
      rig->verifier().kill();
      run(2);
      rig->verifier().start();
      run(8);
      EXPECT_LT(rig->lag(), 5 * kSecond) << rate << " " << before;
    }
  }
}

TEST_F(Instances, N3403_NorIsOneOnceThePathHasChanged) {
  rig.emplace(1, std::vector<NetworkRig::Stage>{{"tagger"}, {"fw", 2}, {"ids"}, {"exit"}}, 200);
  run(5);
  rig->world().network().isolate(rig->tap(kIds, 0).address());
  run(14);
  rig->tap(kFirewall, 0).power_off();
  run(3);
  rig->change([](pb::Chain& chain) { chain.set_exit_routed(true); });
  run(2);
  rig->world().network().heal();
  rig->steer(kFirewall, {0});
  run(20);
  EXPECT_LT(rig->lag(), 5 * kSecond);
  rig->tamper({Kind::kModify, kIds});
  run(4);
  EXPECT_EQ(rig->finish().findings.size(), 1);
}

// Its tap looks like a dead one. The report holds each untold drop to a verdict of unknown contents.
TEST_F(Instances, N3065_ALongOneLeavesItUnknown) { EXPECT_EQ(drops_told(true, 45 * kSecond), 0); }

// The chain moves, and one witness hears of that only after `lag`. Until then it refuses the new owner, or
// answers with no log. The first link drops ten packets.
size_t drops_told_after_a_move(bool refuses, Nanos lag) {
  NetworkRig rig(1, {{"tagger"}, {"fw", 2}, {"exit"}}, 200);
  rig.run_traffic(5 * kSecond);
  std::vector<tap::Subscribe> withheld;
  sim::Process& witness = rig.tap(kFirewall, 1);
  witness.program<SimTap>()->screen_pulls([&, hears = witness.now() + lag](tap::Pull& pull) -> Status {
    if (witness.now() < hears && refuses) return fail(Code::kDenied, "it verifies none of this tap's chains");
    std::ranges::move(std::exchange(pull.subscribe, {}), std::back_inserter(withheld));
    if (witness.now() >= hears && !pull.questions_only) pull.subscribe = std::exchange(withheld, {});
    return {};
  });
  rig.verifier().restart();
  for (int drop = 0; drop < 10; ++drop) {
    rig.tamper({Kind::kDrop, kFirewall});
    rig.run_traffic(400 * kMillisecond);
  }
  rig.run_traffic(11 * kSecond);
  EXPECT_LT(rig.lag(), 5 * kSecond);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, IsEmpty());
  return report.findings.size();
}

TEST_F(Instances, P25_ANewOwnerWaitsForOneThatHasYetToHearOfTheMove) {
  for (const bool refuses : {false, true}) {
    EXPECT_EQ(drops_told_after_a_move(refuses, 4600 * kMillisecond), 10) << refuses;
    EXPECT_EQ(drops_told_after_a_move(refuses, 25 * kSecond), 0) << refuses;
  }
}

TEST_F(Instances, N7551_AChainWaitsForOneThatIsBeingReloaded) {
  taggers = 2;
  for (const int stage : {0, kFirewall, kExit}) {
    open(2, 1, 2, 200);
    sim::Process& tap = rig->tap(stage, 1);
    tap.program<SimTap>()->screen_pulls([&, until = tap.now() + 8 * kSecond](tap::Pull& /*pull*/) {
      return tap.now() < until ? tap::being_reloaded() : Status();
    });
    for (int drop = 0; drop < 20; ++drop) {
      rig->tamper({Kind::kDrop, std::max(stage, kFirewall)});
      run(0.5);
    }
    EXPECT_EQ(findings().size(), 20) << stage;
    EXPECT_THAT(blind_taps(), IsEmpty()) << stage;
  }
}

TEST_F(Instances, N8091_ButNotForOneWhoseReloadHasHung) {
  open(1, 1, 2, 200);
  rig->steer(kExit, {0});
  run(1);
  rig->tap(kExit, 1).program<SimTap>()->screen_pulls(
      [](tap::Pull& /*pull*/) { return tap::being_reloaded(); });
  for (int second = 0; second < 40; ++second) {
    run(1);
    ASSERT_LT(rig->lag(), 20 * kSecond) << second;
  }
  EXPECT_LT(rig->lag(), 5 * kSecond);
}

// The exit's machine stands still while no verifier runs, and misses a packet.
TEST_F(Instances, N595_ASilentOneHidesNoStandstillFromANewOwner) {
  for (const Nanos standstill : {Nanos{0}, 500 * kMillisecond}) {
    open(2, 1);
    rig->steer(kFirewall, {0});
    run(1);
    rig->verifier().kill();
    rig->tap(kFirewall, 1).power_off();
    run(1);
    rig->tamper({Kind::kDrop, kExit});
    rig->tap(kExit, 0).lose_time(standstill);
    run(1);
    rig->verifier().start();
    run(10);
    EXPECT_EQ(rig->finish().findings.size(), standstill == 0 ? 1 : 0);
  }
}

// Its tap begins 2 s after it is listed, and it gets no traffic. Every link and the IDS drop packets.
TEST_F(Instances, P25_OneThatJoinsExcusesOnlyWhatTheLinkCanHaveSentItUnlogged) {
  for (const int stage : {kFirewall, kIds, kExit}) {
    for (const bool moves : {false, true}) {
      open(1, 1, 1, 200);
      const Nanos listed = since + 2 * kSecond;
      for (int tenth = 0; tenth < 70; ++tenth) {
        if (tenth == 20) {
          rig->list(stage, {0, 1});
          rig->tap(stage, 1).kill();
          if (moves) rig->verifier().restart();
        }
        if (tenth == 40) rig->tap(stage, 1).start();
        for (const int link : {kFirewall, kIds, kExit}) rig->tamper({Kind::kDrop, link});
        rig->tamper({.kind = Kind::kDrop, .stage = kIds, .inside = true});
        run(0.1);
      }
      run(4);
      const NetworkRig::Report report = rig->finish();
      EXPECT_THAT(report.wrongs, IsEmpty());
      for (const NetworkRig::Done& deed : report.hidden) {
        EXPECT_TRUE(deed.stage == stage && !deed.inside) << stage << " " << moves;
        EXPECT_GE(deed.time, listed - 2 * verify::kClockError);
        EXPECT_LE(deed.time, listed + 3 * kSecond);  // The verifier finds it up within a second.
      }
    }
  }
}

TEST_F(Instances, AFindingNamesTheInstance) {
  open(2, 2, 2);
  rig->steer(kFirewall, {1});
  rig->steer(kIds, {0});
  rig->steer(kExit, {1});
  for (const NetworkRig::Deed deed : {NetworkRig::Deed{Kind::kDrop, kIds},
                                      {Kind::kModify, kExit},
                                      {Kind::kInject, kExit},
                                      {Kind::kReroute, kIds}}) {
    rig->tamper(deed);
    run(5);
  }
  EXPECT_THAT(findings(),
              ElementsAre("drop fw[b]>ids", "modify ids[a]>exit", "inject ids>exit[b]", "reroute ids"));
}

TEST_F(Instances, EachTaggerHasItsOwnBlocks) {
  taggers = 2;
  open(1, 1, 2, 3000);
  rig->list(0, {0, 1, 2});
  rig->steer(0, {0, 1, 2});
  run(5);
  since = rig->world().now();
  rig->verifier().restart();
  run(8);
  expect_clean();
}

TEST_F(Instances, GuestsSpanSixtyFourServers) {
  taggers = 64;
  open(1, 1, 64, 20'000);
  rig->verifier().restart();
  run(5);
  EXPECT_LT(rig->lag(), 2 * kSecond);
  EXPECT_GE(rig->clean_share(since, since + 3 * kSecond), 0.99);
  rig->steer(0, {63});
  rig->steer(kExit, {63});
  for (const NetworkRig::Deed deed : {NetworkRig::Deed{Kind::kModify, kFirewall}, {Kind::kInject, kExit}}) {
    rig->tamper(deed);
    run(5);
  }
  EXPECT_THAT(findings(), ElementsAre("modify tagger[l2]>fw", "inject ids>exit[l2]"));
  EXPECT_LE(rig->saved_mark().size(), ledger::kMaxMarkBytes / 2);  // As many again may be leaving.
}

// Its number needs all the bits of a gap's cause.
TEST_F(Instances, TheTapWithTheHighestNumberIsNamedWhenItIsBlind) {
  open(1, 1, 2);
  rig->list(kExit, {0, 1, 127});
  rig->steer(kExit, {0, 127});
  run(3);
  rig->tap(kExit, 127).kill();
  run(5);
  rig->verifier().restart();
  run(5);
  EXPECT_THAT(findings(), IsEmpty());
  EXPECT_THAT(blind_taps(), testing::AllOf(testing::Not(IsEmpty()), Each("exit[x4]")));
}

TEST_F(Instances, ADeadTaggerDoesNotHoldUpTheOthers) {
  taggers = 2;
  open(1, 1);
  rig->tap(0, 0).power_off();
  rig->steer(0, {1});
  run(8);
  since = rig->world().now();
  rig->verifier().restart();
  run(12);
  EXPECT_LT(rig->lag(), 2 * kSecond);
  EXPECT_GE(rig->clean_share(since, rig->world().now()), 0.99);
  rig->tamper({Kind::kDrop, kFirewall});
  run(4);
  const NetworkRig::Report report = rig->finish();
  EXPECT_THAT(report.wrongs, IsEmpty());
  EXPECT_THAT(report.findings, ElementsAre(testing::StartsWith("drop tagger")));
}

TEST_F(Instances, RoutedLinksAreCleanAndHideNoChange) {
  rig.emplace(
      1, std::vector<NetworkRig::Stage>{{"tagger"}, {"fw", 1, true}, {"ids", 2, true}, {"exit", 1, true}});
  run(10);
  EXPECT_GE(rig->clean_share(4 * kSecond, 9 * kSecond), 0.99);
  rig->tamper({Kind::kModify, kFirewall});
  EXPECT_THAT(findings(), ElementsAre("modify tagger>fw"));
}

}  // namespace
}  // namespace cw::lab::instances_test

#include <gtest/gtest-spi.h>

#include "base/verdict_text.h"
#include "tests/verify/verdicts/expect.h"

namespace cw::lab::faults_test {
namespace {

TamperSettings some_tampering() { return {.packets = 0.002, .strays = 0.5}; }

class Faults : public testing::TestWithParam<std::tuple<double, int>> {
 protected:
  static Rig::Settings settings() {
    const auto [rate, seed] = GetParam();
    return {.seed = static_cast<uint64_t>(seed),
            .rate = rate,
            .path = {.reorder = 0.01},
            .tamper = some_tampering()};
  }
  static Nanos between(Rig& rig, Nanos least, Nanos most) { return rig.world().dice().between(least, most); }
};

TEST_P(Faults, AVerifiersCrashesCostNoVerdict) {
  Rig rig(settings());
  for (int crash = 0; crash < 12; ++crash) {
    rig.run_traffic(between(rig, 100 * kMillisecond, 3 * kSecond));
    rig.verifier().kill();
    rig.run_traffic(between(rig, 0, kSecond));
    rig.verifier().start();
  }
  expect_all_caught(rig.finish());
}

TEST(OwnPackets, N5801_AreCountedOnceThroughAVerifiersCrashes) {
  int64_t miscounted = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Rig rig({.seed = seed, .path = {.loss = 0, .ips_drops = 0.1}});
    for (int crash = 0; crash < 8; ++crash) {
      rig.run_traffic(rig.world().dice().between(kSecond, 3 * kSecond));
      rig.verifier().kill();
      rig.verifier().start();
    }
    const Audit audit = rig.finish();
    EXPECT_THAT(audit.wrong, testing::IsEmpty());
    miscounted += std::abs(audit.policy_sends_not_shown);
  }
  EXPECT_EQ(miscounted, 0);
}

TEST(OwnPackets, N5802_NeedNoCheckpoint) {
  const auto checkpoints_with = [](double rejected) {
    Rig rig({.path = {.loss = 0, .ips_drops = rejected}});
    rig.run_traffic(3 * kSecond);
    std::set<std::optional<Nanos>> saved;
    for (int look = 0; look < 100; ++look) {
      rig.run_traffic(200 * kMillisecond);
      saved.insert(rig.ledger().chains[1].checkpointed_at);
    }
    return saved.size();
  };
  EXPECT_LE(checkpoints_with(0.1), checkpoints_with(0));
}

// Its clock may have drifted by over a second since the checkpoint.
TEST(QuietChain, N1423_GoesOnAfterItsVerifierWasDownForHalfAnHour) {
  Rig rig({.rate = 5, .tamper = some_tampering()});
  rig.run_traffic(30 * kSecond);
  rig.verifier().kill();
  rig.run_traffic(1800 * kSecond);
  rig.verifier().start();
  rig.run_traffic(30 * kSecond);
  EXPECT_LT(rig.lag(), 4 * kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

TEST(BigRounds, AreJudgedRightThroughAVerifiersCrashes) {
  Rig rig({.rate = 12'000, .flows = pb::FLOWS_CONNECTION, .tamper = some_tampering()});
  for (int crash = 0; crash < 8; ++crash) {
    rig.run_traffic(rig.world().dice().between(100 * kMillisecond, 2 * kSecond));
    rig.verifier().kill();
    rig.verifier().start();
  }
  rig.run_traffic(3 * kSecond);
  const Audit audit = rig.finish();
  expect_all_caught(audit);
  EXPECT_GT(share(audit.clean_blocks, audit.blocks), 0.9);
}

TEST_P(Faults, ALongOutageOfATapsAnswersOrOfTheLedgerCostsOnlyTime) {
  Rig rig(settings());
  rig.run_traffic(3 * kSecond);
  rig.world().network().isolate(rig.tap(std::get<1>(GetParam()) % 5).address());
  rig.run_traffic(13 * kSecond);
  EXPECT_GT(rig.lag(), 12 * kSecond);
  rig.world().network().heal();
  rig.ledger().down = true;
  rig.run_traffic(5 * kSecond);
  EXPECT_GT(rig.lag(), 4 * kSecond);
  rig.ledger().down = false;
  expect_all_caught(rig.finish());
  EXPECT_LT(rig.lag(), kSecond);
}

TEST_P(Faults, LostLateAndRepeatedMessagesCostOnlyTime) {
  Rig rig(settings());
  rig.world().network().weather = {.lost = 0.01, .repeated = 0.02, .late = 0.02};
  rig.run_traffic(20 * kSecond);
  rig.world().network().weather = {};
  expect_all_caught(rig.finish());
}

TEST_P(Faults, RestartsOfAnyNodeNeverReadAsTampering) {
  Rig rig(settings());
  for (int crash = 0; crash < 10; ++crash) {
    rig.run_traffic(between(rig, 100 * kMillisecond, 5 * kSecond));
    const uint64_t place = rig.world().dice().below(6);
    sim::Process& victim = place < 5 ? rig.tap(place) : rig.verifier();
    victim.kill();
    rig.run_traffic(between(rig, 0, kSecond));
    victim.start();
  }
  rig.run_traffic(5 * kSecond);
  const Audit audit = rig.finish();
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  EXPECT_GT(audit.all_acts().exact, 0);
}

TEST_P(Faults, AReplayPastAWitnessesLostLogAddsNothingToTheSettledPast) {
  Rig rig(settings());
  for (int crash = 0; crash < 6; ++crash) {
    rig.run_traffic(between(rig, kSecond, 12 * kSecond));
    const Nanos complete = rig.tap(0).wall() - rig.lag();
    const size_t shown = rig.verdicts().size();
    for (sim::Process* victim : {&rig.verifier(), &rig.tap(1 + crash % 3)}) {
      victim->kill();
      victim->start();
    }
    rig.run_traffic(8 * kSecond);
    for (const Verdict& verdict : std::span(rig.verdicts()).subspan(shown)) {
      if (verdict.flow != kStrayFlow) continue;
      EXPECT_GT(verdict.last_time, complete - 100 * kMillisecond) << format_line("", verdict, false);
    }
  }
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

// Tampering on the first link makes the new owner rewind to a checkpoint of its own, within the outage.
TEST_P(Faults, ARewindRemembersThatATapWasDown) {
  Rig rig(settings());
  for (int crash = 0; crash < 8; ++crash) {
    sim::Process& victim = rig.tap((1 + crash) % 5);
    rig.run_traffic(between(rig, kSecond, 2 * kSecond));
    victim.kill();
    rig.run_traffic(between(rig, 0, kSecond));
    rig.verifier().kill();
    rig.run_traffic(between(rig, 0, 2 * kSecond));
    victim.start();
    rig.run_traffic(between(rig, 300 * kMillisecond, kSecond));
    rig.send(kCall, crash, Tamper{Attack::kModify, 0});
    rig.run_traffic(between(rig, 0, 6 * kSecond));
    rig.verifier().start();
  }
  rig.run_traffic(3 * kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

TEST_P(Faults, AKeyRotatesUnderTraffic) {
  Rig rig(settings());
  for (int change = 0; change < 3; ++change) {
    rig.run_traffic(6 * kSecond);
    rig.change_key(between(rig, kMillisecond, 2 * kSecond));
  }
  rig.run_traffic(6 * kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  EXPECT_THAT(rig.verdicts(), testing::Each(testing::Field(&Verdict::open_ended, false)));
  EXPECT_EQ(rig.verdicts().back().settings_version, 4);
}

TEST_P(Faults, ATapsOwnLossesAreUnverifiableAndNameIt) {
  Rig::Settings honest = settings();
  honest.tamper = {};
  honest.path.loss = 0;
  Rig rig(honest);
  rig.set_overflow(0.01);
  rig.run_traffic(20 * kSecond);
  const Audit audit = rig.finish();
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  EXPECT_THAT(rig.verdicts(), testing::Contains(testing::Field(&Verdict::reason, Reason::kTapOverflow)));
}

INSTANTIATE_TEST_SUITE_P(Verdicts, Faults,
                         testing::Combine(testing::Values(20, 200, 2000), testing::Range(1, 6)));

TEST(TaggerRestart, InjectionsOnAChainThatStaysIdleAreStillProved) {
  Rig rig({.rate = 0, .tamper = {.strays = 2}});
  for (uint32_t serial = 0; serial < 10; ++serial) rig.send(kCall, 1'000'000 + serial);
  rig.run_traffic(300 * kMillisecond);
  rig.tap(0).restart();
  rig.run_traffic(6 * kSecond);
  const size_t before = rig.verdicts().size();
  rig.run_traffic(30 * kSecond);
  ASSERT_GT(rig.verdicts().size(), before + 20);
  for (const Verdict& verdict : std::span(rig.verdicts()).subspan(before)) {
    EXPECT_EQ(verdict.outcome, Outcome::kTampered);
  }
}

// The crash takes the evidence for runs that were already reported, so nothing shows that the tagger sent it.
TEST(TaggerRestart, ARerouteJustBeforeItIsNoSureInjectionAndInNoLaterBlock) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Rig rig({.seed = seed,
             .rate = seed % 2 == 0 ? 200.0 : 1500.0,
             .path = {.jam = seed % 4 < 2 ? 0 : 200 * kMillisecond},
             .tamper = {.attacks = {Attack::kReroute}, .packets = 0.005}});
    for (int crash = 0; crash < 10; ++crash) {
      rig.run_traffic(rig.world().dice().between(kSecond, 6 * kSecond));
      rig.tap(0).restart();
    }
    const Audit audit = rig.finish();
    EXPECT_THAT(audit.wrong, testing::IsEmpty());
    EXPECT_GT(audit.all_acts().exact, 0);
    for (const Verdict& verdict : rig.verdicts()) {
      for (const Finding& finding : verdict.findings) {
        const bool may_be_reroute =
            std::ranges::count(finding.others, Kind::kReroute, &Alternative::kind) > 0;
        EXPECT_TRUE(finding.kind != Kind::kInject || (may_be_reroute && verdict.flow == kStrayFlow))
            << format_line("", verdict, false);
      }
    }
  }
}

TEST(LostLogs, AnOpenEndedRecordCoversALogThatHadNoVerdict) {
  Rig rig({.rate = 100});
  rig.verifier().kill();
  rig.run_traffic(6 * kSecond);
  rig.tap(0).restart();
  rig.verifier().start();
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

TEST(LostLogs, AnOpenEndedRecordCoversAFirstLogThatNoVerifierRead) {
  Rig rig({.rate = 100, .start_up = 0});
  rig.verifier().kill();
  rig.run_traffic(8 * kSecond);
  rig.tap(0).restart();
  rig.run_traffic(kSecond);
  rig.verifier().start();
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  ASSERT_FALSE(rig.verdicts().empty());
  EXPECT_EQ(rig.verdicts().front().reason, Reason::kTaggerRestarted);
}

TEST(LostLogs, H101_ANewKeyLosesNoneThatNoVerifierHadRead) {
  for (const Nanos read_for : {Nanos{0}, 8 * kSecond}) {
    Rig rig({.rate = 100, .start_up = 0});
    rig.run_traffic(read_for);
    rig.verifier().kill();
    rig.run_traffic(11 * kSecond);
    rig.change_key(kMillisecond);
    rig.run_traffic(kSecond);
    rig.verifier().start();
    EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
    ASSERT_FALSE(rig.verdicts().empty());
    EXPECT_TRUE(std::ranges::none_of(rig.verdicts(), &Verdict::open_ended));
    EXPECT_EQ(rig.verdicts().front().settings_version, 1);
  }
}

// The replay keeps the checkpoint back. In some of these the firewall's witness then has only the summary of
// the first run that the next owner reads, and the IDS's has nothing of that time.
TEST(LostLogs, ARunThatIsPassedOverInAReplayMakesNoLaterPacketADrop) {
  for (size_t bytes = 29'000; bytes <= 35'000; bytes += 1000) {
    for (Nanos down = 2400 * kMillisecond; down <= 3200 * kMillisecond; down += 200 * kMillisecond) {
      Rig rig({.seed = 1307, .rate = 100});
      rig.log_bytes = bytes;
      for (size_t place = 0; place < 5; ++place) rig.tap(place).restart();
      rig.run_traffic(6 * kSecond);
      for (int copy = 0; copy < 303; ++copy) {
        const auto tamper = copy == 84 ? std::optional(Tamper{Attack::kReplay, 1}) : std::nullopt;
        rig.world().after(copy * 2 * kMillisecond, [&rig, tamper] { rig.send(kCall, 1'000'000, tamper); });
      }
      rig.world().after(1872 * kMillisecond, [&] { rig.verifier().kill(); });
      rig.world().after(1872 * kMillisecond + down, [&] { rig.verifier().start(); });
      rig.run_traffic(8 * kSecond);
      EXPECT_THAT(rig.finish().wrong, testing::IsEmpty()) << bytes << " bytes, down for " << down;
    }
  }
}

TEST(LostLogs, TamperingWhoseEvidenceHasGoneDoesNotStopTheChain) {
  Rig rig({.rate = 2000, .flows = pb::FLOWS_CHAIN});
  rig.log_bytes = 80'000;
  rig.tap(0).restart();
  rig.run_traffic(2 * kSecond);
  rig.verifier().kill();
  rig.send(kCall, 1'000'000, Tamper{Attack::kDrop, 0});
  rig.run_traffic(4 * kSecond);
  rig.verifier().start();
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  EXPECT_THAT(rig.verdicts(), testing::Contains(testing::Field(&Verdict::reason, Reason::kNoEvidence)));
  EXPECT_LT(rig.lag(), kSecond);
}

TEST(LostLogs, AReplayDoesNotReportAnInjectionAgain) {
  Rig rig({.rate = 0, .tamper = {.strays = 2}});
  rig.tap(4).restart();
  rig.run_traffic(8 * kSecond);
  rig.world().run_for(kSecond);
  rig.verifier().restart();
  const Audit audit = rig.finish();
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  EXPECT_GT(audit.all_acts().exact, 0);
}

// An injection on the first link has the tagger's run read in full, where both copies fit its packet.
TEST(LostLogs, ACopyMadeBehindAWitnessThatLostItsLogIsNoReroute) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    Rig rig({.seed = seed,
             .rate = 20,
             .flows = pb::FLOWS_CONNECTION,
             .path = {.loss = 0, .firewall_drops = 0},
             .tamper = {.attacks = {Attack::kReplay, Attack::kInject}, .packets = 0.3}});
    rig.run_traffic(5 * kSecond + static_cast<Nanos>(seed) * 7 * kMillisecond);
    rig.tap(2).kill();
    rig.run_traffic(kSecond);
    rig.tap(2).start();
    rig.run_traffic(kSecond);
    EXPECT_THAT(rig.finish().wrong, testing::IsEmpty()) << seed;
    for (const Verdict& verdict : rig.verdicts())
      EXPECT_EQ(std::ranges::count(verdict.findings, Kind::kReroute, &Finding::kind), 0) << seed;
  }
}

TEST(ExitRestart, AnIdleChainSaysThatItWasNotWatched) {
  Rig rig({.rate = 0});
  rig.run_traffic(5 * kSecond);
  rig.tap(4).kill();
  rig.run_traffic(kSecond);
  rig.tap(4).start();
  rig.run_traffic(5 * kSecond);
  ASSERT_EQ(rig.verdicts().size(), 1);
  const Verdict& gap = rig.verdicts().front();
  EXPECT_EQ(gap.flow, kStrayFlow);
  EXPECT_EQ(gap.reason, Reason::kTapBlind);
  EXPECT_EQ(gap.where, "exit");
  EXPECT_EQ(gap.packets, 0);
  EXPECT_GE(gap.last_time - gap.first_time, kSecond);
}

TEST(ExitRestart, ANewOwnerSaysSoForAllTheTimeThatNoOneRead) {
  Rig rig({.rate = 0, .tamper = {.strays = 1}});
  rig.verifier().kill();
  rig.run_traffic(15 * kSecond);
  for (size_t place = 1; place <= 4; ++place) rig.tap(place).restart();
  rig.verifier().start();
  const Audit audit = rig.finish();
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  EXPECT_GT(audit.all_acts().unknown, 5);
}

TEST(ExitRestart, ItsRecordCoversTheGapThoughTheWallClockSteppedBack) {
  Rig rig({.rate = 0});
  rig.run_traffic(5 * kSecond);
  rig.verifier().kill();
  rig.run_traffic(10 * kSecond);
  rig.tap(4).restart();
  rig.tap(0).step_wall(-3600 * kSecond);
  rig.verifier().step_wall(-3600 * kSecond);
  rig.verifier().start();
  rig.run_traffic(5 * kSecond);
  ASSERT_EQ(rig.verdicts().size(), 1);
  EXPECT_GE(rig.verdicts().front().last_time - rig.verdicts().front().first_time, 10 * kSecond);
}

TEST(LostLogs, AStepOfTheVerifiersClockHidesNoStray) {
  Rig rig({.rate = 0, .tamper = {.strays = 1}});
  rig.verifier().kill();
  rig.run_traffic(10 * kSecond);
  rig.tap(2).restart();
  rig.verifier().step_wall(-3600 * kSecond);
  rig.verifier().start();
  const uint64_t injected = rig.finish().all_acts().done;
  uint64_t counted = 0;
  for (const Verdict& verdict : rig.verdicts()) counted += verdict.packets;
  EXPECT_GT(injected, 5);
  EXPECT_EQ(counted, injected);
}

TEST(Freshness, AnIdleChainsStraysAreDatedByTheTaggersClock) {
  Rig rig({.rate = 0});
  rig.verifier().step_wall(-5 * kSecond);
  rig.verifier().restart();
  rig.run_traffic(5 * kSecond);
  const Nanos injected = rig.tap(0).wall();
  rig.inject(kCall, 1, 2);
  expect_all_exact(rig.finish());
  ASSERT_EQ(rig.verdicts().size(), 1);
  EXPECT_LT(std::abs(rig.verdicts().front().last_time - injected), 10 * kMillisecond);
}

TEST(Freshness, AnIdleChainIsNotBehind) {
  Rig rig({.rate = 0});
  for (int second = 0; second < 60; ++second) {
    rig.run_traffic(kSecond);
    EXPECT_LT(rig.lag(), 300 * kMillisecond);
  }
}

enum class Loss { kTaggerRestart, kOverrun };

class LostBlocks : public testing::TestWithParam<Loss> {};

TEST_P(LostBlocks, KeepTheChainBehindUntilTheirRecordIsSaved) {
  Rig rig({.rate = 2000, .flows = pb::FLOWS_CHAIN});
  if (GetParam() == Loss::kOverrun) {
    rig.log_bytes = 30'000;
    rig.tap(0).restart();
  }
  rig.run_traffic(8 * kSecond);
  rig.verifier().kill();
  const Nanos unread_from = rig.tap(0).wall();
  rig.run_traffic(11 * kSecond);
  if (GetParam() == Loss::kTaggerRestart) rig.tap(0).restart();
  rig.run_traffic(100 * kMillisecond);
  const size_t shown = rig.verdicts().size();
  rig.verifier().start();

  const auto recorded = [&] {
    return std::ranges::any_of(std::span(rig.verdicts()).subspan(shown), &Verdict::open_ended);
  };
  for (int step = 0; step < 5000 && !recorded(); ++step) {
    ASSERT_GE(rig.lag(), rig.tap(0).wall() - unread_from);
    rig.run_traffic(kMillisecond);
  }
  EXPECT_TRUE(recorded());
  rig.run_traffic(5 * kSecond);
  EXPECT_LT(rig.lag(), 2 * kSecond);
}

INSTANTIATE_TEST_SUITE_P(Freshness, LostBlocks, testing::Values(Loss::kTaggerRestart, Loss::kOverrun));

TEST(Freshness, ANewKeyPutsNeitherAnIdleNorABusyChainBehind) {
  for (const double rate : {0, 200}) {
    Rig rig({.rate = rate});
    const auto most_lag = [&](int steps) {
      Nanos most = 0;
      for (int step = 0; step < steps; ++step) {
        rig.run_traffic(10 * kMillisecond);
        most = std::max(most, rig.lag());
      }
      return most;
    };
    rig.run_traffic(5 * kSecond);
    const Nanos usual = most_lag(2500);
    rig.change_key(10 * kMillisecond);
    EXPECT_LT(most_lag(500), std::clamp(usual + 100 * kMillisecond, kSecond, 2 * kSecond))
        << rate << " " << usual;
    EXPECT_EQ(std::ranges::count(rig.verdicts(), Reason::kSettingsChanged, &Verdict::reason), 0);
  }
}

// A call ends. Forged packets of it then stand in for others that are dropped, so that every run has its
// count.
TEST(Freshness, IsNotOverstatedByAFlowThatAForgerKeepsAlive) {
  Offer other = kCall;
  other.src_port = 1;
  for (uint32_t end = 300; end < 360; end += 5) {
    Rig rig({.rate = 0, .flows = pb::FLOWS_CONNECTION, .path = {.loss = 0, .firewall_drops = 0}});
    std::vector<std::pair<size_t, Nanos>> claims;
    for (uint32_t nth = 0; nth < 500; ++nth) {
      if (nth < end) rig.send(kCall, nth);
      if (nth >= end && nth < end + 40) {
        rig.inject(kCall, nth, 0);
        rig.send(other, 1'000'000 + nth, Tamper{Attack::kDrop, 0});
      }
      rig.world().run_for(5 * kMillisecond);
      rig.send(other, nth);
      rig.world().run_for(15 * kMillisecond);
      claims.emplace_back(rig.verdicts().size(), rig.tap(0).wall() - rig.lag());
    }
    expect_all_caught(rig.finish());
    for (const auto& [shown, complete] : claims) {
      for (const Verdict& verdict : std::span(rig.verdicts()).subspan(shown))
        ASSERT_GT(verdict.last_time, complete - 5 * kMillisecond) << format_line("", verdict, false);
    }
  }
}

TEST(Freshness, AQuietChainsVerdictDoesNotWaitForALaterBlockedPacket) {
  Rig rig({.rate = 2, .path = {.loss = 0, .firewall_drops = 0.1}});
  rig.run_traffic(3000 * kSecond);
  const Audit audit = rig.finish();
  expect_all_exact(audit);
  EXPECT_LE(audit.delay.quantile(0.99), 2 * kSecond);
}

TEST(Freshness, NoChainIsBehindInSteadyState) {
  for (const double rate : {1, 5, 20, 60, 2000}) {
    Rig rig({.rate = rate, .path = {.loss = 0}});
    Nanos worst = 0;
    for (int step = 0; step < 3000; ++step) {
      rig.run_traffic(20 * kMillisecond);
      worst = std::max(worst, rig.lag());
    }
    EXPECT_LT(worst, 1900 * kMillisecond) << rate;
  }
}

}  // namespace
}  // namespace cw::lab::faults_test

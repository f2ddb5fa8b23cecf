// Ways in which verdicts are still late, or a backlog is still lost. Times are simulated.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/expect.h"

namespace cw::lab::lateness_test {
namespace {

constexpr Nanos kBehind = 2 * kSecond;

// Does `upset` to a quiet chain at each of many moments, and returns how far it was behind at worst.
Nanos worst_lag(const std::function<void(Rig&)>& upset) {
  Nanos worst = 0;
  for (Nanos moment = 4 * kSecond; moment < 6 * kSecond; moment += 50 * kMillisecond) {
    Rig rig({.rate = 10});
    rig.run_traffic(moment);
    upset(rig);
    for (int look = 0; look < 600; ++look) {
      rig.run_traffic(5 * kMillisecond);
      worst = std::max(worst, rig.lag());
    }
  }
  return worst;
}

TEST(Lateness, AQuietChainIsCurrent) {
  EXPECT_LT(worst_lag([](Rig&) {}), kBehind);
}

TEST(Lateness, K88_AShortStallLeavesAQuietChainCurrent) {
  const Nanos worst = worst_lag([](Rig& rig) {
    rig.verifier().pause();
    rig.run_traffic(400 * kMillisecond);
    rig.verifier().resume();
  });
  EXPECT_LT(worst, kBehind);
}

TEST(Jamming, K90_WithDenseTamperingLeavesVerdictsOnTime) {
  Nanos delay = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    for (const double hit : {0.001, 0.03}) {
      Rig rig({.seed = seed, .rate = 1000, .tamper = {.packets = hit}});
      rig.jam(0, 200 * kMillisecond);
      rig.run_traffic(30 * kSecond);
      delay = std::max<Nanos>(delay, rig.finish().delay.quantile(0.99));
    }
  }
  EXPECT_LE(delay, 2 * kSecond);
}

// The guests hear from their carrier that its MAC is lost, and do not wait for their own packets.
TEST(Jamming, K90_LeavesGuestsVerdictsOnTime) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Rig rig({.seed = seed, .rate = 400}, {{.seed = 10 + seed, .rate = 150}, {.seed = 20 + seed, .rate = 10}});
    for (size_t chain = 0; chain < 3; ++chain) rig.jam(chain, 200 * kMillisecond);
    rig.run_traffic(30 * kSecond);
    rig.finish();
    for (size_t chain = 0; chain < 3; ++chain) {
      const Audit audit = rig.audit_of(chain);
      EXPECT_THAT(audit.wrong, testing::IsEmpty());
      EXPECT_LE(audit.delay.quantile(0.98), kBehind) << "seed " << seed << ", chain " << chain;
    }
  }
}

// No spell shows at the exit, as where a tagger's gate may not hold.
TEST(Lateness, K90_NoVerdictWaitsOutAMacThatShowsNothing) {
  Rig rig({.rate = 100});
  rig.jam(0, 30 * kMillisecond);
  rig.run_traffic(30 * kSecond);
  const Audit audit = rig.finish();
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  EXPECT_LT(audit.delay.quantile(0.9), timing::kCarryLimit);
}

// Each write with findings brings a checkpoint. Block by block, it would save about 22 in each run.
TEST(Lateness, V1002_ALossyChainsRoundsAreToldWhole) {
  constexpr int kRuns = 6;
  int checkpoints = 0;
  for (uint64_t seed = 1; seed <= kRuns; ++seed) {
    Rig rig({.seed = seed, .rate = 3000, .path = {.loss = 0.2}});
    rig.jam(0, 200 * kMillisecond);
    rig.run_traffic(8 * kSecond);
    std::string last = rig.saved().saved.checkpoint;
    const int before = checkpoints;
    for (int look = 0; look < 1000; ++look) {
      rig.run_traffic(10 * kMillisecond);
      const std::string& checkpoint = rig.saved().saved.checkpoint;
      checkpoints += std::exchange(last, checkpoint) != checkpoint ? 1 : 0;
    }
    EXPECT_LE(checkpoints - before, 17) << "seed " << seed;
  }
  EXPECT_THAT(checkpoints, testing::AllOf(testing::Gt(5 * kRuns), testing::Lt(16 * kRuns)));
}

TEST(Lateness, N7202_AQuietGuestStaysCurrentThroughANewKey) {
  for (Nanos moment = 4 * kSecond; moment < 7 * kSecond; moment += 150 * kMillisecond) {
    Rig rig({.rate = 3}, {{.seed = 2, .rate = 30}});
    rig.run_traffic(moment);
    rig.change_key(10 * kMillisecond);
    Nanos worst = 0;
    for (int look = 0; look < 400; ++look) {
      rig.run_traffic(10 * kMillisecond);
      worst = std::max(worst, rig.lag());
    }
    EXPECT_LT(worst, kBehind) << moment;
  }
}

TEST(Lateness, AQuietChainIsCurrentAgainASecondAfterAMove) {
  const Nanos worst = worst_lag([](Rig& rig) {
    rig.move(0);
    rig.run_traffic(kSecond);
  });
  EXPECT_LT(worst, kBehind);
}

// The simulator gives each step on a side thread the time of a disk's write.
class HeavyChain : public testing::Test {
 protected:
  // The heir begins after the controller's 1.4 s.
  void fail_over() {
    rig_.run_traffic(2 * kSecond);
    rig_.verifier().kill();
    rig_.run_traffic(1400 * kMillisecond);
    rig_.verifier().start();
  }

  Rig rig_{{.rate = 40'000}};
};

TEST_F(HeavyChain, ReadsAsBehindAfterAFailoverUntilItHasCaughtUp) {
  rig_.verifier().set_disk_time(500 * kMillisecond);
  fail_over();
  rig_.run_traffic(600 * kMillisecond);
  EXPECT_GE(rig_.lag(), kBehind);
  rig_.verifier().set_disk_time(kMillisecond);
  rig_.run_traffic(4 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
}

// A benchmark waits 20 s for the last verdicts. Here a step takes longer than that, for a whole minute.
TEST_F(HeavyChain, G5_GetsEveryVerdictOrRecordHoweverLate) {
  fail_over();
  rig_.verifier().set_disk_time(25 * kSecond);
  Nanos most_lag = 0;
  for (int second = 0; second < 60; ++second) {
    rig_.run_traffic(kSecond);
    most_lag = std::max(most_lag, rig_.lag());
  }
  EXPECT_GT(most_lag, 20 * kSecond);
  rig_.verifier().set_disk_time(kMillisecond);
  rig_.world().run_for(40 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
  EXPECT_THAT(rig_.finish().kinds_of_wrong,
              testing::Not(testing::Contains(testing::AnyOf(Audit::kFalseClean, Audit::kSkipped))));
}

// Open: K63
TEST_F(HeavyChain, Open_K58_K63_LosesOnlyWhatItsTapsLost) {
  fail_over();
  rig_.tap(0).restart();
  rig_.verifier().set_disk_time(8 * kSecond);
  for (int second = 0; second < 22; ++second) rig_.run_traffic(kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rig_.verifier_stats().backlogs_skipped, 0), "");
}

}  // namespace
}  // namespace cw::lab::lateness_test

// The real tagger and decoder over simulated paths, from fixed seeds.

#include <gtest/gtest.h>

#include <bit>

#include "lab/channel/rivals.h"

namespace cw::lab::channel {
namespace {

constexpr uint64_t kSeed = 1;

Figures call(const Scenario& scenario, Nanos duration = 200 * kSecond) {
  return simulate(scenario, steady_traffic(50, 1, kSeed), 50, duration, kSeed);
}

Figures mix(const Scenario& scenario, double rate = 1000, Nanos duration = 60 * kSecond) {
  return simulate(scenario, mixed_traffic(rate, kSeed), rate, duration, kSeed);
}

TEST(Channel, ACallIsCleanWithinASecond) {
  const Figures figures = call({}, 2000 * kSecond);
  EXPECT_GE(figures.clean_share(), 0.999);
  EXPECT_LE(figures.confirmed_after_last.quantile(0.99), 700 * kMillisecond);
  EXPECT_LE(figures.longest_delay, 3 * kMillisecond);
}

TEST(Channel, TheMixIsCoveredUnderEveryPolicy) {
  for (const pb::FlowPolicy flows : {pb::FLOWS_AUTO, pb::FLOWS_CONNECTION, pb::FLOWS_CHAIN}) {
    EXPECT_GE(mix({.flows = flows}).coverage(), 0.99) << flows;
  }
}

TEST(Channel, FastFlowsAreCoveredWithShortHolds) {
  for (const double rate : {500, 2000, 20'000, 50'000}) {
    const Figures figures = simulate({}, steady_traffic(rate, 1, kSeed), rate, 30 * kSecond, kSeed);
    EXPECT_GE(figures.clean_share(), 0.99) << rate;
    EXPECT_LE(figures.added_delay.quantile(0.99), 1030 * kMicrosecond) << rate;  // Buckets are 3% wide.
  }
}

TEST(Channel, ARougherPathIsMeasuredAndPlannedFor) {
  EXPECT_GE(mix({.path = {.jitter = 400 * kMicrosecond, .load = 0.9}}).coverage(), 0.95);
  EXPECT_GE(mix({.path = {.shape = JitterShape::kPareto, .reorder = 0.01}}).coverage(), 0.95);
}

TEST(Channel, ABusyChainIsCoveredThroughJitterAsLargeAsItsHolds) {
  EXPECT_GE(mix({.path = {.jitter = 2 * kMillisecond}}, 10'000, 30 * kSecond).coverage(), 0.95);
}

TEST(Channel, StrippedTimingOrAWrongKeyGivesNoCleanBlock) {
  for (const Scenario& scenario : {Scenario{.strip_timing = true}, Scenario{.wrong_key = true}}) {
    for (const Figures& figures :
         {call(scenario), mix(scenario, 1000, 20 * kSecond), mix(scenario, 5000, 10 * kSecond),
          mix(scenario, 20'000, 10 * kSecond), mix(scenario, 200'000, 3 * kSecond)}) {
      EXPECT_GT(figures.untouched.blocks, 100);
      EXPECT_EQ(figures.clean.blocks, 0);
    }
  }
}

TEST(Channel, TimingAloneSeparatesUntouchedFromAltered) {
  const Figures figures = call({.path = {.firewall_drops = 0}, .altered = 0.005, .evidence = false});
  EXPECT_GT(figures.touched.blocks, 20);
  EXPECT_EQ(figures.false_clean, 0);
  EXPECT_GE(figures.clean_share(), 0.99);
}

TEST(Channel, OwnLanesSaveCallsFromAnAlteredNeighbour) {
  const auto clean_share = [](uint32_t own_lanes) {
    const Scenario scenario{
        .own_lanes = own_lanes, .path = {.firewall_drops = 0}, .altered = 0.008, .evidence = false};
    const Figures figures = simulate(scenario, steady_traffic(350, 7, kSeed), 350, 60 * kSecond, kSeed);
    EXPECT_EQ(figures.false_clean, 0);
    return figures.clean_share();
  };
  EXPECT_LT(clean_share(0), 0.4);
  EXPECT_GT(clean_share(32), 4.0 / 7);  // The queue has time for four lanes.
}

TEST(Rivals, RankAsTheJournalSays) {
  const auto failures = [](Rival rival) { return failure_share(rival, {}, 50, 3000, kSeed); };
  EXPECT_GT(failures(Rival::kNaive), 0.2);
  EXPECT_LT(failures(Rival::kBch), 0.02);
  EXPECT_LT(failures(Rival::kSoft), failures(Rival::kBch));
  EXPECT_GT(failures(Rival::kStamping), 0.5);
}

TEST(Rivals, NearestPhaseBeatsPullingThroughNoise) {
  const Scenario noisy{.path = {.jitter = 600 * kMicrosecond}};
  EXPECT_LT(failure_share(Rival::kPulled, {}, 50, 1000, kSeed), 0.01);
  EXPECT_LT(2 * failure_share(Rival::kSoft, noisy, 50, 1000, kSeed),
            failure_share(Rival::kPulled, noisy, 50, 1000, kSeed));
}

TEST(Rivals, BchCodewordsAreElevenBitsApart) {
  for (uint32_t mac = 1; mac < 1 << 20; ++mac) ASSERT_GE(std::popcount(bch_encode(mac)), 11) << mac;
}

}  // namespace
}  // namespace cw::lab::channel

#include <gtest/gtest.h>

#include "tests/timing/lane.h"

namespace cw::timing {
namespace {

constexpr int kTrials = 300;

// The time at the exit of the packet with this place in the lane, or nothing if it is lost.
using PathModel = std::function<std::optional<Nanos>(size_t place, Nanos sent, Dice& dice)>;

std::optional<Nanos> usual_path(size_t /*place*/, Nanos sent, Dice& dice) {
  return sent + normal(dice, kNoiseUs);
}

Decoder decode(const Mac& mac, const Plan& plan, const std::vector<Sent>& sent, const PathModel& path,
               Dice& dice) {
  Decoder decoder(test_keys(), mac, plan, kBits);
  const Nanos clock_offset = static_cast<Nanos>(dice() >> 8) - (Nanos{1} << 55);  // Either sign.
  for (size_t i = 0; i < sent.size(); ++i) {
    const std::optional<Nanos> exit = path(i, sent[i].time, dice);
    decoder.offer(sent[i].digest, sent[i].tag, exit ? std::optional(*exit + clock_offset) : std::nullopt);
  }
  return decoder;
}

int matches(const Plan& plan, const PathModel& path, Nanos gap = kGap) {
  Dice dice(1);
  int matched = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    const Mac mac = random_mac(dice);
    matched +=
        decode(mac, plan, modulate(mac, plan, arrivals(plan.carriers, dice, gap)), path, dice).matched();
  }
  return matched;
}

TEST(Decoder, IsSmall) { EXPECT_LE(sizeof(Decoder), 576); }

TEST(Decoder, MatchesWithThePlannedCarriersWhateverTheClocks) {
  EXPECT_EQ(matches(Planner(kMaxDelay, 0, kNoiseUs, kBits).plan({}), usual_path), kTrials);
}

TEST(Decoder, FollowsDriftOnAQuietPath) {
  const Plan plan = Planner(kMaxDelay, 0, 20, kBits).plan({});
  const auto drifting = [](size_t, Nanos sent, Dice& dice) {
    return sent + sent / 10'000 + normal(dice, 20);
  };
  EXPECT_EQ(matches(plan, drifting, kCarryLimit / plan.carriers), kTrials);
}

TEST(Decoder, SurvivesTwiceOrHalfThePlannedNoise) {
  EXPECT_EQ(
      matches(plan_of(200), [](size_t, Nanos sent, Dice& dice) { return sent + normal(dice, 2 * kNoiseUs); }),
      kTrials);
  EXPECT_EQ(matches(plan_of(80, 2 * kNoiseUs), usual_path), kTrials);
}

TEST(Decoder, SurvivesHeavyTails) {
  const auto cauchy = [](size_t, Nanos sent, Dice& dice) {
    return sent + static_cast<Nanos>(std::cauchy_distribution<double>(0, 100e3)(dice));
  };
  EXPECT_EQ(matches(plan_of(90), cauchy), kTrials);
}

TEST(Decoder, RecoversFromALongJamAndAJumpInDelay) {
  const auto jammed = [](size_t place, Nanos sent, Dice& dice) {
    const Nanos extra = place < 10 ? 0 : place < 60 ? dice() % kMaxDelay : 1300 * kMicrosecond;
    return sent + extra + normal(dice, kNoiseUs);
  };
  EXPECT_EQ(matches(plan_of(140), jammed), kTrials);
}

TEST(Decoder, OneCalmSpellIsEnoughOnARoughPlan) {
  const auto mostly_jammed = [](size_t place, Nanos sent, Dice& dice) {
    return sent + normal(dice, place >= 800 && place < 950 ? kNoiseUs : 1500);
  };
  EXPECT_EQ(matches(plan_of(1000), mostly_jammed, 20 * kMillisecond), kTrials);
}

TEST(Decoder, ReadsIdenticalPacketsThoughSomeAreLost) {
  Dice dice(2);
  const Mac mac = random_mac(dice);
  std::vector<Sent> packets = arrivals(100, dice);
  for (Sent& packet : packets) packet.digest = 42;
  const auto lossy = [](size_t place, Nanos sent, Dice& dice) {
    return place % 3 == 0 ? std::nullopt : usual_path(place, sent, dice);
  };
  EXPECT_TRUE(decode(mac, plan_of(100), modulate(mac, plan_of(100), packets), lossy, dice).matched());
}

TEST(Decoder, ScoresOnlyCandidatesUntilTheFallback) {
  Plan plan = plan_of(1000);
  plan.thinning = 4;
  plan.patience_ms = 100;
  plan.slow_period_us = plan.period_us;
  Decoder decoder(test_keys(), {}, plan, kBits);
  EXPECT_FALSE(decoder.offer(Digest{0x11} << 48, 1, 0));
  EXPECT_TRUE(decoder.offer(Digest{0x0f} << 48, 2, 50 * kMillisecond));
  EXPECT_FALSE(decoder.offer(Digest{0x81} << 48, 3, 99 * kMillisecond));
  EXPECT_TRUE(decoder.offer(Digest{0x31} << 48, 4, 100 * kMillisecond));
  EXPECT_EQ(decoder.carriers_seen(), 2);
}

TEST(Decoder, ReadsAFastPlanOnALaneThatSlowedDown) {
  const Planner planner(kMaxDelay, 0, kNoiseUs, kBits);
  const Plan plan = planner.plan({.packets = 20'000, .spaced = 20'000});
  ASSERT_GE(plan.mark_bits + plan.thinning, 3);
  Dice dice(3);
  const Mac mac = random_mac(dice);
  std::vector<Sent> packets = arrivals(140, dice, 10 * kMillisecond);
  Modulator modulator = planner.modulator(plan, mac, packets.front().time);
  for (Sent& packet : packets)
    packet.time = std::max(packet.time, modulator.schedule({packet.digest, packet.time}).leaves);
  EXPECT_TRUE(decode(mac, plan, packets, usual_path, dice).matched());
}

TEST(Decoder, SkipsFollowersOfAnyConnectionUnlessTheyCouldOvertake) {
  const auto scored = [](bool overtaken) {
    Plan plan = plan_of(50);
    plan.overtaken = overtaken;
    Decoder decoder(test_keys(), {}, plan, kBits);
    for (Digest i = 0; i < 100; ++i)
      decoder.offer(i << 24, (i % 4 + 1) << 16, kSecond + i * 10 * kMicrosecond);
    return decoder.carriers_seen();
  };
  EXPECT_EQ(scored(false), 1);
  EXPECT_EQ(scored(true), 4);
}

TEST(Decoder, IsSpentByAWrongMacOrAnEmptyPlan) {
  Dice dice(4);
  const Plan plan = plan_of(50);
  const auto sent = modulate(random_mac(dice), plan, arrivals(200, dice));
  const Decoder decoder = decode(random_mac(dice), plan, sent, usual_path, dice);
  EXPECT_TRUE(decoder.spent());
  EXPECT_FALSE(decoder.matched());
  EXPECT_LT(decoder.bits(), 0);
  EXPECT_TRUE(Decoder(test_keys(), {}, {}, kBits).spent());
}

TEST(Decoder, AGoodGuessAtTheDelaySavesCarriersAndABadOneIsSurvived) {
  const auto carriers_needed = [](std::optional<Nanos> guess) {
    Dice dice(5);
    uint32_t carriers = 0;
    for (int trial = 0; trial < kTrials; ++trial) {
      const Mac mac = random_mac(dice);
      Decoder decoder(test_keys(), mac, plan_of(60), kBits);
      if (guess) decoder.expect_delay(*guess);
      for (const Sent& packet : modulate(mac, plan_of(60), arrivals(60, dice))) {
        decoder.offer(packet.digest, packet.tag, packet.time + kSecond + normal(dice, kNoiseUs));
      }
      EXPECT_TRUE(decoder.matched());
      carriers += decoder.carriers_seen();
    }
    return static_cast<double>(carriers) / kTrials;
  };
  const double unaided = carriers_needed(std::nullopt);
  EXPECT_LT(carriers_needed(kSecond), unaided - 1);
  EXPECT_LT(carriers_needed(kSecond + kMaxDelay / 2), unaided + 4);
}

TEST(Decoder, ReportsTheLastCarriersError) {
  Dice dice(6);
  const Mac mac = random_mac(dice);
  const Plan plan = plan_of(12, 50);
  const auto last_is_late = [](size_t place, Nanos sent, Dice&) {
    return sent + (place == 11) * 700 * kMicrosecond;
  };
  Decoder decoder(test_keys(), mac, plan, 1000);
  const std::vector<Sent> sent = modulate(mac, plan, arrivals(12, dice));
  for (size_t i = 0; i < sent.size(); ++i)
    decoder.offer(sent[i].digest, 7, last_is_late(i, sent[i].time, dice));
  EXPECT_NEAR(decoder.last_error(), 700 * kMicrosecond, 80 * kMicrosecond);
}

TEST(Decoder, AcceptsAnyPlan) {
  Dice dice(7);
  for (int trial = 0; trial < 2000; ++trial) {
    const auto any = [&] { return static_cast<uint32_t>(dice() >> (32 + dice() % 32)); };
    Decoder decoder(test_keys(), random_mac(dice),
                    {.period_us = any(),
                     .noise_us = any(),
                     .carriers = any(),
                     .thinning = static_cast<uint8_t>(any()),
                     .mark_bits = static_cast<uint8_t>(any() & kMostMarkBits),
                     .patience_ms = any(),
                     .slow_period_us = any()},
                    kBits);
    decoder.expect_delay(any());
    for (const Sent& packet : arrivals(30, dice)) decoder.offer(packet.digest, packet.tag, packet.time);
    ASSERT_FALSE(decoder.matched());
    ASSERT_TRUE(std::isfinite(decoder.bits()));
  }
}

}  // namespace
}  // namespace cw::timing

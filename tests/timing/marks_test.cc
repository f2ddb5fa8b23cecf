#include <gtest/gtest.h>

#include "tests/timing/lane.h"

namespace cw::timing {
namespace {

constexpr Nanos kHold = 900 * kMicrosecond;
constexpr Nanos kBusyGap = 50 * kMicrosecond;

Plan marks_of(uint8_t bits, uint32_t carriers) {
  return {.period_us = kHold / kMicrosecond, .noise_us = kNoiseUs, .carriers = carriers, .mark_bits = bits};
}

bool matches(const Mac& mac, const Plan& plan, const std::vector<Sent>& packets, double bits = kBits) {
  Decoder decoder(test_keys(), mac, plan, bits);
  for (const Sent& packet : packets) decoder.offer(packet.digest, packet.tag, packet.time);
  return decoder.matched();
}

TEST(Marks, AreReadWhateverTheDelayDoes) {
  Dice dice(1);
  const Plan plan = marks_of(7, 32);
  for (int trial = 0; trial < 100; ++trial) {
    const Mac mac = random_mac(dice);
    std::vector<Sent> packets = modulate(mac, plan, arrivals(8000, dice, kBusyGap));
    Nanos delay = 0;
    Nanos last = 0;
    for (Sent& packet : packets) {
      if (dice() % 200 == 0) delay = dice() % (3 * kHold);
      last = packet.time = std::max(last, packet.time + delay);
    }
    EXPECT_TRUE(matches(mac, plan, packets)) << trial;
  }
}

TEST(Marks, EveryBetIsFair) {
  Dice dice(2);
  for (int bits = 1; bits <= kMostMarkBits; ++bits) {
    MarkBets bets;
    for (int candidate = 0; candidate < 2000; ++candidate) {
      const Nanos gap = dice() % (3 * kHold);
      const double if_mark = MarkBets(bets).settle(gap, kHold, bits, true);
      const double if_other = MarkBets(bets).settle(gap, kHold, bits, false);
      ASSERT_NEAR(std::lerp(if_other, if_mark, std::ldexp(1, -bits)), 1, 1e-6);
      bets.settle(gap, kHold, bits, gap > kHold && dice() % 2 == 0);
    }
  }
}

TEST(Marks, AnotherMacsPassNoMoreOftenThanTheBound) {
  constexpr int kTrials = 5000;
  const Plan plan = marks_of(4, 20);
  for (const int bits : {2, 5}) {
    Dice dice(bits);
    int matched = 0;
    for (int trial = 0; trial < kTrials; ++trial)
      matched += matches(random_mac(dice), plan,
                         modulate(random_mac(dice), plan, arrivals(400, dice, 4 * kBusyGap)), bits);
    fmt::print("{} bits: {} false matches in {} trials; the bound is {}\n", bits, matched, kTrials,
               kTrials >> bits);
    EXPECT_LE(matched, kTrials >> bits);
    EXPECT_GT(matched, 0) << "too few to count";
  }
}

// A sender shuffles all that it may, and a link then sends each packet at its first time, or behind the last.
std::vector<Sent> shuffled_and_restamped(const Mac& mac, const Plan& plan, std::vector<Sent> packets,
                                         Dice& dice) {
  constexpr ptrdiff_t kBatch = 6;
  Modulator modulator(mac, plan, {plan.carriers, plan.carriers, kMaxDelay, kForever});
  auto loose = packets.begin();
  for (auto packet = packets.begin(); packet != packets.end(); ++packet) {
    const bool pinned = modulator.schedule({packet->digest, packet->time}).pinned;
    if (!pinned && packet - loose < kBatch) continue;
    std::shuffle(loose, packet, dice);
    loose = packet + (pinned ? 1 : 0);
  }
  for (size_t i = 1; i < packets.size(); ++i)
    packets[i].time = std::max(packets[i].time, packets[i - 1].time);
  return packets;
}

TEST(Marks, TheOrderOfRegroupedPacketsDoesNotShowThem) {
  Dice dice(3);
  const Plan plan = marks_of(4, 1000);
  for (const Nanos gap : {kHold / 18, kHold / 5, kHold / 3, kHold * 2 / 3, kHold}) {
    const Mac mac = random_mac(dice);
    EXPECT_FALSE(matches(mac, plan, shuffled_and_restamped(mac, plan, arrivals(10'000, dice, gap), dice)))
        << gap;
  }
}

}  // namespace
}  // namespace cw::timing

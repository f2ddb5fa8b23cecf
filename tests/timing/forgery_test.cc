// The threshold is lowered until false matches can be counted. They must stay under Ville's bound.

#include <gtest/gtest.h>

#include "tests/timing/lane.h"

namespace cw::timing {
namespace {

constexpr int kTrials = 20'000;
constexpr size_t kCarriers = 50;

// What reaches the exit, given what the tagger sent for the true block.
using Tampering = std::function<std::vector<Sent>(std::vector<Sent> sent, Dice& dice)>;

// Each trial's verifier expects the MAC of an altered block, or with `replayed` of the same block again.
void expect_bounded(const Tampering& tamper, bool replayed = false) {
  const Plan plan = plan_of(kCarriers);
  for (const int bits : {2, 5, 8}) {
    Dice dice(bits);
    int matched = 0;
    for (uint64_t block = 0; block < kTrials; ++block) {
      const uint64_t sum = dice();
      const Mac sent_mac = block_mac(test_keys(), 1, 2, block, 30, sum);
      const Mac expected = block_mac(test_keys(), 1, 2, block + replayed, 30, sum + !replayed);
      Decoder decoder(test_keys(), expected, plan, bits);
      if (block % 2 == 0) decoder.expect_delay(0);
      for (const Sent& packet : tamper(modulate(sent_mac, plan, arrivals(kCarriers, dice)), dice)) {
        decoder.offer(packet.digest, packet.tag, packet.time);
      }
      matched += decoder.matched();
    }
    const double bound = std::ldexp(kTrials, -bits);
    fmt::print("{} bits: {} false matches in {} trials; the bound is {:.0f}\n", bits, matched, kTrials,
               bound);
    EXPECT_LE(matched, bound);
    EXPECT_GT(matched, 0) << "too few to count";
  }
}

TEST(Forgery, TheTrueBlocksTiming) {
  expect_bounded([](std::vector<Sent> sent, Dice&) { return sent; });
}

TEST(Forgery, AReplayedBlock) {
  expect_bounded([](std::vector<Sent> sent, Dice&) { return sent; }, true);
}

TEST(Forgery, RandomTiming) {
  expect_bounded([](std::vector<Sent> sent, Dice& dice) {
    for (Sent& packet : sent) packet.time += dice() % kMaxDelay;
    return sent;
  });
}

// Without occurrence numbers, every copy would score as well as the first.
TEST(Forgery, OneCarrierCopiedAtTheSamePhase) {
  expect_bounded([](std::vector<Sent> sent, Dice&) {
    const Nanos period = plan_of(kCarriers).period_us * kMicrosecond;
    for (size_t i = 1; i < sent.size(); ++i)
      sent[i] = {sent[0].digest, static_cast<Tag>(i), sent[i - 1].time + period};
    return sent;
  });
}

TEST(Forgery, TimingMadeWithAnotherKey) {
  expect_bounded([](std::vector<Sent> sent, Dice& dice) {
    return modulate(random_mac(dice), plan_of(kCarriers), std::move(sent));
  });
}

// This forger even sees the decoder's score, and repeats the packet and phase that last raised it.
TEST(Forgery, TimingChosenFromTheScoreSoFar) {
  constexpr int kLowBits = 5;
  const Plan plan = plan_of(kCarriers);
  Dice dice(1);
  int matched = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    Decoder decoder(test_keys(), random_mac(dice), plan, kLowBits);
    Sent packet = arrivals(1, dice).front();
    while (!decoder.matched() && !decoder.spent()) {
      const double before = decoder.bits();
      decoder.offer(packet.digest, packet.tag, packet.time);
      packet.time += decoder.period();
      if (decoder.bits() < before)
        packet = {dice() & kDigestMask, 7, packet.time + decoder.period() - decoder.last_error()};
    }
    matched += decoder.matched();
  }
  fmt::print("{} false matches in {} trials; the bound is {}\n", matched, kTrials, kTrials >> kLowBits);
  EXPECT_LE(matched, kTrials >> kLowBits);
  EXPECT_GT(matched, 0);
}

// Under a plan of marks, it repeats the packet that last raised the score, after a wide gap. Half of its
// tries go on into the fallback.
TEST(Forgery, GapsChosenFromTheScoreSoFar) {
  constexpr int kLowBits = 5;
  constexpr Nanos kHold = kMillisecond;
  Plan plan = plan_of(kCarriers);
  plan.slow_period_us = std::exchange(plan.period_us, kHold / kMicrosecond);
  Dice dice(1);
  int matched = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    plan.mark_bits = 1 + trial % kMostMarkBits;
    plan.patience_ms = trial % 2 == 0 ? 30 : 1000;
    Decoder decoder(test_keys(), random_mac(dice), plan, kLowBits);
    Sent packet = arrivals(1, dice).front();
    for (int sent = 0; sent < 200 && !decoder.matched(); ++sent) {
      const double before = decoder.bits();
      const bool paid = decoder.offer(packet.digest, packet.tag, packet.time) && decoder.bits() > before;
      if (!paid) packet.digest = dice() & kDigestMask;
      packet.time += paid || dice() % 2 == 0 ? kHold : kMicrosecond;
    }
    matched += decoder.matched();
  }
  fmt::print("{} false matches in {} trials; the bound is {}\n", matched, kTrials, kTrials >> kLowBits);
  EXPECT_LE(matched, kTrials >> kLowBits);
  EXPECT_GT(matched, 0);
}

TEST(Forgery, StartingAfreshOnARoughPlanGivesNoExtraTries) {
  constexpr int kLowBits = 4;
  constexpr int kLongTrials = kTrials / 4;
  Dice dice(1);
  int matched = 0;
  for (int trial = 0; trial < kLongTrials; ++trial) {
    Decoder decoder(test_keys(), random_mac(dice), plan_of(400), kLowBits);
    for (const Sent& packet : arrivals(700, dice)) decoder.offer(packet.digest, packet.tag, packet.time);
    matched += decoder.matched();
  }
  fmt::print("{} false matches in {} trials; the bound is {}\n", matched, kLongTrials,
             kLongTrials >> kLowBits);
  EXPECT_LE(matched, kLongTrials >> kLowBits);
  EXPECT_GT(matched, 0);
}

TEST(Forgery, ADigestNeverGetsAnOccurrenceNumberTwice) {
  Candidates candidates(plan_of(kCarriers));
  int64_t last = -1;
  for (int copy = 0; copy < 1000; ++copy) {
    if (const std::optional<uint32_t> occurrence = candidates.count(42)) {
      ASSERT_GT(*occurrence, std::exchange(last, *occurrence));
    }
  }
  EXPECT_GT(last, 200);
}

TEST(Forgery, EveryBetIsFair) {
  constexpr uint32_t kSteps = 1024;
  for (int step = 0; step < 80; ++step) {
    const Density& density = Density::nearest(0.01 * std::pow(1.06, step));
    for (size_t offset = 0; offset < kOffsets; ++offset) {
      double mean = 0;
      for (uint32_t i = 0; i < kSteps; ++i) mean += density.at(i << 22)[offset] / kSteps;
      ASSERT_NEAR(mean, 1, 1e-6);
    }
  }
}

}  // namespace
}  // namespace cw::timing

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "lab/path/path.h"
#include "lab/path/tamperer.h"
#include "lab/traffic/frame.h"

namespace cw::lab {
namespace {

struct Moments {
  double count = 0;
  double sum = 0;
  double squares = 0;

  void add(double value) {
    count += 1;
    sum += value;
    squares += value * value;
  }
  double mean() const { return sum / count; }
  double deviation() const { return std::sqrt(squares / count - mean() * mean()); }
};

double link_deviation_us(JitterShape shape, Nanos gap) {
  Link link({.jitter = 100 * kMicrosecond, .shape = shape}, 1);
  Moments delay;
  for (Nanos now = 0; delay.count < 500'000; now += gap) delay.add(link.arrival(now) - now);
  return delay.deviation() / kMicrosecond;
}

TEST(ChainRates, FollowTheReferenceMix) {
  const std::vector<double> rates = chain_rates(40'000, 25e6, 1);
  EXPECT_NEAR(std::accumulate(rates.begin(), rates.end(), 0.0), 25e6, 1);
  EXPECT_EQ(std::ranges::count(rates, 0.0), 8'000);
  EXPECT_EQ(std::ranges::count_if(rates, [](double rate) { return rate >= 1 && rate <= 20; }), 12'000);
  EXPECT_EQ(rates[0], kMaxChainRate);
  EXPECT_NEAR(rates[99] / rates[999], std::pow(10, 1.1), 1e-6);
}

TEST(Mix, KeepsItsRateAndShares) {
  Mix mix(100'000, 1);
  std::map<Application, double> packets;
  for (Nanos previous = 0; mix.next_time() < 20 * kSecond;) {
    const Offer offer = mix.next();
    ASSERT_GE(offer.time, std::exchange(previous, offer.time));
    packets[offer.application] += 1 / 2e6;
  }
  EXPECT_NEAR(packets[Application::kDns], 0.35, 0.01);
  EXPECT_NEAR(packets[Application::kRtp], 0.35, 0.02);
  EXPECT_NEAR(packets[Application::kTcp], 0.30, 0.04);
}

TEST(Mix, SendsNothingOnAConnectionAfterItsLastPacket) {
  Mix mix(50'000, 2);
  std::set<Connection> ended;
  while (mix.next_time() < 4 * kSecond) {
    const Offer offer = mix.next();
    ASSERT_FALSE(ended.contains(offer.connection()));
    if (offer.last) ended.insert(offer.connection());
  }
  EXPECT_GT(ended.size(), 60'000);
}

TEST(Mix, IsSilentAtRateZero) { EXPECT_EQ(Mix(0, 1).next_time(), kForever); }

TEST(Frame, KeepsItsSerialAndConnectionWhenAltered) {
  Mix mix(1'000, 3);
  for (uint32_t serial = 0; serial < 1'000; ++serial) {
    const Offer offer = mix.next();
    std::vector<uint8_t> frame(offer.size);
    write_frame(offer, serial, frame.data());
    const uint32_t before = fingerprint(frame);
    alter_frame(frame);
    ASSERT_NE(fingerprint(frame), before);
    ASSERT_EQ(serial_of(frame), serial);
    ASSERT_EQ(offer_of(frame).connection(), offer.connection());
  }
}

TEST(Link, HasTheJitterAskedFor) {
  EXPECT_NEAR(link_deviation_us(JitterShape::kNormal, 20 * kMillisecond), 100, 1);
  EXPECT_NEAR(link_deviation_us(JitterShape::kExponential, 20 * kMillisecond), 100, 2);
  EXPECT_NEAR(link_deviation_us(JitterShape::kPareto, 20 * kMillisecond), 100, 15);
}

TEST(Link, KeepsItsJitterWhenBusy) {
  EXPECT_NEAR(link_deviation_us(JitterShape::kNormal, 5 * kMicrosecond), 100, 8);
}

TEST(Link, KeepsOrderThroughStalls) {
  Link link({.jitter = kMillisecond, .stall_every = kSecond, .stall_for = 300 * kMillisecond}, 1);
  Nanos previous = 0;
  Nanos longest = 0;
  for (Nanos now = 0; now < 10 * kSecond; now += 100 * kMicrosecond) {
    const Nanos arrival = link.arrival(now);
    ASSERT_GE(arrival, std::exchange(previous, arrival));
    longest = std::max(longest, arrival - now);
  }
  EXPECT_NEAR(longest, 300 * kMillisecond, 10 * kMillisecond);
}

TEST(Link, NamesAMissingTrace) {
  EXPECT_EQ(read_trace("/dev/null/none").error().message, "cannot open the delay trace /dev/null/none");
}

// Queueing theory gives a mean stay of service / (1 - load).
TEST(Function, WaitsAsTheoryPredictsAtAnyRate) {
  for (const double rate : {50.0, 20'000.0}) {
    Function function({}, rate, 1);
    Random random(2);
    Moments stay;
    for (Nanos now = 0; stay.count < 400'000; now += random.exponential(kSecond / rate)) {
      stay.add(function.serve(now) - now);
    }
    EXPECT_NEAR(stay.mean(), 50 * kMicrosecond, 3 * kMicrosecond) << rate;
  }
}

TEST(Path, MeetsTheReferenceConditions) {
  Path path(reference_path(), 50, 1);
  std::map<Passage::End, int> ends;
  Moments delay;
  for (Nanos now = 0; now < 1'000'000 * (20 * kMillisecond); now += 20 * kMillisecond) {
    const Passage& passage = path.cross(now);
    ++ends[passage.end];
    if (passage.end == Passage::End::kDelivered) delay.add(passage.times.at(6) - now);
  }
  EXPECT_NEAR(ends[Passage::End::kBlocked], 10'000, 400);
  EXPECT_NEAR(ends[Passage::End::kLost], 10, 9);
  EXPECT_NEAR(delay.deviation() / kMicrosecond, std::sqrt(200 * 200 + 3 * 50 * 50), 3);
}

TEST(Tamperer, HitsAWholeConnectionInOneWay) {
  Tamperer tamperer({.connections = 0.5}, 3, 1);
  std::set<std::pair<Attack, int>> seen;
  for (uint64_t connection = 0; connection < 2'000; ++connection) {
    const auto first = tamperer.choose(connection, false);
    const auto second = tamperer.choose(connection, true);
    ASSERT_EQ(first.has_value(), second.has_value());
    if (!first) continue;
    ASSERT_EQ(first->attack, second->attack);
    seen.emplace(first->attack, first->hop);
  }
  EXPECT_EQ(seen.size(), 4 * 4 + 3);
}

}  // namespace
}  // namespace cw::lab

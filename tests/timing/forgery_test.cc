// The bound on false matches, tried at thresholds that are low enough to count them.
#include <gtest/gtest.h>

#include "tests/timing/link.h"

namespace cw::timing {
namespace {

constexpr int kTrials = 3000;

struct Case {
  Plan plan;
  double rate;
  size_t packets;
  int one_in;  // Of the packets, gets through.
};
constexpr std::array<Case, 3> kCases = {
    {{kSlowPlan, 50, 40, 1}, {kFastPlan, 2000, 200, 1}, {kFloodPlan, 20'000, 600, 20}}};

// `forge` is given packets that carry a MAC, and returns the MAC to read them with.
void expect_bound(const std::function<Mac(const Mac&, std::vector<Passed>&, Dice&)>& forge) {
  Dice dice(1);
  for (const auto& [plan, rate, count, one_in] : kCases) {
    for (const int bits : {1, 4}) {
      int matches = 0;
      for (int trial = 0; trial < kTrials; ++trial) {
        const Mac mac = random_mac(dice);
        std::vector<Passed> packets = send(mac, plan, rate, count, dice);
        const Mac tried = forge(mac, packets, dice);
        for (Passed& packet : packets) {
          if (dice() % one_in != 0) packet.exit.reset();
        }
        matches += packets_to_confirm(tried, plan, packets, bits) > 0 ? 1 : 0;
      }
      EXPECT_LE(matches, kTrials >> bits) << rate << " packets/s, " << bits << " bits";
      EXPECT_GT(matches, 0);  // Or the trial shows nothing.
    }
  }
}

TEST(Forgery, TheTrueTimingOnAnAlteredBlock) {
  expect_bound([](const Mac&, std::vector<Passed>&, Dice& dice) { return random_mac(dice); });
}

TEST(Forgery, TheTrueMacWithTheHoldsUndone) {
  expect_bound([](const Mac& mac, std::vector<Passed>& packets, Dice&) {
    for (Passed& packet : packets) *packet.exit -= packet.left - packet.came;
    return mac;
  });
}

// One lucky cell would be worth a whole MAC if it could be listed again and again.
TEST(Forgery, AManifestThatRepeatsItsCells) {
  expect_bound([](const Mac&, std::vector<Passed>& packets, Dice& dice) {
    for (size_t i = 0; i < packets.size(); ++i) packets[i] = packets[i % (packets.size() / 5)];
    return random_mac(dice);
  });
}

// Whatever the exit times, the wealth averages 1 over MACs.
TEST(Forgery, EveryBetIsFair) {
  constexpr int kMacs = 200'000;
  Dice dice(1);
  std::vector<Passed> packets = send(random_mac(dice), kFloodPlan, 3000, 9, dice, 500);
  for (const size_t lost : {1, 2, 4, 5, 6}) packets[lost].exit.reset();
  double total = 0;
  for (int i = 0; i < kMacs; ++i) {
    Reader reader(random_mac(dice), 100, {});
    read(reader, kFloodPlan, packets);
    total += std::exp2(reader.bits());
  }
  EXPECT_NEAR(total / kMacs, 15.0 / 16, 0.03);  // The rest is still in reserve.
}

}  // namespace
}  // namespace cw::timing

#include <gtest/gtest.h>

#include "tests/timing/link.h"

namespace cw::timing {
namespace {

// The mean packets that 100 MACs take, each read with no knowledge of the path. All must be confirmed.
double mean_packets(const Plan& plan, double rate, size_t count,
                    const std::function<void(std::vector<Passed>&, Dice&)>& harm = nullptr) {
  Dice dice(1);
  double total = 0;
  for (int i = 0; i < 100; ++i) {
    const Mac mac = random_mac(dice);
    std::vector<Passed> packets = send(mac, plan, rate, count, dice);
    if (harm) harm(packets, dice);
    const size_t taken = packets_to_confirm(mac, plan, packets);
    EXPECT_GT(taken, 0) << i;
    total += static_cast<double>(taken);
  }
  return total / 100;
}

TEST(Reader, ASlowChainNeedsAboutTwentyPackets) { EXPECT_LT(mean_packets(kSlowPlan, 25, 60), 22); }

TEST(Reader, AFastChainNeedsAFewSpells) { EXPECT_LT(mean_packets(kFastPlan, 1000, 1000), 250); }

TEST(Reader, ReadsTheFewPacketsOfAFloodThatGetThrough) {
  const auto block = [](std::vector<Passed>& packets, Dice& dice) {
    for (Passed& packet : packets) {
      if (dice() % 200 != 0) packet.exit.reset();
    }
  };
  EXPECT_LT(mean_packets(kFloodPlan, 10'000, 16'000, block), 200 * 32);
}

TEST(Reader, FollowsADriftingClockAndAStep) {
  const auto drift = [](std::vector<Passed>& packets, Dice& /*dice*/) {
    for (size_t i = 0; i < packets.size(); ++i)
      *packets[i].exit += packets[i].came / 5000 + (i >= 5 ? 40'000'000 : 0);
  };
  EXPECT_LT(mean_packets(kSlowPlan, 50, 100, drift), 35);
}

TEST(Reader, RecoversFromAJam) {
  const auto jam = [](std::vector<Passed>& packets, Dice& dice) {
    for (size_t i = 0; i < 30; ++i) *packets[i].exit += static_cast<int64_t>(dice() % 6000);
  };
  EXPECT_LT(mean_packets(kSlowPlan, 100, 200, jam), 80);
}

TEST(Reader, LearnsEachConnectionsPath) {
  const auto split = [](std::vector<Passed>& packets, Dice& dice) {
    for (Passed& packet : packets) {
      packet.tag = 1 + dice() % 4;
      *packet.exit += 1000 * packet.tag;
    }
  };
  EXPECT_LT(mean_packets(kSlowPlan, 100, 200, split), 55);
}

// The path stands still for 30 ms of each 100, and then delivers what has waited.
void stall(std::vector<Passed>& packets) {
  int64_t ahead = 0;
  for (Passed& packet : packets) {
    const int64_t left_of_stall = 30'000 - *packet.exit % 100'000;
    if (left_of_stall > 0) *packet.exit = std::max(*packet.exit + left_of_stall, ahead + 10);
    ahead = *packet.exit;
  }
}

TEST(Reader, AStallCostsOnlyItsOwnBitsAndIsNoNoise) {
  Dice dice(1);
  const Mac mac = random_mac(dice);
  std::vector<Passed> packets = send(mac, kSlowPlan, 100, 500, dice);
  Reader calm(mac, INFINITY, {});
  read(calm, kSlowPlan, packets);
  stall(packets);
  Reader stalled(mac, INFINITY, {});
  read(stalled, kSlowPlan, packets);
  EXPECT_GT(stalled.bits(), 0.64 * calm.bits());
  EXPECT_NEAR(stalled.path().noise_us().value_or(0), 200, 50);
  EXPECT_NEAR(stalled.path().usual_delay().value_or(0), 7e8, 200);
}

// As on a busy server, whose spells fill their room in about half of their time.
TEST(Reader, N7406_ReadsSpellsThatAreEndedEarly) {
  constexpr Plan kPlan{.cell_shift = 7, .hold_cells = 22, .levels = 1, .marks = 106};
  Dice dice(1);
  const Mac mac = random_mac(dice);
  std::vector<Passed> packets = send(mac, kPlan, 2500, 4000, dice, 300);
  int64_t cut_at = 0;
  int64_t opens = 0;
  for (Passed& packet : packets) {
    if (packet.came >= opens) cut_at = packet.came + 1000 + static_cast<int64_t>(dice() % 1000);
    opens = packet.left;
    *packet.exit -= packet.left - std::clamp(cut_at, packet.came, packet.left);
  }
  Reader reader(mac, INFINITY, {});
  read(reader, kPlan, packets);
  EXPECT_GT(reader.bits(), 0.58 * reader.sent_bits());  // 0.55 if it expects whole spells.
}

TEST(Reader, FindsThePathsDelayOnceItHasChangedForGood) {
  for (const int64_t change : {-20'000, -2000, 2000, 20'000}) {
    Dice dice(1);
    const Mac mac = random_mac(dice);
    std::vector<Passed> packets = send(mac, kSlowPlan, 100, 200, dice);
    for (size_t i = 100; i < packets.size(); ++i) *packets[i].exit += change;
    Reader reader(mac, INFINITY, {});
    read(reader, kSlowPlan, packets);
    EXPECT_NEAR(reader.path().usual_delay().value_or(0), 7e8 + change, 200);
    EXPECT_NEAR(reader.path().noise_us().value_or(0), 200, 70);
  }
}

TEST(Reader, MeasuresThePath) {
  Dice dice(1);
  const Mac mac = random_mac(dice);
  Reader reader(mac, 1000, {});
  read(reader, kSlowPlan, send(mac, kSlowPlan, 50, 400, dice, 400));
  EXPECT_NEAR(reader.path().noise_us().value_or(0), 400, 70);
  EXPECT_NEAR(reader.path().usual_delay().value_or(0), 7e8, 300);
}

}  // namespace
}  // namespace cw::timing

#include <gtest/gtest.h>
#include <sodium.h>

#include "tests/timing/link.h"

namespace cw::timing {
namespace {

TEST(Gate, ItsHashIsSipHash) {
  Dice dice(1);
  for (int i = 0; i < 100; ++i) {
    const std::array<uint64_t, 3> words = {dice(), dice(), dice()};
    const auto* bytes = reinterpret_cast<const uint8_t*>(words.data());
    uint64_t expected = 0;
    crypto_shorthash(reinterpret_cast<uint8_t*>(&expected), bytes + 16, 8, bytes);
    ASSERT_EQ(sip_hash(words[0], words[1], words[2]), expected);
  }
}

TEST(Gate, KeepsOrderAndTheLongestHold) {
  Dice dice(1);
  for (const Plan& plan : {kSlowPlan, kFastPlan, kFloodPlan}) {
    for (const double rate : {20, 1000, 100'000}) {
      const std::vector<Passed> packets = send(random_mac(dice), plan, rate, 20'000, dice);
      EXPECT_TRUE(std::ranges::is_sorted(packets, {}, &Passed::left));
      for (const Passed& packet : packets) {
        ASSERT_GE(packet.left, packet.came);
        ASSERT_LE(packet.left, packet.came + plan.hold(plan.levels));
      }
    }
  }
}

TEST(Gate, AFloodBringsNoMoreSpells) {
  Dice dice(1);
  for (const int rate : {2000, 50'000}) {
    const std::vector<Passed> packets = send(random_mac(dice), kFastPlan, rate, 20 * rate, dice);
    int spells = 0;
    for (size_t i = 1; i < packets.size(); ++i)
      spells += packets[i].left > std::max(packets[i].came, packets[i - 1].left) ? 1 : 0;
    EXPECT_NEAR(spells, 20 * kFastPlan.marks, 120) << rate;
  }
}

TEST(Gate, HoldsNothingOutsideItsSchedule) {
  Schedule schedule = schedule_of({{1, 2}}, kSlowPlan);
  schedule.from = 1'000'000;
  schedule.until = 2'000'000;
  Gate gate;
  int held = 0;
  for (int64_t now = 0; now < 3'000'000; now += 10'000) {
    const bool is_held = gate.pass(schedule, now) > now;
    ASSERT_TRUE(!is_held || (now >= schedule.from && now < schedule.until)) << now;
    held += is_held ? 1 : 0;
  }
  EXPECT_NEAR(held, 80, 15);
  EXPECT_EQ(gate.pass({}, 3'000'000), 3'000'000);
}

TEST(Spells, KnowsWhenTheGateOpened) {
  Dice dice(1);
  const Mac mac = random_mac(dice);
  Spells spells(mac);
  int64_t last = 0;
  for (const Passed& packet : send(mac, kFloodPlan, 5000, 5000, dice)) {
    if (const int64_t start = kFloodPlan.cell_start(packet.came); start > last)
      spells.draw(kFloodPlan, start, last);
    last = packet.came;
    ASSERT_EQ(std::max(spells.opens(), packet.came), packet.left);
  }
}

}  // namespace
}  // namespace cw::timing

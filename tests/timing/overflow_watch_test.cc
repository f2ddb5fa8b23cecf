#include "timing/overflow_watch.h"

#include <gtest/gtest.h>

#include "tests/timing/link.h"

namespace cw::timing::overflow_watch_test {

class OverflowWatchTest : public testing::TestWithParam<Plan> {
 protected:
  using Loses = std::function<bool(const std::vector<Passed>& packets, size_t place)>;

  // Returns how many alarms there were. Each run has a new MAC, and lasts about 0.1 s.
  int watch(int runs, const Loses& loses, const Plan& plan = GetParam()) {
    int alarms = 0;
    for (int run = 0; run < runs; ++run) {
      const Mac mac = random_mac(dice);
      const std::vector<Passed> packets = send(mac, plan, 5000, 500, dice);
      Arrivals arrivals{plan};
      std::vector<OverflowWatch::Loss> lost;
      for (size_t place = 0; place < packets.size(); ++place) {
        const int64_t before = packets[place == 0 ? 0 : place - 1].came;
        const uint32_t step = (packets[place].came >> plan.cell_shift) - (before >> plan.cell_shift);
        if (place == 0 || step > 0) arrivals.cells.push_back({step, 0});
        ++arrivals.cells.back().packets;
        const bool is_blocked = blocked > 0 && by_chance(blocked);
        if (is_blocked || loses(packets, place)) lost.push_back({static_cast<uint32_t>(place), !is_blocked});
      }
      alarms += overflows.read(mac, arrivals, packets.front().came, Gate().last, lost) ? 1 : 0;
    }
    return alarms;
  }

  // A queue that takes three packets at once.
  static bool overflows_queue(const std::vector<Passed>& packets, size_t place) {
    return place >= 3 && packets[place].left == packets[place - 3].left;
  }

  bool by_chance(double odds) { return std::bernoulli_distribution(odds)(dice); }

  double blocked = 0;  // The share that a hop before loses.
  Dice dice{1};
  OverflowWatch overflows;
};
INSTANTIATE_TEST_SUITE_P(Plans, OverflowWatchTest, testing::Values(kFastPlan, kFloodPlan));

TEST_P(OverflowWatchTest, N2323_FindsSpellsThatOverflowAQueue) { EXPECT_GT(watch(10, overflows_queue), 0); }

TEST_P(OverflowWatchTest, FindsThemAmongOtherLosses) {
  const auto loses = [&](const auto& packets, size_t place) {
    return overflows_queue(packets, place) || by_chance(0.002);
  };
  EXPECT_GT(watch(20, loses), 0);
}

TEST_P(OverflowWatchTest, N2323_FindsThemBehindAHopThatBlocksHalf) {
  blocked = 0.5;
  EXPECT_GT(watch(40, overflows_queue), 0);
}

TEST_P(OverflowWatchTest, N2323_FindsThemAtAHopThatBlocksHalf) {
  const auto loses = [&](const auto& packets, size_t place) {
    return overflows_queue(packets, place) || by_chance(0.5);
  };
  EXPECT_GT(watch(200, loses), 0);
}

// The bound of journal/bugs/N2323.
TEST_P(OverflowWatchTest, N2323_FindsThemWithinItsBoundHoweverSeldomTheyOverflow) {
  constexpr Plan kPlan{.cell_shift = 7, .hold_cells = 7, .levels = 1, .marks = 60};
  for (const int share : {1, 3, 30}) {
    for (int trial = 0; trial < 10; ++trial) {
      overflows = {};
      int spells = 0;
      int lossy = 0;
      const auto loses = [&](const auto& packets, size_t place) {
        const bool ends_spell = place + 1 < packets.size() && packets[place].left > packets[place].came &&
                                packets[place + 1].left > packets[place].left;
        if (!ends_spell || ++spells % share != 0) return false;
        return ++lossy <= OverflowWatch::kBitsOfProof - OverflowWatch::kFirstBits;
      };
      EXPECT_EQ(watch(10 * share, loses, kPlan), 1) << share;
    }
  }
}

// As behind a policer whose bucket each spell just empties.
TEST_P(OverflowWatchTest, N2323_FindsSpellsThatLoseOnlyThePacketAfterThem) {
  const auto loses = [](const auto& packets, size_t place) {
    return place > 0 && packets[place].left == packets[place].came &&
           packets[place - 1].left > packets[place - 1].came;
  };
  EXPECT_GT(watch(10, loses), 0);
}

TEST_P(OverflowWatchTest, BlamesThemForNoLossThatIsBlindToTheMac) {
  const auto in_bursts = [](const auto& /*packets*/, size_t place) { return place % 100 < 20; };
  const auto after_pauses = [](const auto& packets, size_t place) {
    return place > 0 && packets[place].came > packets[place - 1].came + 600;
  };
  EXPECT_EQ(watch(500, in_bursts), 0);
  EXPECT_EQ(watch(500, after_pauses), 0);
  for (const double odds : {0.01, 0.5, 1.0})
    EXPECT_EQ(watch(500, [&](const auto& /*packets*/, size_t /*place*/) { return by_chance(odds); }), 0);
}

}  // namespace cw::timing::overflow_watch_test

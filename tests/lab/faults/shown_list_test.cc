#include "lab/faults/shown_list.h"

#include <gmock/gmock.h>

#include "lab/faults/timeline.h"

namespace cw::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// The verdict on a block that ended at second `sequence`, read half a second later.
Heard verdict(uint64_t sequence, Nanos delay = kSecond / 2) {
  const Nanos ended = static_cast<Nanos>(sequence) * kSecond;
  return {
      .read = ended + delay, .verdict = {.last_time = ended}, .sequence = sequence, .digest = 100 + sequence};
}

class ShownListTest : public testing::Test {
 protected:
  void show(ShownList::Pass& pass, std::initializer_list<uint64_t> sequences) {
    for (const uint64_t sequence : sequences) list.show(pass, verdict(sequence));
  }

  std::vector<Outage> outages;
  Tally tally;
  ShownList list{"web", outages, tally};
  ShownList::Pass first;
  ShownList::Pass second;
};

TEST_F(ShownListTest, PassesReadersThatAgree) {
  show(first, {0, 1});
  show(second, {0, 1, 2});
  first.complete_through = 2 * kSecond;
  show(first, {2});
  list.end_reached(first, list.size());
  EXPECT_THAT(tally.violations, IsEmpty());
}

TEST_F(ShownListTest, CatchesAGapAndARepeat) {
  show(first, {0, 1, 2});
  show(second, {0, 2, 2});
  EXPECT_THAT(tally.violations, ElementsAre(Pair("list_order", 2)));
}

TEST_F(ShownListTest, CatchesAChangedVerdict) {
  show(first, {0});
  Heard changed = verdict(0);
  ++changed.digest;
  list.show(second, changed);
  EXPECT_THAT(tally.violations, ElementsAre(Pair("verdict_changed", 1)));
}

TEST_F(ShownListTest, CatchesVerdictsThatWereShownAndThenLost) {
  show(first, {0, 1, 2});
  show(second, {0});
  list.end_reached(second, list.size());
  EXPECT_THAT(tally.violations, ElementsAre(Pair("verdict_lost", 2)));
}

TEST_F(ShownListTest, CatchesAVerdictMissingFromAListCalledComplete) {
  show(first, {0});
  first.complete_through = 1100 * kMillisecond;
  show(first, {1, 2});
  EXPECT_THAT(tally.violations, ElementsAre(Pair("stale_read", 1)));
}

TEST_F(ShownListTest, CatchesOnlyTheVerdictThatWasBothMadeAndShownWithoutAMajority) {
  outages.push_back({1200 * kMillisecond, 3200 * kMillisecond});
  show(first, {0, 1, 2, 3, 4});
  EXPECT_THAT(tally.violations, ElementsAre(Pair("shown_unsaved", 1)));
}

TEST(Timeline, MeasuresAnOutage) {
  Timeline timeline;
  timeline.add_chain("probe", 0, true);
  timeline.add_chain("other", 1, false);
  for (const Nanos sent : {0, 1, 4, 5, 6}) timeline.delivered("probe", sent * kSecond, sent * kSecond);
  timeline.hear("probe", verdict(0));
  timeline.hear("other", verdict(2, kSecond));
  timeline.hear("probe", {.what = Heard::What::kBehind, .read = 3 * kSecond});
  timeline.hear("probe", verdict(1, 4 * kSecond));
  timeline.hear("probe", verdict(5));
  EXPECT_FALSE(timeline.recovered_since(4 * kSecond));
  timeline.hear("probe", {.what = Heard::What::kCurrent, .read = 6 * kSecond});
  EXPECT_TRUE(timeline.recovered_since(4 * kSecond));

  const Impact impact = timeline.impact(kSecond, 4 * kSecond, 7 * kSecond, {"probe"});
  EXPECT_EQ(impact.recovery, 2 * kSecond);
  EXPECT_EQ(impact.traffic_gap, 3 * kSecond);
  EXPECT_EQ(impact.verdict_gap, 4 * kSecond);
  EXPECT_EQ(impact.behind, 3 * kSecond);
  EXPECT_EQ(impact.untold, 2 * kSecond);
  EXPECT_EQ(impact.others_delay, kSecond);
}

}  // namespace
}  // namespace cw::lab

#include "node/roles/disk_watch.h"

#include <gtest/gtest.h>

namespace cw::node {
namespace {

constexpr uint64_t kGiB = 1 << 30;

TEST(DiskWatch, ForecastsByTheTrendAndNotByACompaction) {
  DiskWatch watch;
  for (uint64_t minute = 0; minute <= 30 * uint64_t{60}; ++minute) {
    const uint64_t free = 154 * kGiB - minute * kGiB / 60 - (minute % 7 == 3 ? 20 * kGiB : 0);
    watch.note({1000 * kGiB, free, free}, 800 * kGiB, static_cast<Nanos>(minute) * 60 * kSecond);
  }
  EXPECT_FALSE(watch.room().is_short());
  EXPECT_NEAR(watch.room().hours_left(), 120, 1);
}

TEST(DiskWatch, VerdictsMayFillOnlyAMinorityOfTheirGroupAndOfGroupZero) {
  pb::SyncUpdate update;
  for (const std::string_view members : {"abc", "cde", "def"}) {
    pb::Group& group = *update.add_groups();
    group.set_id(update.groups_size() - 1);
    for (const char name : members) group.add_members()->set_node(std::string(1, name));
  }
  const auto with_room = [&](std::string_view full) {
    update.clear_short_of_room();
    for (const char name : full) update.add_short_of_room(std::string(1, name));
    control::Directory directory;
    directory.apply(update);
    return std::pair(has_room_for_verdicts(directory, 1), has_room_for_verdicts(directory, 2));
  };
  EXPECT_EQ(with_room("cf"), std::pair(true, true));
  EXPECT_EQ(with_room("ef"), std::pair(true, false));
  EXPECT_EQ(with_room("bcf"), std::pair(false, true));
}

}  // namespace
}  // namespace cw::node

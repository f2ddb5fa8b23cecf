#include "lab/check/matching.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "lab/check/deed_match.h"

namespace cw::lab {
namespace {

using Wishes = std::vector<std::vector<size_t>>;

size_t most_seated(std::span<const std::vector<size_t>> guests, std::vector<size_t>& seats) {
  if (guests.empty()) return 0;
  size_t most = most_seated(guests.subspan(1), seats);
  for (const size_t table : guests.front()) {
    if (seats[table] == 0) continue;
    --seats[table];
    most = std::max(most, 1 + most_seated(guests.subspan(1), seats));
    ++seats[table];
  }
  return most;
}

TEST(Matching, SeatsAsManyAsTryingEverySeatingDoes) {
  Random random(1);
  for (int round = 0; round < 2000; ++round) {
    Matching matching;
    std::vector<size_t> seats;
    while (seats.size() < 5) matching.add_table(seats.emplace_back(random.below(3)));
    Wishes guests;
    size_t seated = 0;
    while (guests.size() < 7) {
      std::vector<size_t>& wishes = guests.emplace_back();
      for (size_t table = 0; table < seats.size(); ++table) {
        if (random.chance(0.35)) wishes.push_back(table);
      }
      seated += matching.seat(wishes);
      ASSERT_EQ(seated, most_seated(guests, seats)) << round;
    }
    for (size_t guest = 0; guest < guests.size(); ++guest) {
      const size_t table = matching.table_of(guest);
      if (table == Matching::kNoTable) continue;
      ASSERT_EQ(std::ranges::count(guests[guest], table), 1);
      ASSERT_GT(seats[table]--, 0);
    }
  }
}

TEST(Matching, FindsASeatThatWasAddedAfterASearchFailed) {
  Matching matching;
  const Matching::Table first = matching.add_table(1);
  const Matching::Table second = matching.add_table(0);
  ASSERT_TRUE(matching.seat({first, second}));
  ASSERT_FALSE(matching.seat({first}));
  matching.set_seats(second, 1);
  EXPECT_TRUE(matching.seat(1, {matching.list({first})}));
  EXPECT_EQ(matching.table_of(0), second);
}

// All is in one block and one connection, on the first link.
class Sequels : public testing::Test {
 protected:
  static Readings readings_of(std::initializer_list<Kind> kinds) {
    Readings readings;
    for (const Kind kind : kinds) readings.add(kind, only(0));
    return readings;
  }

  void happen(Kind kind) {
    deeds_.push_back({.readings = readings_of({kind}),
                      .connection = 1,
                      .homes = {0},
                      .kind = kind,
                      .duty = Deed::Duty::kRequired});
  }

  void tell(std::initializer_list<Kind> kinds, bool sequel) {
    claims_.push_back({.connection = 1, .allowed = readings_of(kinds), .packets = 1, .sequel = sequel});
  }

  // How many deeds are untold, and how many claims unfounded.
  std::pair<int, int> faults() const {
    const DeedMatch match = match_deeds(deeds_, claims_, {Verdict{}}, {});
    return {std::ranges::count(match.told_by, DeedMatch::kUntold), match.unfounded.size()};
  }

  std::deque<Deed> deeds_;
  std::vector<Claim> claims_;
};

TEST_F(Sequels, OneMayTellOfAModificationsOtherHalfButASecondMayNot) {
  happen(Kind::kModify);
  tell({Kind::kDrop, Kind::kModify}, false);
  tell({Kind::kModify, Kind::kInject}, true);
  EXPECT_EQ(faults(), std::pair(0, 0));
  tell({Kind::kModify, Kind::kInject}, true);
  EXPECT_EQ(faults(), std::pair(0, 1));
}

TEST_F(Sequels, ADropHasNoOtherHalf) {
  happen(Kind::kDrop);
  tell({Kind::kDrop}, false);
  tell({Kind::kDrop}, true);
  EXPECT_EQ(faults(), std::pair(0, 1));
}

TEST_F(Sequels, OneTellsOfADeedOfItsOwn) {
  happen(Kind::kDrop);
  happen(Kind::kInject);
  tell({Kind::kDrop}, false);
  EXPECT_EQ(faults(), std::pair(1, 0));
  tell({Kind::kModify, Kind::kInject}, true);
  EXPECT_EQ(faults(), std::pair(0, 0));
}

TEST_F(Sequels, OneMustBeTrue) {
  happen(Kind::kModify);
  tell({Kind::kModify}, false);
  tell({Kind::kReroute}, true);
  EXPECT_EQ(faults(), std::pair(0, 1));
}

}  // namespace
}  // namespace cw::lab

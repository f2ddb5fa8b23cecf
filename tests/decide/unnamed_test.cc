#include "decide/unnamed.h"

#include <gtest/gtest.h>

namespace cw::decide::unnamed_test {
namespace {

constexpr uint64_t kForward = 0;
constexpr uint64_t kBack = 1;

// Ten packets of the way forward are owed.
class UnnamedEntries : public testing::Test {
 protected:
  UnnamedEntries() {
    unnamed_.add(std::array{Unnamed::Debt{.way = kForward, .hi = kSecond, .packets = 10}}, 0);
  }

  void take_entry(uint64_t key, uint64_t way) {
    unnamed_.pay_by_twin(key, {.way = way, .lo = 2 * kSecond, .hi = 2 * kSecond}, true);
  }

  std::map<uint64_t, uint32_t> missing_by_way() {
    std::map<uint64_t, uint32_t> missing;
    for (const Unnamed::Debt& debt : unnamed_.take_before(kForever)) missing[debt.way] += debt.packets;
    return missing;
  }

  Unnamed unnamed_;
};

TEST_F(UnnamedEntries, AFiltersMistakeHidesNoDrop) {
  take_entry(1, kForward);
  EXPECT_EQ(missing_by_way(), (std::map<uint64_t, uint32_t>{{kForward, 10}}));
}

TEST_F(UnnamedEntries, N8300_NorDoesItMoveOneToAnotherWay) {
  take_entry(1, kBack);
  EXPECT_EQ(missing_by_way(), (std::map<uint64_t, uint32_t>{{kForward, 10}}));
}

TEST_F(UnnamedEntries, AStreamHasOneDropLetOff) {
  for (int copy = 0; copy < 5; ++copy) take_entry(1, kForward);
  EXPECT_EQ(missing_by_way(), (std::map<uint64_t, uint32_t>{{kForward, 9}}));
}

}  // namespace
}  // namespace cw::decide::unnamed_test

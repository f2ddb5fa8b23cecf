#include "base/sessions.h"

#include <gmock/gmock.h>

namespace cw {
namespace {

class SessionTable : public testing::Test {
 protected:
  std::vector<int> ended_;
  Sessions<int> sessions_{2, 10 * kSecond, [this](int state) { ended_.push_back(state); }};
};

TEST_F(SessionTable, TakesRequestsOnlyInTurn) {
  EXPECT_EQ(sessions_.take_turn(7, 1, 2, 0), nullptr);
  EXPECT_EQ(sessions_.size(), 0);
  *sessions_.take_turn(7, 0, 5, 0) = 42;
  EXPECT_EQ(sessions_.take_turn(7, 0, 5, 0), nullptr);
  EXPECT_EQ(*sessions_.take_turn(7, 5, 6, 0), 42);
}

TEST_F(SessionTable, EndsTheLeastLatelyUsedWhenFull) {
  sessions_.use(1, 0) = 1;
  sessions_.use(2, 1) = 2;
  sessions_.use(1, 2);
  sessions_.use(3, 3) = 3;
  EXPECT_THAT(ended_, testing::ElementsAre(2));
}

TEST_F(SessionTable, EndsThoseUnusedForTheirLife) {
  sessions_.use(1, 0) = 1;
  sessions_.use(2, 5 * kSecond) = 2;
  sessions_.forget_unused(11 * kSecond);
  EXPECT_THAT(ended_, testing::ElementsAre(1));
  EXPECT_EQ(sessions_.find(1), nullptr);
}

}  // namespace
}  // namespace cw

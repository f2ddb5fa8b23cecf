#include "kernel/queue_waits.h"

#include <gtest/gtest.h>

namespace cw::kernel::queue_waits_test {
namespace {

class QueueWaitsTest : public testing::Test {
 protected:
  static constexpr Nanos at(int ms) { return 1000 * kSecond + ms * kMillisecond; }

  void hold(int ms) {
    if (queue.in == queue.cleared) queue.taken_at = at(ms);
    ++queue.in;
  }

  QueueWaits::News look(int ms) { return waits.look({&queue, 1}, at(ms)); }

  Queue queue{.taken_until = ~__u64{0}, .slot = 7, .in = UINT32_MAX, .cleared = UINT32_MAX};
  QueueWaits waits;
};

TEST_F(QueueWaitsTest, AShortHoldKeepsTheLogBackOnlyToItsStartAndIsNoStall) {
  EXPECT_EQ(look(0).through, kForever);
  hold(498);
  EXPECT_EQ(look(500).through, at(498) - kMicrosecond);
  queue.cleared = queue.in;
  const QueueWaits::News news = look(1000);
  EXPECT_EQ(news.through, kForever);
  EXPECT_TRUE(news.stalls.empty());
}

TEST_F(QueueWaitsTest, N7501_AStallIsToldBeforeTheLogPassesIt) {
  hold(0);
  for (int ms = 1; ms < 600; ms += 50) {
    hold(ms);
    EXPECT_LT(look(ms).through, at(0));
  }
  queue.cleared = queue.in;
  const QueueWaits::News news = look(600);
  EXPECT_EQ(news.through, kForever);
  ASSERT_EQ(news.stalls.size(), 1);
  EXPECT_LT(news.stalls[0].from, at(0));
  EXPECT_EQ(news.stalls[0].slot, 7);
}

TEST_F(QueueWaitsTest, AQueueThatIsNeverEmptyKeepsItBackByOneLook) {
  hold(0);
  for (int ms = 200; ms < 4000; ms += 200) {
    hold(ms);
    queue.cleared = queue.in - 1;
    const QueueWaits::News news = look(ms);
    EXPECT_EQ(news.through, at(ms - 200) - kMicrosecond);
    EXPECT_TRUE(news.stalls.empty());
  }
}

TEST_F(QueueWaitsTest, OneThatHasLostItsFramesIsGivenUpOnce) {
  hold(0);
  look(1);
  EXPECT_LT(look(1400).through, at(0));
  for (const int ms : {1600, 1700, 9000}) {
    const QueueWaits::News news = look(ms);
    EXPECT_EQ(news.through, kForever);
    EXPECT_EQ(news.stalls.size(), ms == 1600 ? 1 : 0);
  }
}

}  // namespace
}  // namespace cw::kernel::queue_waits_test

#include "verify/recover/queue_losses.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace cw::recover {
namespace {

// The tagger's queue has dropped two frames, between 1.0 and 1.1 s.
class QueueLossesTest : public testing::Test {
 protected:
  static pb::Chain chain() {
    pb::Chain chain;
    chain.mutable_tagger()->add_queues("eth0");
    return chain;
  }

  QueueLossesTest() { losses.add({}, lapse, 0, 0); }

  bool take(uint32_t connection, int milliseconds, uint8_t point = 0, Nanos start = 0) {
    return losses.take({{point}, connection, milliseconds * kMillisecond, milliseconds * kMillisecond},
                       start);
  }

  tap::Lapse lapse{
      .kind = tap::Lapse::Kind::kCongested, .from = kSecond, .to = 1100 * kMillisecond, .packets = 2};
  QueueLosses losses{chain()};
};

TEST_F(QueueLossesTest, N1760_ExplainsNoMorePacketsThanWereCounted) {
  losses.add({}, lapse, 0, 0);  // As another leg hears of it.
  EXPECT_TRUE(take(1, 1010));
  EXPECT_TRUE(take(1, 1020));
  EXPECT_FALSE(take(1, 1030));
  EXPECT_FALSE(take(2, 1020));
  EXPECT_FALSE(take(1, 1020)) << "a further packet of a merged frame";
}

TEST_F(QueueLossesTest, Open_N1760_ExplainsEveryPacketOfAMergedFrameThatWasDroppedWhole) {
  int explained = 0;
  for (int packet = 0; packet < 10; ++packet) explained += take(1, 1010) ? 1 : 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(explained, 10), "explained");
}

TEST_F(QueueLossesTest, ExplainsNothingAtAnotherTimeOrPlace) {
  EXPECT_FALSE(take(1, 790));
  EXPECT_FALSE(take(1, 1110));
  EXPECT_FALSE(take(1, 1010, 1));
  EXPECT_TRUE(take(1, 900)) << "it waited in the queue";
}

TEST_F(QueueLossesTest, H212_ANewOwnerUsesWhatTheLastHasLeft) {
  const decide::Seen entry{{}, 0, lapse.from, lapse.to};
  ASSERT_TRUE(losses.take(entry, kLongAgo));
  QueueLosses next(chain());
  next.add({}, lapse, 0, 0);
  next.resume({}, losses.used({}, lapse.to), lapse.to);
  for (uint64_t used = 1; used < lapse.packets; ++used) EXPECT_TRUE(next.take(entry, kLongAgo));
  EXPECT_FALSE(next.take(entry, kLongAgo));
}

TEST_F(QueueLossesTest, ANewOwnerLeavesWhatTheLastMayHaveUsed) {
  EXPECT_FALSE(take(1, 1010, 0, 1050 * kMillisecond));
}

}  // namespace
}  // namespace cw::recover

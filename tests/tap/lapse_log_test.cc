#include "tap/lapse_log.h"

#include <gmock/gmock.h>

namespace cw::tap {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;

TEST(LapseLog, JoinsOnlyLapsesThatTouchAndAreUnread) {
  LapseLog log;
  LapseLog::Position position;
  log.add({.from = 0, .to = 1000, .packets = 1});
  log.add({.from = 1000, .to = 2000, .packets = 2});
  EXPECT_THAT(log.read(position), ElementsAre(Lapse{.from = 0, .to = 2000, .packets = 3}));
  log.add({.from = 2000, .to = 3000, .packets = 4});
  log.add({.side = Side::kOut, .from = 3000, .to = 4000});
  log.add({.from = kSecond, .to = kSecond});
  EXPECT_EQ(log.read(position).size(), 3);
  EXPECT_TRUE(log.read(position).empty());
}

TEST(LapseLog, N1601_ALapseEndsAfterThoseOfItsCauseThatHaveBeenRead) {
  LapseLog log;
  LapseLog::Position position;
  log.add({.from = 4000, .to = 5000, .packets = 1});
  log.read(position);
  log.add({.from = 3000, .to = 3000, .packets = 2});
  EXPECT_THAT(log.read(position), ElementsAre(Lapse{.from = 3000, .to = 6000, .packets = 2}));
}

TEST(LapseLog, ALongLapseDoesNotTakeInALargeOne) {
  LapseLog log;
  LapseLog::Position position;
  log.add({.from = 0, .to = kSecond, .packets = 1});
  log.add({.from = 0, .to = 1000, .packets = 1000});
  EXPECT_EQ(log.read(position).size(), 2);
}

TEST(LapseLog, AChainsLapsesGoOnceToEachOfItsReadersAndToNoOther) {
  LapseLog log;
  LapseLog::Position position;
  position.follow(1);
  for (const ChainId chain : {1, 2}) log.add({.packets = 1, .chain = chain});
  EXPECT_THAT(log.read(position), ElementsAre(Lapse{.packets = 1, .chain = 1}));
  position.follow(2);
  position.unfollow(1);
  log.add({.packets = 5, .chain = 1});
  EXPECT_THAT(log.read(position), ElementsAre(Field(&Lapse::chain, 2)));
  position.follow(1);
  EXPECT_THAT(log.read(position), ElementsAre(Field(&Lapse::packets, 5)));
}

TEST(LapseLog, ASocketsOverflowIsNothingThatAChainInTheKernelMissed) {
  LapseLog log;
  log.set_in_kernel(2, true);
  log.add({.from = 0, .to = kSecond, .packets = 128});
  EXPECT_EQ(log.last_missed(1, Side::kIn), kSecond);
  EXPECT_EQ(log.last_missed(2, Side::kIn), kLongAgo);
}

TEST(LapseLog, PastItsBoundItForgetsNoLossAndWidensOnlyOldLapsesOfTheSameChain) {
  LapseLog log;
  const size_t count = 3 * LapseLog::kMaxLapses;
  for (const Nanos time : {Nanos{0}, 10 * kSecond})
    log.add({.from = time, .to = time, .packets = 1, .chain = 2});
  for (size_t i = 0; i < count; ++i)
    log.add({.from = Nanos(i) * kSecond, .to = Nanos(i) * kSecond, .packets = 1, .chain = 1});
  LapseLog::Position position;
  position.follow(1);
  const std::vector<Lapse> lapses = log.read(position);
  EXPECT_LE(lapses.size(), LapseLog::kMaxLapses);
  uint64_t packets = 0;
  for (const Lapse& lapse : lapses) {
    packets += lapse.packets;
    EXPECT_LE(lapse.to - lapse.from, packets + LapseLog::kMaxLapses / 2 > count ? 0 : 30 * kSecond);
  }
  EXPECT_EQ(packets, count);
  position.follow(2);
  EXPECT_EQ(log.read(position).size(), 2);
}

}  // namespace
}  // namespace cw::tap

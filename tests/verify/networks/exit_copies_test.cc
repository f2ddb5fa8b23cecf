// Which arrivals at the exit's instances count as copies of one packet.
#include "verify/recover/exit_copies.h"

#include <gtest/gtest.h>

namespace cw::recover::exit_copies_test {
namespace {

constexpr Digest kPacket = 7;

pb::Chain two_exits(bool is_switched = true, bool is_routed = false) {
  pb::Chain chain;
  chain.add_more_exits()->set_instance(1);
  chain.set_exit_switched(is_switched);
  chain.set_exit_routed(is_routed);
  return chain;
}

int take_all(ExitCopies& copies, Digest digest, Nanos now) {
  int count = 0;
  while (count < 1000 && copies.take(digest, now)) ++count;
  return count;
}

// The first has a TTL of 64, and comes to instance 0.
int copies_with(const pb::Chain& chain, uint8_t instance, ExitCopies::Name second,
                Nanos later = kMillisecond) {
  ExitCopies copies(chain);
  copies.add(0, {kPacket, 64}, {kSecond, kSecond});
  copies.add(instance, second, {kSecond + later, kSecond + later});
  return take_all(copies, second.digest, kSecond + later);
}

TEST(ExitCopies, OnlyAPacketThatAnotherExitHasJustLoggedIsACopy) {
  EXPECT_EQ(copies_with(two_exits(), 1, {kPacket, 64}), 1);
  EXPECT_EQ(copies_with(two_exits(false), 1, {kPacket, 64}), 0);
  EXPECT_EQ(copies_with(two_exits(), 0, {kPacket, 64}), 0);
  EXPECT_EQ(copies_with(two_exits(), 1, {kPacket + 1, 64}), 0);
  EXPECT_EQ(copies_with(two_exits(), 1, {kPacket, 64}, 500 * kMillisecond), 0);
}

TEST(ExitCopies, V413_ACopyDiffersOnlyInWhatItsLinkMayChange) {
  const pb::Chain routed = two_exits(true, true);
  EXPECT_EQ(copies_with(routed, 1, {kPacket, 63}), 1);
  EXPECT_EQ(copies_with(two_exits(), 1, {kPacket, 63}), 0);
  EXPECT_EQ(copies_with(routed, 1, {kPacket, 1, Health::kDead}), 0);
  EXPECT_EQ(copies_with(routed, 1, {kPacket, 64, Health::kSpoilt}), 0);
  EXPECT_EQ(copies_with(routed, 1, {kPacket, 0x2000 | 64}), 0);
}

TEST(ExitCopies, EachOtherInstanceGetsOneCopy) {
  ExitCopies copies(two_exits());
  for (const uint8_t instance : {0, 1, 1, 1, 2}) copies.add(instance, {kPacket}, {kSecond, kSecond});
  EXPECT_EQ(take_all(copies, kPacket, kSecond), 2);
}

TEST(ExitCopies, V401_AStreamsOldPacketsEarnNoCopies) {
  ExitCopies copies(two_exits());
  Nanos now = 0;
  for (; now < 60 * kSecond; now += 100 * kMillisecond) {
    copies.add(0, {kPacket}, {now, now});
    EXPECT_FALSE(copies.take(kPacket, now));
  }
  for (int replay = 0; replay < 500; ++replay) copies.add(1, {kPacket}, {now, now});
  EXPECT_LE(take_all(copies, kPacket, now), 12);
}

TEST(ExitCopies, V401_AStreamKeepsItsCopiesUntilItEnds) {
  ExitCopies copies(two_exits());
  for (const uint8_t instance : {0, 1, 0, 1}) copies.add(instance, {kPacket}, {0, 0});
  EXPECT_TRUE(copies.take(kPacket, 0));
  Nanos now = 0;
  for (; now < 60 * kSecond; now += 100 * kMillisecond) {
    copies.add(0, {kPacket}, {now, now});
    copies.advance(now);
  }
  EXPECT_TRUE(copies.has(kPacket, now));
  copies.advance(now + kSecond);
  EXPECT_FALSE(copies.has(kPacket, now + 2 * kSecond));
  EXPECT_EQ(copies.bytes(), 0);
}

TEST(ExitCopies, V113_OneLogMayBeFarAheadOfAnother) {
  constexpr Digest kPackets = 300'000;
  constexpr Nanos kGap = 10 * kMicrosecond;
  ExitCopies copies(two_exits());
  for (Digest each = 0; each < kPackets; ++each)
    copies.add(0, {each}, {Nanos(each) * kGap, Nanos(each) * kGap});
  for (Digest each = 0; each < kPackets; each += 1000) {
    const Nanos now = Nanos(each) * kGap + kMillisecond;
    copies.add(1, {each}, {now, now});
    EXPECT_EQ(take_all(copies, each, now), 1) << each;
  }
}

TEST(ExitCopies, V102_WithNoRoomItStillKnowsACopyFromAForgery) {
  constexpr size_t kRoom = 256 << 10;
  constexpr Digest kPackets = 100'000;
  ExitCopies copies(two_exits(), kRoom);
  Digest labelled = 0;
  Digest mistaken = 0;
  for (Digest each = 0; each < kPackets; ++each) {
    const Nanos now = Nanos(each) * 40 * kMicrosecond;
    for (const uint8_t instance : {0, 1}) copies.add(instance, {each}, {now, now});
    labelled += copies.take(each, now) ? 1 : 0;
    if (each % 100 > 0) continue;
    copies.add(0, {kPackets + each}, {now, now});
    mistaken += copies.take(kPackets + each, now) ? 1 : 0;
  }
  EXPECT_EQ(labelled, kPackets);
  EXPECT_LE(mistaken, 10);
  EXPECT_LE(copies.bytes(), 3 * kRoom);
}

}  // namespace
}  // namespace cw::recover::exit_copies_test

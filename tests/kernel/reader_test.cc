#include "kernel/reader.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>

#include <random>

#include "os/clock.h"
#include "tests/kernel/played_ring.h"
#include "tests/kernel/recording_sink.h"

namespace cw::kernel {
namespace {

using tap::Lapse;
using tap::Side;
using testing::ElementsAre;

constexpr uint32_t kVni = 5;
constexpr size_t kIpAt = packet::kEthernetSize;
constexpr size_t kTransportAt = kIpAt + packet::kIpv4Size;
constexpr const char* kTunnelPoint =
    "a:tx:4789 from 192.0.2.7 from 192.0.2.8 to 192.0.2.9 mac 02:00:00:00:00:09";

Packet addressed(Packet frame) {
  std::ranges::copy(std::array<uint8_t, 12>{2, 0, 0, 0, 0, 9, 2, 0, 0, 0, 0, 8}, frame.begin());
  return frame;
}

Packet tunnelled_from(const char* from, const char* to, uint8_t inner_class = 0) {
  Packet inner = numbered_frame(1);
  inner[kIpAt + 1] = inner_class;
  return addressed(lab::build_frame({.connection = lab::make_connection(packet::kUdp, from, 9, to, 4789),
                                     .payload = in_vxlan(inner, kVni),
                                     .ttl = 64}));
}

// With right checksums.
Packet changed(Packet frame, size_t at, uint8_t value) {
  frame[at] = value;
  lab::fix_checksums(frame);
  return frame;
}

// The test plays the kernel's part, in ordinary memory.
class ReaderTest : public testing::Test {
 protected:
  uint32_t open(ChainId chain, Side side) {
    const uint32_t slot = *reader.open_slot();
    reader.describe_slot(slot, {.kind = Lapse::Kind::kUnlogged, .side = side, .packets = 1, .chain = chain});
    return slot;
  }

  void put(uint32_t slot, const Packet& bytes, Record record = {}, const TrainHead& head = {}) {
    record.time = record.time != 0 ? record.time : io::monotonic_now();
    record.lost = counts[slot].lost;
    record.slot = slot;
    record.size = bytes.size();
    packet::write_vxlan(record.vxlan, kVni);
    const size_t tail_at = sizeof record + (bytes.size() + 7) / 8 * 8;
    Packet contents(tail_at + (record.form == Record::kDatagrams ? sizeof head : 0));
    packet::store(contents.data(), record);
    std::ranges::copy(bytes, contents.begin() + sizeof record);
    if (record.form == Record::kDatagrams) packet::store(&contents[tail_at], head);
    played.add_extent({contents});
  }

  void lose(uint32_t slot, uint64_t packets) {
    counts[slot].lost += packets;
    shared.lost += packets;
  }

  // The story of one frame at a point that names its ends: alone, and then in a train.
  std::string story_at(std::string_view point, const Packet& frame, Record record = {}) {
    reader.describe_point(in, 0, *parse_point(point));
    sink = {};
    record.form = Record::kTunnel;
    put(in, frame, record);
    const packet::Parsed outer = packet::parse(frame);
    const Packet datagram(outer.body.begin() + outer.payload, outer.body.end());
    TrainHead head{.frame_size = static_cast<uint32_t>(frame.size()), .end = head.frame_size};
    std::copy_n(frame.begin(), sizeof head.bytes, head.bytes);
    record.form = Record::kDatagrams;
    record.segment_size = datagram.size();
    record.flags |= Record::kChecked;
    put(in, datagram, record, head);
    reader.drain(sink);
    return sink.story;
  }

  Shared shared;
  std::vector<SlotCounts> counts{kMaxSlots};
  PlayedRing played{shared.ring};
  Reader reader{played.ring, shared, counts.data()};
  RecordingSink sink;
  uint32_t in = open(1, Side::kIn);
  uint32_t out = open(1, Side::kOut);
};

TEST_F(ReaderTest, KeepsTheOrderOfBothSidesAroundTheRingsEnd) {
  std::vector<Packet> sent;
  for (uint16_t number = 0; played.ring.released() < 3 * played.ring.capacity(); ++number) {
    const Packet frame = numbered_frame(number, number % 1400);
    put(in, frame);
    put(out, frame);
    sent.push_back(in_vxlan(frame, kVni));
    ASSERT_TRUE(reader.drain(sink));
    ASSERT_TRUE(sink.story.ends_with("io"));
    ASSERT_EQ(played.ring.used(), 0);
  }
  EXPECT_THAT(sink.got, ElementsAre(sent, sent));
}

TEST_F(ReaderTest, IsNotCompleteUpToARecordThatIsStillInTheRing) {
  const Nanos first = io::monotonic_now();
  for (size_t i = 0; i < 2 * Reader::kBatch + 1; ++i) put(in, numbered_frame(i));
  const Nanos last = io::monotonic_now();
  for (int batch = 0; batch < 2; ++batch) {
    EXPECT_FALSE(reader.drain(sink));
    EXPECT_LE(reader.through(), first);
  }
  while (!reader.drain(sink)) {
  }
  EXPECT_EQ(sink.times.size(), 2 * Reader::kBatch + 1);
  EXPECT_GE(reader.through(), last - kMicrosecond);
}

TEST_F(ReaderTest, WaitsForARecordThatIsBeingWritten) {
  const Nanos start = io::monotonic_now();
  ++played.lanes[1].steps;
  put(in, numbered_frame(1));
  put(out, numbered_frame(2));
  EXPECT_FALSE(reader.drain(sink));
  EXPECT_EQ(sink.story, "");
  EXPECT_LE(reader.through(), start);
  ++played.lanes[1].steps;
  reader.drain(sink);
  EXPECT_EQ(sink.story, "io");
}

TEST_F(ReaderTest, PassesOverADiscardedRecord) {
  put(in, numbered_frame(1), {.point = Record::kVoid});
  put(out, numbered_frame(2));
  EXPECT_TRUE(reader.drain(sink));
  EXPECT_EQ(sink.story, "o");
}

TEST_F(ReaderTest, TimesNeverFall) {
  const __u64 start = io::monotonic_now() + 3600 * kSecond;
  put(in, numbered_frame(1), {.time = start + 2});
  put(in, numbered_frame(2), {.time = start});
  reader.drain(sink);
  put(in, numbered_frame(3), {.time = start + 1});
  reader.drain(sink);
  EXPECT_THAT(sink.times, ElementsAre(start, start + 2, start + 2));
}

TEST_F(ReaderTest, N1520_ARecordThatTookItsPlaceLateIsDatedAfterWhatIsComplete) {
  const auto stamp = static_cast<__u64>(io::monotonic_now() - kSecond);
  reader.drain(sink);
  const Nanos complete = reader.through();
  const Nanos placed = io::monotonic_now();
  put(in, numbered_frame(1), {.time = stamp});
  reader.drain(sink);
  EXPECT_THAT(sink.times, ElementsAre(testing::AllOf(testing::Gt(complete), testing::Le(placed))));
}

TEST_F(ReaderTest, N1520_ALossLastsUntilItsCountWasRead) {
  const auto stamp = static_cast<__u64>(io::monotonic_now());
  lose(in, 3);
  put(in, numbered_frame(1), {.time = stamp, .lost_by = stamp + kSecond});
  reader.drain(sink);
  EXPECT_THAT(sink.lapses, ElementsAre(testing::Field(&Lapse::to, stamp + kSecond)));
  EXPECT_EQ(counts[in].told, 3);
}

TEST_F(ReaderTest, TellsALossOnceBetweenThePacketsAroundIt) {
  put(in, numbered_frame(1));
  lose(in, 3);
  put(out, numbered_frame(1));
  put(in, numbered_frame(5));
  reader.drain(sink);
  reader.drain(sink);
  EXPECT_EQ(sink.story, "ioLi");
  EXPECT_THAT(sink.lapses,
              ElementsAre(Lapse{Lapse::Kind::kUnlogged, Side::kIn, sink.times[0], sink.times[2], 3, 1}));
}

TEST_F(ReaderTest, TellsALossThatNoPacketFollowsBeforeItsTimeIsComplete) {
  const uint32_t other = open(2, Side::kOut);
  const Nanos before = io::monotonic_now();
  reader.drain(sink);
  lose(other, 7);
  const Nanos after = io::monotonic_now();
  reader.drain(sink);
  ASSERT_EQ(sink.lapses.size(), 1);
  EXPECT_EQ(sink.unlogged(2), 7);
  EXPECT_EQ(sink.lapses[0].side, Side::kOut);
  EXPECT_THAT(sink.lapses[0].from, testing::AllOf(testing::Ge(before), testing::Le(after)));
  EXPECT_GE(sink.lapses[0].to, after);
}

TEST_F(ReaderTest, ASlotsNextChainGetsNoneOfItsLosses) {
  for (ChainId chain = 2; chain < 200; ++chain) {
    const uint32_t slot = open(chain, Side::kIn);
    reader.drain(sink);
    reader.close_slot(slot);
    lose(slot, 1);
    put(slot, numbered_frame(1));
    ASSERT_LT(slot, 100);
  }
  EXPECT_EQ(sink.story, "");
}

TEST_F(ReaderTest, AMergedFrameThatCannotBeCutIsLoggedWholeAndExcusesNothing) {
  Packet frame = numbered_frame(1, 3000);
  frame[packet::kEthernetSize + 9] = packet::kSctp;
  put(in, frame, {.segment_size = 1000, .packets = 3});
  reader.drain(sink);
  EXPECT_EQ(sink.story, "i");
  EXPECT_THAT(sink.got[0], ElementsAre(in_vxlan(frame, kVni)));
}

TEST_F(ReaderTest, ADatagramThatIsNotAddressedAsThePointSaysIsAstray) {
  const Packet right = tunnelled_from("192.0.2.8", "192.0.2.9");
  const std::tuple<const char*, Packet, const char*> table[] = {
      {"as sent", right, "ii"},
      {"the other sender", changed(right, kIpAt + 15, 7), "ii"},
      {"the last hop", changed(right, kIpAt + 8, 1), "ii"},
      {"another class", changed(right, kIpAt + 1, 0xb8), "ii"},
      {"congested", changed(tunnelled_from("192.0.2.8", "192.0.2.9", 2), kIpAt + 1, 3), "ii"},
      {"congested, and not able to show it", changed(right, kIpAt + 1, 3), "II"},
      {"to another Ethernet address", changed(right, 5, 1), "II"},
      {"from a group", changed(right, 6, 3), "II"},
      {"from another host", changed(right, kIpAt + 15, 9), "II"},
      {"to another host", changed(right, kIpAt + 19, 1), "II"},
      {"no TTL", changed(right, kIpAt + 8, 0), "II"},
      {"the reserved flag", changed(right, kIpAt + 6, 0x80), "II"},
      {"from port 0", changed(right, kTransportAt + 1, 0), "II"},
      {"a short UDP length", changed(right, kTransportAt + 5, 30), "II"},
  };
  for (const auto& [name, frame, story] : table) EXPECT_EQ(story_at(kTunnelPoint, frame), story) << name;
}

TEST_F(ReaderTest, H215_APacketIsLoggedWithTheMarkThatItsTunnelPassesOn) {
  constexpr Envelope kPassedOn[4][4] = {{0, 0, 0, 0}, {1, 1, 1, 3}, {2, 1, 2, 3}, {3, 3, 3, 3}};
  for (uint8_t inner = 0; inner < 4; ++inner) {
    for (uint8_t outer = 0; outer < 4; ++outer) {
      story_at(kTunnelPoint, changed(tunnelled_from("192.0.2.8", "192.0.2.9", inner), kIpAt + 1, outer));
      EXPECT_EQ(decapsulated(Envelope{inner} << 8, sink.outer_ecn), kPassedOn[inner][outer] << 8);
    }
  }
}

TEST_F(ReaderTest, APointTakesOnlyItsOwnVlan) {
  const Packet frame = tunnelled_from("192.0.2.8", "192.0.2.9");
  const Record tagged{.vlan_type = htons(packet::kEtherVlan), .vlan_tag = 0x2007};
  const std::string on_vlan = kTunnelPoint + std::string(" vlan 7");
  EXPECT_EQ(story_at(kTunnelPoint, frame, tagged), "II");
  EXPECT_EQ(story_at(on_vlan, frame, tagged), "ii");
  EXPECT_EQ(story_at(on_vlan, frame), "II");
  EXPECT_EQ(story_at(on_vlan, frame, {.vlan_type = htons(0x88a8), .vlan_tag = 7}), "II");
}

TEST_F(ReaderTest, OverIpv6AChecksumIsNeededUnlessThePointSaysOtherwise) {
  const std::string point = "a:tx:4789 from 2001:db8::8 to 2001:db8::9 mac 02:00:00:00:00:09";
  Packet frame = tunnelled_from("2001:db8::8", "2001:db8::9");
  EXPECT_EQ(story_at(point, frame), "ii");
  packet::store<uint16_t>(&frame[kIpAt + packet::kIpv6Size + 6], 0);
  EXPECT_EQ(story_at(point, frame), "II");
  EXPECT_EQ(story_at(point + " checksum optional", frame), "ii");
}

// As when a link has answered ARP in the router's name.
TEST_F(ReaderTest, AFrameThatARouterWillNotTakeIsAstray) {
  reader.describe_point(in, 0, *parse_point("a:tx mac 02:00:00:00:00:09"));
  const Packet right = addressed(numbered_frame(1));
  const Packet to_group = changed(right, 0, 1);
  for (const Packet& frame : {right, changed(right, 5, 1), to_group, changed(to_group, kIpAt + 16, 224)})
    put(in, frame);
  reader.drain(sink);
  EXPECT_EQ(sink.story, "iIIi");
}

TEST_F(ReaderTest, AccountsForEveryRecordWhateverItsBytes) {
  const Packet merged = unfragmentable(stream_frame(0, 300, 0));
  const Packet tunnelled = lab::wrap(merged, lab::Wrapping::kVxlan, kVni);
  const std::array frames{merged, tunnelled, lab::wrap(tunnelled, lab::Wrapping::kVxlan, kVni)};
  std::mt19937 random(1);
  reader.describe_point(in, 0, *parse_point(kTunnelPoint));
  for (int i = 0; i < 30'000; ++i) {
    Packet frame = frames[random() % frames.size()];
    for (int spoilt = random() % 4; spoilt > 0; --spoilt) frame[random() % 150] = random();
    if (random() % 4 == 0) frame.resize(1 + random() % frame.size());
    const auto form = static_cast<Record::Form>(random() % 3);
    const bool single = form != Record::kDatagrams && random() % 2 == 0;
    TrainHead head{};
    std::copy_n(frame.begin(), std::min(frame.size(), sizeof head.bytes), head.bytes);
    put(in, frame,
        {.segment_size = static_cast<uint16_t>(single ? 0 : 1 + random() % 400),
         .packets = 1,
         .vlan_type = static_cast<uint16_t>(random() % 2 * 0x81),
         .flags = static_cast<uint8_t>(random() % 64),
         .form = form},
        head);
    const uint64_t damaged = reader.stats().damaged;
    sink = {};
    ASSERT_TRUE(reader.drain(sink));
    ASSERT_EQ(!sink.times.empty() + reader.stats().damaged - damaged, 1) << i;
    ASSERT_TRUE(single || !sink.times.empty()) << i;
    ASSERT_THAT(sink.lapses, ElementsAre()) << i;
  }
}

TEST_F(ReaderTest, ADatagramThatItsReceiverWillDiscardIsNotLoggedAndExcusesNothing) {
  const Packet sound = lab::wrap(numbered_frame(1), lab::Wrapping::kVxlan, kVni);
  for (const size_t spoilt : {packet::kEthernetSize + 10, packet::kEthernetSize + packet::kIpv4Size + 5,
                              packet::kEthernetSize + packet::kIpv4Size + 7}) {
    Packet frame = sound;
    frame[spoilt] += 1;
    put(in, frame, {.form = Record::kTunnel});
  }
  put(in, sound, {.form = Record::kTunnel});
  reader.drain(sink);
  EXPECT_THAT(sink.got[0], ElementsAre(in_vxlan(numbered_frame(1), kVni)));
  EXPECT_EQ(sink.story, "i");
  EXPECT_EQ(reader.stats().damaged, 3);
}

}  // namespace
}  // namespace cw::kernel

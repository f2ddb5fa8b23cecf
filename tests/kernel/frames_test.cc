#include "kernel/frames.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>

#include <random>

#include "packet/digester.h"
#include "packet/offload.h"
#include "tests/kernel/offloads.h"
#include "tests/packet/frames.h"

namespace cw::kernel {
namespace {

using test::kIp;
using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

constexpr size_t kTransport = kIp + packet::kIpv4Size;
constexpr Record kSingle{.flags = Record::kUnfinished};
constexpr Record kTcp{.segment_size = 1000, .flags = Record::kUnfinished | Record::kMergedTcp};
constexpr Record kUdp{.segment_size = 1000, .flags = Record::kUnfinished | Record::kMergedUdp};
constexpr Record kTunnelled{.segment_size = 1000,
                            .flags = kTcp.flags | Record::kMergedInTunnel | Record::kForHost,
                            .form = Record::kTunnel};

Packet flipped(Packet frame, size_t at) {
  frame[at] ^= 0x10;
  return frame;
}

// With a right IP checksum.
Packet with_word(Packet frame, size_t at, uint16_t word) {
  packet::store_be16(&frame[at], word);
  if (frame[kIp] >> 4 == 4)
    packet::write_checksum(&frame[kIp + 10], Bytes(frame).subspan(kIp, packet::kIpv4Size), 0);
  return frame;
}

Packet in_tunnel(const Packet& frame, const char* from = "192.0.2.8", const char* to = "192.0.2.9") {
  Packet outer = lab::build_frame(
      {.connection = lab::make_connection(packet::kUdp, from, 9, to, 4789), .payload = in_vxlan(frame, 5)});
  std::ranges::copy(std::array<uint8_t, 12>{2, 0, 0, 0, 0, 9, 2, 0, 0, 0, 0, 8}, outer.begin());
  return outer;
}

// A tunnel's frame or a train, with a few changes to its outer headers and to what the kernel says of them.
Packet random_tunnel_entry(std::mt19937& random) {
  constexpr size_t kOuterSize = kTransport + packet::kUdpSize;
  const auto now_and_then = [&](unsigned one_in) { return random() % one_in == 0; };
  Packet frame = in_tunnel(Packet(random() % 100, 7));
  if (now_and_then(2)) frame[random() % kOuterSize] ^= 1 << random() % 8;
  if (now_and_then(8)) frame[random() % kOuterSize] = 0;
  if (now_and_then(8)) frame[kIp + 1] = random() % 4;
  if (!now_and_then(8)) lab::fix_checksums(frame);
  if (now_and_then(4)) packet::store<uint16_t>(&frame[kTransport + 6], 0);
  Record record{.flags = static_cast<uint8_t>(random() % 8), .form = Record::kTunnel};
  if ((record.flags & Record::kUnfinished) != 0) {
    const uint64_t seed = packet::sum_words(Bytes(frame).subspan(kIp + 12, 8)) +
                          __builtin_bswap32(packet::kUdp + frame.size() - kTransport);
    if (!now_and_then(8)) packet::store(&frame[kTransport + 6], packet::fold(seed));
    record.checksum_start = now_and_then(16) ? 0 : kTransport - (now_and_then(16) ? 2 : 0);
    record.checksum_offset = now_and_then(16) ? 4 : 6;
  }
  if (now_and_then(8)) record.vlan_type = htons(packet::kEtherVlan);
  record.vlan_tag = random() % 2;
  if (now_and_then(16)) frame.resize(frame.size() + random() % 17 - 8);

  TrainHead head{.frame_size = static_cast<uint32_t>(frame.size())};
  head.end = head.frame_size + 1 - random() % 8;
  std::copy_n(frame.begin(), std::min(frame.size(), sizeof head.bytes), head.bytes);
  if (now_and_then(2)) {
    frame.erase(frame.begin(), frame.begin() + kOuterSize);
    record.form = Record::kDatagrams;
    record.segment_size = 8 + random() % 60;
  }
  record.size = frame.size();
  Packet room(sizeof record + (frame.size() + 7) / 8 * 8 + sizeof head);
  packet::store(room.data(), record);
  std::ranges::copy(frame, room.begin() + sizeof record);
  packet::store(&room[room.size() - sizeof head], head);
  return room;
}

TEST(Frames, AUsualTunnelIsTheSameByEitherWay) {
  std::vector<Ends> all_ends;
  for (const std::string ends : {"", " from 192.0.2.8 to 192.0.2.9",
                                 " from 192.0.2.7 from 192.0.2.8 to 192.0.2.9 mac 02:00:00:00:00:09"})
    all_ends.push_back(parse_point("eth0:rx:4789" + ends)->ends);
  all_ends.push_back(all_ends.back());
  all_ends.back().vlan = 1;
  all_ends.push_back({.vni = 6});
  const auto plain = [](const tap::Arrival& each) {
    return std::tuple(Packet(each.datagram.begin(), each.datagram.end()), each.time, each.astray,
                      each.outer_ecn, each.raised_id.by, each.merged);
  };
  Frames frames({});
  std::mt19937 random(1);
  size_t usual = 0;
  for (int round = 0; round < 300'000; ++round) {
    Packet room = random_tunnel_entry(random);
    Packet copy = room;
    const Ends& ends = all_ends[random() % all_ends.size()];
    std::vector<tap::Arrival> quick;
    std::vector<tap::Arrival> full;
    if (!Frames::read_usual(Frames::Entry::in(room), ends, round, quick)) {
      ASSERT_TRUE(quick.empty() && room == copy) << round;
      continue;
    }
    ++usual;
    ASSERT_EQ(frames.read_any(Frames::Entry::in(copy), ends, round, full), Frames::Outcome::kRead) << round;
    ASSERT_TRUE(std::ranges::equal(quick, full, {}, plain, plain)) << round;
  }
  EXPECT_GT(usual, 30'000);
}

class FramesTest : public testing::Test {
 protected:
  // Returns the frames that are logged.
  std::vector<Packet> read(const Packet& frame, Record record, const Packet& tail = {}) {
    record.size = frame.size();
    Packet room(sizeof record);
    packet::store(room.data(), record);
    for (const Packet* part : {&frame, &tail}) room.insert(room.end(), part->begin(), part->end());
    std::vector<tap::Arrival> arrivals;
    outcome = frames.read(Frames::Entry::in(room), ends, 0, arrivals);
    std::vector<Packet> logged;
    astray.clear();
    tap::Cutter cutter;
    for (const tap::Arrival& arrival : cut_apart(arrivals, cutter)) {
      logged.emplace_back(arrival.datagram.begin() + packet::kVxlanSize, arrival.datagram.end());
      astray.push_back(arrival.astray);
    }
    return logged;
  }

  std::vector<Health> health(const Packet& frame, const Record& record) {
    std::vector<Health> all;
    for (const Packet& logged : read(frame, record))
      all.push_back(packet::Digester(Key::generate()).digest(packet::parse(logged)).health);
    return all;
  }

  void name_the_ends() { ends = parse_point("a:rx:4789 from 192.0.2.8 to 192.0.2.9")->ends; }

  Frames frames{ZeroLengths()};
  Ends ends;
  Frames::Outcome outcome{};
  std::vector<bool> astray;
};

TEST_F(FramesTest, FinishingAChecksumMendsNothingElse) {
  const Packet frame = unfinished(numbered_frame(1));
  EXPECT_THAT(read(frame, kSingle), ElementsAre(numbered_frame(1)));
  for (const Packet& spoilt : {flipped(frame, kIp + 10), flipped(frame, kTransport + 6), numbered_frame(1)})
    EXPECT_THAT(health(spoilt, kSingle), ElementsAre(Health::kSpoilt));
}

TEST_F(FramesTest, CuttingMendsNoChecksumOrUdpLength) {
  const Packet tcp = unfinished(stream_frame(0, 3000, 1));
  const Packet udp = unfinished(numbered_frame(1, 3000));
  EXPECT_THAT(health(tcp, kTcp), testing::AllOf(SizeIs(3), Each(Health::kHealthy)));
  EXPECT_THAT(health(udp, kUdp), testing::AllOf(SizeIs(3), Each(Health::kHealthy)));
  const std::tuple<const char*, Packet, Record> table[] = {
      {"IP checksum", flipped(tcp, kIp + 10), kTcp},
      {"TCP seed", flipped(tcp, kTransport + 16), kTcp},
      {"UDP seed", flipped(udp, kTransport + 6), kUdp},
      {"no UDP seed", with_word(udp, kTransport + 6, 0), kUdp},
      {"long UDP", with_word(udp, kTransport + 4, 0xffff), kUdp},
      {"short UDP", with_word(udp, kTransport + 4, 1008), kUdp},
      {"a seed that no card will finish", tcp, {.segment_size = 1000, .flags = Record::kMergedTcp}},
  };
  for (const auto& [name, frame, record] : table)
    EXPECT_THAT(health(frame, record), testing::AllOf(SizeIs(3), Each(Health::kSpoilt))) << name;
}

TEST_F(FramesTest, AMergedFrameWithAWrongIpLengthIsLoggedAsItIs) {
  for (const uint16_t length : {0, 1040, 3039, 3041}) {
    const Packet frame = with_word(unfinished(stream_frame(0, 3000, 1)), kIp + 2, length);
    EXPECT_THAT(read(frame, kTcp), ElementsAre(frame)) << length;
  }
}

TEST_F(FramesTest, AnIpLengthOfZeroIsCutOnlyWhereLinuxTakesIt) {
  frames = Frames({.ipv4 = true});
  const Packet tcp = unfinished(stream_frame(0, 3000, 1));
  const std::vector<Packet> pieces = read(tcp, kTcp);
  EXPECT_EQ(read(with_word(tcp, kIp + 2, 0), kTcp), pieces);
  EXPECT_THAT(read(with_word(unfinished(numbered_frame(1, 3000)), kIp + 2, 0), kUdp), SizeIs(1));
  EXPECT_THAT(read(with_word(unfinished(test::frame_of(test::v6(packet::kTcp), 3000)), kIp + 4, 0), kTcp),
              SizeIs(1));
}

TEST_F(FramesTest, ADatagramWithAnOuterLengthOfZeroIsNotLogged) {
  const Packet inner = numbered_frame(1);
  for (const Packet& frame : {with_word(in_tunnel(inner), kIp + 2, 0),
                              with_word(in_tunnel(inner, "2001:db8::8", "2001:db8::9"), kIp + 4, 0)}) {
    EXPECT_THAT(read(frame, {.form = Record::kTunnel}), ElementsAre());
    EXPECT_EQ(outcome, Frames::Outcome::kDamaged);
  }
}

TEST_F(FramesTest, ADatagramThatTheCardWillGiveAWrongChecksumIsAstray) {
  name_the_ends();
  const Record record{.flags = Record::kUnfinished | Record::kForHost, .form = Record::kTunnel};
  const Packet inner = numbered_frame(1);
  Packet inner_unfinished = in_tunnel(inner);
  std::ranges::copy(unfinished(inner), inner_unfinished.end() - inner.size());
  for (const Packet& frame : {unfinished(in_tunnel(inner)), inner_unfinished}) {
    EXPECT_THAT(read(frame, record), ElementsAre(inner));
    EXPECT_THAT(astray, ElementsAre(false));
    read(flipped(frame, kTransport + 6), record);
    EXPECT_THAT(astray, ElementsAre(true));
  }
}

TEST_F(FramesTest, P13_P14_APointsOwnVniReplacesNothingElseOfTheHeader) {
  ends = parse_point("a:rx:4789 vni 5 from 192.0.2.8 to 192.0.2.9")->ends;
  Packet frame = in_tunnel(numbered_frame(1));
  const size_t header = kTransport + packet::kUdpSize;
  packet::store_be32(&frame[header], 0x8800004d);  // The group policy 77.
  packet::store_be16(&frame[kTransport + 6], 0);
  Record record{.flags = Record::kForHost, .form = Record::kTunnel};
  record.size = frame.size();
  packet::write_vxlan(record.vxlan, 100);
  Packet room(sizeof record);
  packet::store(room.data(), record);
  room.insert(room.end(), frame.begin(), frame.end());
  std::vector<tap::Arrival> arrivals;
  frames.read(Frames::Entry::in(room), ends, 0, arrivals);
  ASSERT_THAT(arrivals, SizeIs(1));
  EXPECT_FALSE(arrivals[0].astray);
  EXPECT_EQ(packet::read_vxlan(arrivals[0].datagram), 100);
  EXPECT_EQ(packet::load_be32(arrivals[0].datagram.data()), 0x8800004d);
}

TEST_F(FramesTest, AMergedDatagramWithSpoiltOuterHeadersIsLoggedAstray) {
  name_the_ends();
  const Packet frame = unfinished(in_tunnel(unfinished(stream_frame(0, 2000, 1))));
  read(frame, kTunnelled);
  EXPECT_THAT(astray, ElementsAre(false, false));
  for (const size_t at : {kIp + 10, kTransport + 5, kTransport + 6}) {
    read(flipped(frame, at), kTunnelled);
    EXPECT_THAT(astray, ElementsAre(true, true)) << at;
  }
  EXPECT_THAT(read(with_word(frame, kIp + 2, 0), kTunnelled), ElementsAre(with_word(frame, kIp + 2, 0)));
}

TEST_F(FramesTest, ATrainWithASpoiltSeedIsAstray) {
  name_the_ends();
  const Packet frame = unfinished(in_tunnel(numbered_frame(1)));
  const Packet datagram = in_vxlan(numbered_frame(1), 5);
  for (const bool spoilt : {false, true}) {
    TrainHead head{.frame_size = static_cast<uint32_t>(frame.size()), .end = head.frame_size};
    std::copy_n((spoilt ? flipped(frame, kTransport + 6) : frame).begin(), sizeof head.bytes, head.bytes);
    Packet tail(sizeof head);
    packet::store(tail.data(), head);
    read(datagram, {.segment_size = 1000, .flags = kUdp.flags | Record::kForHost, .form = Record::kDatagrams},
         tail);
    EXPECT_THAT(astray, ElementsAre(spoilt));
  }
}

TEST_F(FramesTest, AFrameThatLinuxCutsInAnUnknownWayIsOneDatagram) {
  const Packet frame = test::frame_of(test::v4(packet::kSctp), 3000);
  EXPECT_THAT(read(frame, {.segment_size = 0xffff}), ElementsAre(frame));
}

TEST_F(FramesTest, MergedSctpIsCutWhereLinuxCutItsCopy) {
  const auto sctp = [](size_t chunks, uint16_t id) {
    Packet payload(packet::kSctpSize);
    payload.resize(payload.size() + chunks, 'x');
    return lab::build_frame({.connection = test::v4(packet::kSctp), .payload = payload, .ip_id = id});
  };
  const Packet first = read(sctp(1000, 7), kSingle).at(0);
  const Packet second = read(sctp(1200, 8), kSingle).at(0);
  const auto cut_into = [&](uint16_t one, uint16_t other) {
    Packet tail(sizeof(PieceSizes) + 2);  // It is aligned, as in a ring.
    packet::store(&tail[2], PieceSizes{2, {one, other}});
    return read(sctp(2200, 7),
                {.segment_size = kUnevenPieces, .flags = Record::kUnfinished | Record::kSampled}, tail);
  };
  EXPECT_THAT(cut_into(first.size(), second.size()), ElementsAre(first, second));
  for (const auto& [one, other] : {std::pair(1046, 1247), {1000, 1000}, {10, 4000}})
    EXPECT_THAT(cut_into(one, other), ElementsAre(sctp(2200, 7)));
}

// RFC 3720, B.4, gives the CRC of 32 zero bytes.
TEST_F(FramesTest, FinishesTheChecksumOfSctp) {
  const Packet frame = lab::build_frame({.connection = test::v4(packet::kSctp), .payload = Packet(32)});
  EXPECT_THAT(read(frame, kSingle),
              ElementsAre(test::splice(frame, kTransport + 8, 4, test::hex("aa36918a"))));
}

TEST_F(FramesTest, CutsAnIpv6FrameWhoseLengthIsInAnOption) {
  const Packet segment = test::frame_of(test::v6(packet::kTcp), 1000);
  Packet frame = segment;
  frame.resize(frame.size() + 69'000);
  frame = test::with_extension(unfinished(with_word(frame, kIp + 4, 0)), 0, test::hex("0000c2040001118c"));
  const std::vector<Packet> pieces = read(with_word(frame, kIp + 4, 0), kTcp);
  ASSERT_THAT(pieces, SizeIs(70));
  EXPECT_EQ(pieces[0], segment);
}

}  // namespace
}  // namespace cw::kernel

#include <boost/crc.hpp>
#include <map>

#include "lab/traffic/random.h"
#include "tests/permit/played_function.h"

// Which packet became which, where several look alike or the witness lacks some state.
namespace cw::packet::played {
namespace {

const Connection kStranger = make_connection(kTcp, "192.0.2.66", 6666, "198.51.100.9", 443);

Frame bare(const Connection& ends, uint32_t seq, uint32_t ack, uint8_t flags = kTcpAck) {
  return lab::build_frame({.connection = ends, .tcp_seq = seq, .tcp_ack = ack, .tcp_flags = flags});
}

// Whose packet the verifier is told that it is.
Connection name_of(const Interior::Tie& tie, const Connection& as_it_left) {
  return tie.like != nullptr ? tie.like->connection : as_it_left;
}

TEST(Lookalikes, AForgeryIsNotNamedAfterAStrangersBlockedPacket) {
  for (Permissions allowed = 0; allowed <= kPacketPermissions; ++allowed) {
    for (const bool has_data : {false, true}) {
      SCOPED_TRACE(fmt::format("allowed {}, data {}", allowed, has_data));
      const Connection outer = (allowed & kNat) != 0 ? kOuter : kInner;
      Function function(allowed);
      for (const uint32_t ack : {1, 2}) function.pass(bare(kInner, 1, ack), bare(outer, 1, ack));
      function.enter(has_data ? segment(kStranger, 0, 50) : bare(kStranger, 77, 0, kTcpRst));
      const Interior::Tie tie =
          function.pass(bare(kInner, 1, 3), has_data ? segment(outer, 0, 50) : bare(outer, 500, 0, kTcpRst));
      if (has_data && (allowed & kNat) != 0) {
        EXPECT_TRUE(is_in_doubt(tie));
        continue;
      }
      EXPECT_EQ(tie.kind, kUnknown);
      EXPECT_THAT(tie.entered, testing::IsEmpty());
      EXPECT_EQ(name_of(tie, outer), kInner);
    }
  }
}

// The first to leave is taken for the second twin, since the answer has overtaken the others.
TEST(Lookalikes, AWrongGuessDoesNotMakeARefusedPacketOfItsTwin) {
  Function function(kNormalize | kReject);
  for (const uint32_t ack : {100, 200, 200}) function.enter(bare(kInner, 1, ack));
  ASSERT_EQ(function.leave(reset(reversed(kInner), 200, 1)).kind, kAnswer);
  function.leave(bare(kInner, 1, 100 - 7));
  function.pass(segment(reversed(kInner), 0, 50), segment(reversed(kInner), 0, 50, 7));
  function.pass(segment(kInner, 0, 50), lab::build_frame({.connection = kInner,
                                                          .payload = stream(0, 50),
                                                          .tcp_seq = 1000,
                                                          .tcp_ack = 77 - 7,
                                                          .tcp_flags = kTcpAck}));
  EXPECT_EQ(function.leave(bare(kInner, 1, 200 - 7)).kind, kForgotten);
  EXPECT_EQ(function.leave(bare(kInner, 1, 200 - 7)).kind, kRefused);
}

Frame keepalive(const Connection& ends, uint16_t port) {
  return lab::build_frame({.connection = from_port(udp(ends), port), .payload = stream(0, 4)});
}

// Whether a verifier may count it as the packet of this family.
bool counts_as(const Interior::Tie& tie, Digest family) {
  return is_allowed(tie) && tie.entered[0]->family == family;
}

// New connections send one payload up to three times, and a NAT that keeps their ports drops each one's last.
TEST(Lookalikes, AKeepaliveIsAlwaysCountedInItsOwnFamily) {
  size_t wrong = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    lab::Random random(seed);
    std::multimap<Nanos, std::pair<uint16_t, bool>> sent;  // The port, and whether it is dropped.
    Nanos when = 10 * kSecond;
    const int fewest = seed % 2 == 0 ? 1 : 2;
    for (uint16_t port = 1000; port < 1300; ++port) {
      when += static_cast<Nanos>(random.below(seed % 3 == 0 ? 2 * kMillisecond : 80 * kMillisecond));
      const Nanos gap = 30 * kMillisecond + static_cast<Nanos>(random.below(370 * kMillisecond));
      for (int nth = 0, copies = fewest + static_cast<int>(random.below(2)); nth < copies; ++nth)
        sent.insert({when + nth * gap, {port, nth + 1 == copies}});
    }
    Function function(seed % 5 == 0 ? kNat | kNormalize : kNat);
    for (const auto& [time, packet] : sent) {
      const auto [port, dropped] = packet;
      function.now = time;
      const Digest family = function.enter(keepalive(kInner, port));
      if (!dropped) wrong += !counts_as(function.leave(keepalive(kOuter, port)), family);
    }
  }
  EXPECT_EQ(wrong, 0);
}

TEST(Lookalikes, ANatMayGiveOutThePortsOfPacketsThatItStillHolds) {
  Function function(kNat);
  const Digest family = function.enter(keepalive(kInner, 1000));
  for (uint16_t port = 1001; port < 1300; ++port) EXPECT_EQ(function.enter(keepalive(kInner, port)), family);
  const auto outer = [](uint16_t port) { return 1000 + (port + 100) % 300; };
  for (uint16_t port = 1299; port >= 1000; --port)
    EXPECT_TRUE(counts_as(function.leave(keepalive(kOuter, outer(port))), family)) << port;
  for (uint16_t port = 1000; port < 1300; ++port) {
    EXPECT_TRUE(is_allowed(function.pass(segment(from_port(udp(kInner), port), port, 20),
                                         segment(from_port(udp(kOuter), outer(port)), port, 20))));
  }
}

TEST(Lookalikes, ADroppedKeepaliveSharesItsFamilyWithAnyThatMayLeaveInItsPlace) {
  Function function(kNat);
  const Digest dropped = function.enter(keepalive(kInner, 1000));
  function.now += 100 * kMillisecond;
  EXPECT_EQ(function.enter(keepalive(kInner, 1001)), dropped);
  EXPECT_TRUE(counts_as(function.leave(keepalive(kOuter, 50000)), dropped));
}

TEST(Lookalikes, ThoseOfKnownConnectionsHaveAFamilyEach) {
  Function function(kNat | kNormalize);
  for (const uint16_t port : {1, 2})
    function.pass(segment(from_port(kInner, port), port, 9),
                  segment(from_port(kOuter, port + 7), port, 9, 500));
  std::set<Digest> families;
  for (const uint16_t port : {1, 2}) {
    for (const uint32_t ack : {100, 200})
      families.insert(function.enter(bare(from_port(kInner, port), 5, ack)));
  }
  EXPECT_EQ(families.size(), 4);
}

TEST(Lookalikes, ASynAmongOthersMayBeginItsConnectionAnew) {
  Function function(kNat | kNormalize);
  function.pass(segment(kInner, 0, 10), segment(kOuter, 0, 10, 500));
  function.enter(bare(from_port(kInner, 7), 70, 0, kTcpSyn));
  EXPECT_TRUE(
      is_allowed(function.pass(bare(kInner, 9, 0, kTcpSyn), bare(from_port(kOuter, 8), 909, 0, kTcpSyn))));
  EXPECT_TRUE(is_allowed(function.pass(segment(kInner, 10, 10), segment(from_port(kOuter, 8), 10, 10, 900))));
}

TEST(Lookalikes, TheFirstPacketsAreNotExcusedWhateverTheClockSays) {
  Function function(kNat);
  function.now = kLongAgo;
  EXPECT_EQ(function.pass(segment(kInner, 0, 50), with_last_byte_flipped(segment(kInner, 0, 50))).kind,
            kUnknown);
}

TEST(Lookalikes, ABlockedPacketExcusesOnlyWhatTheFunctionMayMakeOfIt) {
  for (const Permissions allowed : {kNormalize, kReject}) {
    Function function(allowed);
    function.enter(bare(kInner, 5, 0, kTcpRst));
    function.enter(segment(kInner, 0, 50));
    function.now += 2 * Interior::kMemory;
    EXPECT_EQ(function.leave(bare(kStranger, 9, 0, kTcpRst)).kind, kUnknown);
    EXPECT_EQ(function.leave(segment(kStranger, 0, 50)).kind, kUnknown);
    EXPECT_EQ(function.leave(bare(kInner, 9, 0, kTcpRst)).kind,
              allowed == kNormalize ? kForgotten : kUnknown);
  }
}

TEST(Lookalikes, AForgottenPacketMayBeRejectedOnce) {
  Function function(kReject);
  const Frame query = segment(udp(kInner), 0, 50);
  function.enter(query);
  function.enter(segment(kInner, 0, 50));
  function.now += 2 * Interior::kMemory;
  EXPECT_EQ(function.leave(reset(reversed(kInner), 78)).kind, kUnknown);
  for (const TieKind kind : {kForgotten, kUnknown}) {
    EXPECT_EQ(function.leave(icmp_error(query, "192.0.2.1")).kind, kind);
    EXPECT_EQ(function.leave(reset(reversed(kInner), 77)).kind, kind);
  }
}

TEST(Lookalikes, AForgottenPacketThatLeftChangedMayNotLeaveAsItEnteredToo) {
  const Frame query = segment(udp(kInner), 0, 50);
  const auto second_time = [&](Nanos began, bool has_way) {
    Function function({.allowed = kNat, .began = began});
    function.now += Interior::kMemory;
    if (has_way) function.pass(segment(udp(kInner), 50, 50), segment(udp(kOuter), 50, 50));
    function.enter(query);
    function.now += 2 * Interior::kMemory;
    EXPECT_EQ(function.leave(with_ends(query, udp(kOuter))).kind, kForgotten);
    return function.leave(query).kind;
  };
  EXPECT_EQ(second_time(kLongAgo, false), kRefused);
  EXPECT_EQ(second_time(0, true), kRefused);
  EXPECT_EQ(second_time(0, false),
            kForgotten);  // The first may have been a lookalike from before the witness.
}

// A download's bare acknowledgement, with its sequence number shifted by so much.
Frame nth_ack(const Connection& ends, uint32_t nth, uint32_t shift = 0) {
  return bare(ends, 5 + shift, 1000 * nth);
}

TEST(Lookalikes, AcknowledgementsAloneShowThatAConnectionIsChanged) {
  for (const Connection& outer : {kOuter, kInner}) {
    Function function({.allowed = kNat | kNormalize, .began = kSecond});
    uint32_t nth = 1;
    for (; nth < 60; ++nth, function.now += kSecond / 10)
      EXPECT_NE(function.pass(nth_ack(kInner, nth), nth_ack(outer, nth, 7000)).kind, kUnknown);
    const Interior::Tie tie = function.pass(nth_ack(kInner, nth), nth_ack(kInner, nth));
    EXPECT_TRUE(tie.stays_in_doubt || tie.kind == kRefused);
    EXPECT_TRUE(is_allowed(function.pass(nth_ack(kInner, nth + 1), nth_ack(outer, nth + 1, 7000))));
  }
}

TEST(Lookalikes, UnseenAcknowledgementsDoNot) {
  Function function({.allowed = kNormalize, .began = kSecond});
  for (uint32_t nth = 1; nth < 100; ++nth, function.now += kSecond / 10) {
    const Interior::Tie tie = function.pass(nth_ack(kInner, nth + 5), nth_ack(kInner, nth));
    EXPECT_TRUE(nth <= 10 || is_allowed(tie)) << nth;
  }
}

TEST(Lookalikes, AResetMayOvertakeASegmentThatPasses) {
  for (const bool is_cut : {false, true}) {
    Function function(kReject | kNormalize);
    for (const uint32_t from : {0, 100}) function.enter(segment(kInner, from, 100));
    const Interior::Tie answer = function.leave(reset(reversed(kInner), 77));
    EXPECT_EQ(answer.kind, kAnswer);
    EXPECT_FALSE(answer.surely_rejected);
    if (is_cut) function.leave(segment(kInner, 0, 40));
    EXPECT_TRUE(is_allowed(function.leave(is_cut ? segment(kInner, 40, 60) : segment(kInner, 0, 100))));
    EXPECT_EQ(function.leave(segment(kInner, 100, 100)).kind, kRefused);
  }
}

TEST(Lookalikes, AResetDoesNotMoveOnToAPacketThatCameAfterIt) {
  Function function(kReject);
  EXPECT_TRUE(function.pass(segment(kInner, 0, 100), reset(reversed(kInner), 77)).surely_rejected);
  function.enter(segment(kInner, 100, 100));
  EXPECT_EQ(function.leave(segment(kInner, 0, 100)).kind, kRefused);
}

TEST(Lookalikes, AResetToTheReceiverIsTranslatedLikeItsConnection) {
  Function function(kPacketPermissions);
  function.pass(segment(kInner, 0, 100), segment(kOuter, 0, 100, 5));
  EXPECT_EQ(function.pass(segment(kInner, 100, 100), reset(kOuter, 1105)).kind, kAnswer);
}

TEST(Translations, ARefusedSynMayBeTriedAgainWithAnotherOffset) {
  Function function(kNormalize);
  function.pass(bare(reversed(kInner), 7, 100), bare(reversed(kInner), 7, 99));  // An earlier connection's.
  for (uint32_t offset = 1000; offset <= 3000; offset += 1000) {
    function.now += kSecond;
    EXPECT_TRUE(
        is_allowed(function.pass(bare(kInner, 50, 0, kTcpSyn), bare(kInner, 50 + offset, 0, kTcpSyn))));
    EXPECT_TRUE(
        is_allowed(function.pass(reset(reversed(kInner), 0, 51 + offset), reset(reversed(kInner), 0, 51))));
  }
}

Frame in_vlan(const Connection& ends, uint16_t vlan, size_t from) {
  return lab::build_frame({.connection = ends, .payload = stream(from, 20), .vlan = vlan});
}

TEST(Translations, EachVlanHasItsOwn) {
  Function function(kNat);
  const auto outer = [](uint16_t vlan) { return from_port(udp(kOuter), 6000 + vlan); };
  for (size_t from = 0; from < 300; from += 100) {
    for (const uint16_t vlan : {10, 20}) {
      EXPECT_TRUE(is_allowed(
          function.pass(in_vlan(udp(kInner), vlan, from + vlan), in_vlan(outer(vlan), 0, from + vlan))));
      EXPECT_TRUE(is_allowed(function.pass(in_vlan(reversed(outer(vlan)), 0, from),
                                           in_vlan(reversed(udp(kInner)), vlan, from))));
    }
  }
  EXPECT_EQ(function.pass(in_vlan(udp(kInner), 10, 900), in_vlan(outer(20), 0, 900)).kind, kUnknown);
}

TEST(Translations, AnotherVlanOnTheWayOutDoesNotFreeTheAnswers) {
  Function function(kNat);
  function.pass(in_vlan(udp(kInner), 0, 0), in_vlan(udp(kOuter), 7, 0));
  EXPECT_TRUE(is_in_doubt(
      function.pass(in_vlan(reversed(udp(kOuter)), 0, 50), in_vlan(reversed(udp(kStranger)), 0, 50))));
}

TEST(Translations, ANatThatForgetsEarlyIsNeitherAllowedNorAccused) {
  for (const auto& as : {std::function(udp), std::function([](Connection ends) { return ends; })}) {
    Function function(kNat);
    const auto pass = [&](uint32_t from, const Connection& outer) {
      return function.pass(segment(as(kInner), from, 20), segment(as(outer), from, 20));
    };
    pass(0, kOuter);
    EXPECT_EQ(pass(20, from_port(kOuter, 1)).kind, kUnknown);
    function.now += 5 * kSecond;
    Connection elsewhere = kOuter;
    elsewhere.dest_port = 9;
    EXPECT_EQ(pass(40, elsewhere).kind, kUnknown);
    EXPECT_TRUE(is_in_doubt(pass(60, from_port(kOuter, 1))));
    EXPECT_TRUE(is_allowed(pass(80, from_port(kOuter, 1))));
  }
}

Frame sctp(const Connection& ends, uint32_t crc_error = 0) {
  Frame chunks(12);
  store_be16(chunks.data(), ends.src_port);
  store_be16(&chunks[2], ends.dest_port);
  store_be32(&chunks[4], 0xfeed);
  std::ranges::copy(stream(0, 32), std::back_inserter(chunks));
  boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true> crc32c;
  crc32c.process_bytes(chunks.data(), chunks.size());
  store<uint32_t>(&chunks[8], crc32c.checksum() ^ crc_error);
  Connection hosts = hosts_of(ends);
  hosts.proto = kSctp;
  return lab::build_frame({.connection = hosts, .payload = chunks});
}

TEST(Translations, SctpsPortsMayChangeWithItsChecksum) {
  EXPECT_TRUE(is_allowed(Function(kNat).pass(sctp(kInner), sctp(kOuter))));
  EXPECT_EQ(Function(kNat).pass(sctp(kInner), sctp(kOuter, 1)).kind, kUnknown);
  EXPECT_EQ(Function(kNormalize).pass(sctp(kInner), sctp(kOuter)).lacks, kNat);
}

// The function has three packets inside at all times, and the witness did not see the first three enter.
void expect_no_accusation_after_a_start(const std::function<std::pair<Frame, Frame>(uint32_t)>& make) {
  Function function({.allowed = kNormalize, .began = kSecond});
  constexpr uint32_t kPackets = 100;
  for (uint32_t each = 0; each < kPackets; ++each, function.now += 100 * kMillisecond) {
    if (each + 3 < kPackets) function.enter(make(each + 3).first);
    EXPECT_NE(function.leave(make(each).second).kind, kUnknown) << each;
  }
}

TEST(Lookalikes, AcknowledgementsFromBeforeTheWitnessTeachNoWrongOffset) {
  for (const uint32_t growth : {0, 1}) {
    expect_no_accusation_after_a_start([&](uint32_t each) {
      const uint32_t ack = each * (1000 + growth * each);
      return std::pair(bare(kInner, 1, ack), bare(kInner, 5001, ack + 70'000));
    });
  }
}

TEST(Lookalikes, KeepalivesFromBeforeTheWitnessLeaveNoneOver) {
  expect_no_accusation_after_a_start([](uint32_t each) {
    const Frame keepalive = segment(udp(kInner), 0, 1);
    return std::pair(with_ip_id(keepalive, 1 + each), with_ip_id(keepalive, 40503 * (7 + each)));
  });
}

TEST(Lookalikes, H833_EverySegmentOfAnAlteredStreamIsNamed) {
  for (const uint32_t offset : {0, 4321}) {
    for (const size_t altered_at : {0, 99}) {
      Function function(kNat | kNormalize);
      size_t named = 0;
      for (uint32_t nth = 0; nth < 2000; ++nth) {
        lab::PacketSpec spec{.connection = kInner,
                             .payload = stream(3 * nth, 100),
                             .ip_id = static_cast<uint16_t>(nth + 1),
                             .tcp_seq = 1000 + 100 * nth,
                             .tcp_ack = 7};
        function.enter(lab::build_frame(spec));
        spec.connection = kOuter;
        spec.tcp_seq += offset;
        const Interior::Tie tie = function.leave(lab::rewritten(
            lab::build_frame(spec), [&](Frame& bytes) { bytes[kIpAt + 40 + altered_at] ^= 1; }));
        named += tie.kind == kUnknown && name_of(tie, kOuter) == kInner;
      }
      EXPECT_EQ(named, 2000) << offset << " " << altered_at;
    }
  }
}

// Three connections' keepalives are inside together, and leave from these ports. Returns how many are in
// doubt.
size_t leave_together(Function& nat, const std::vector<uint16_t>& ports, Nanos pause = 250 * kMillisecond) {
  nat.now += pause;
  for (const uint16_t port : {1, 2, 3}) nat.enter(keepalive(kInner, port));
  return std::ranges::count_if(
      ports, [&](uint16_t port) { return !is_allowed(nat.leave(keepalive(kOuter, port))); });
}

TEST(Lookalikes, U12_ConnectionsThatSendNothingElseKeepOneTranslationEach) {
  for (const Nanos pause : {250 * kMillisecond, 20 * kSecond}) {
    for (const std::vector<uint16_t>& odd : {std::vector<uint16_t>{11, 11, 13}, {11, 99, 13}, {99}}) {
      Function nat(kNat);
      EXPECT_EQ(leave_together(nat, {11, 12, 13}, pause), 0);
      EXPECT_EQ(leave_together(nat, {13, 11, 12}, pause), 0);
      EXPECT_GT(leave_together(nat, odd, pause), 0);
    }
  }
}

TEST(Lookalikes, TheyMayBeBlockedOrBeginAnewAfterASilence) {
  Function nat(kNat);
  for (const std::vector<uint16_t>& ports : {std::vector<uint16_t>{12}, {12, 11}, {}, {13, 12, 11}})
    EXPECT_EQ(leave_together(nat, ports), 0);
  EXPECT_EQ(leave_together(nat, {21, 22, 11}, 26 * kSecond), 0);
}

TEST(Lookalikes, N2801_CopiesThatWereInsideAtTheStartExcuseTheLastOfTheirStream) {
  for (const int inside : {1, 2, 3}) {
    Function nat({.allowed = kNat, .began = kSecond});
    for (int nth = 0; nth < 120; ++nth, nat.now += kSecond / 12)
      EXPECT_NE(nat.pass(keepalive(kInner, 1), keepalive(kOuter, 1)).kind, kUnknown);
    for (int nth = 0; nth < inside; ++nth) EXPECT_EQ(nat.leave(keepalive(kOuter, 1)).kind, kForgotten);
    nat.now += 5 * kSecond;
    EXPECT_EQ(nat.leave(keepalive(kOuter, 1)).kind, kUnknown);
  }
}

TEST(Lookalikes, N2802_APacketAndItsRetryMayEachBeHeldFor20Seconds) {
  for (const Permissions allowed : std::array<Permissions, 2>{kNat, kNat | kNormalize}) {
    for (const uint16_t second : {1, 2}) {
      Function nat(allowed);
      nat.enter(keepalive(kInner, 1));
      nat.now += 18 * kSecond;
      nat.enter(keepalive(kInner, second));
      nat.now += 2 * kSecond;
      EXPECT_NE(nat.leave(keepalive(kOuter, 1)).kind, kUnknown);
      nat.now += 18 * kSecond;
      EXPECT_EQ(nat.leave(keepalive(kOuter, second)).kind, kForgotten);
      EXPECT_EQ(nat.leave(keepalive(kOuter, second)).kind, kUnknown);
    }
  }
}

}  // namespace
}  // namespace cw::packet::played

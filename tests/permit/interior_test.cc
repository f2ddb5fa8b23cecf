#include "permit/interior.h"

#include "packet/field_code.h"
#include "tests/permit/played_function.h"

namespace cw::packet::played {
namespace {

// The witness reads what waited to enter before what waited to leave.
TEST(Permissions, H112_AWitnessesPauseDoesNotAgeWhatANatHolds) {
  Function nat(kNat);
  const Frame slow = segment(kInner, 0, 100);
  nat.enter(slow);
  nat.now = 24 * kSecond;
  nat.enter(segment(kInner, 100, 100));
  nat.interior.stalled_until(nat.now = 34 * kSecond);
  nat.enter(segment(kInner, 200, 100));
  nat.now = 25 * kSecond;
  EXPECT_NE(nat.leave(with_ends(slow, kOuter)).kind, kUnknown);
}

TEST(Permissions, EachAllowsOnlyItsOwnChanges) {
  const Frame data = segment(kInner, 0, 100);
  const Frame syn = segment(kInner, 0, 0, 0, kTcpSyn);
  const Frame ping =
      lab::build_frame({make_connection(kIcmp, "10.0.0.5", 0, "198.51.100.9", 0), stream(0, 56)});
  const Connection six = make_connection(kUdp, "fd00::5", 5353, "2001:db8::9", 53);
  const Frame query = lab::build_frame({six, stream(0, 40)});
  const auto set = [](const Frame& frame, size_t at, uint8_t value) {
    return lab::rewritten(frame, [&](Frame& bytes) { bytes[kIpAt + at] = value; });
  };
  const std::vector<std::tuple<Frame, Frame, std::optional<Permissions>>> cases{
      {data, with_ends(data, kOuter), kNat},
      {query, with_ends(query, make_connection(kUdp, "2001:db8::1", 9, "2001:db8::9", 53)), kNat},
      {ping, set(ping, 24, 0x55), kNat},
      {data, with_ip_id(data, 4242), kNormalize},
      {data, segment(kInner, 0, 100, 123456), kNormalize},
      {with_mss(syn, 1460), with_mss(syn, 1360), kNormalize},
      {with_mss(syn, 1460), syn, kNormalize},
      {data, with_ip_id(with_ends(data, kOuter), 7), kNat | kNormalize},
      {data, with_last_byte_flipped(with_ends(data, kOuter)), std::nullopt},
      {data, segment(kInner, 0, 100, 0, kTcpAck | kTcpFin), std::nullopt},
      {data, set(data, 34, 0x55), std::nullopt},  // The window.
      {ping, set(ping, 27, 0x55), std::nullopt},  // The echo's number.
      {query, set(query, 3, 0x55), std::nullopt}  // The flow label.
  };
  for (size_t i = 0; const auto& [in, out, needs] : cases) {
    for (Permissions allowed = 0; allowed <= kPacketPermissions; ++allowed) {
      SCOPED_TRACE(fmt::format("case {}, allowed {}", i, allowed));
      Function function(allowed);
      const Interior::Tie tie = function.pass(in, out);
      EXPECT_EQ(tie.kind, needs && (*needs & ~allowed) == 0 ? kChanged : kUnknown);
      EXPECT_EQ(tie.lacks, needs.value_or(0) & ~allowed);
    }
    ++i;
  }
}

TEST(Permissions, AllowNoByteButTheirOwnAndThoseOfAnyRouter) {
  const Frame in = with_mss(segment(kInner, 0, 20), 1460);
  const Frame translated = with_ends(in, kOuter);
  std::vector<size_t> allowed;
  for (size_t at = 0; at < in.size() - kIpAt; ++at) {
    const Frame out = lab::rewritten(translated, [&](Frame& bytes) { bytes[kIpAt + at] ^= 0x10; });
    if (Function(kPacketPermissions).pass(in, out).kind != kUnknown) allowed.push_back(at);
  }
  // DSCP, the id, the TTL, the checksum and the addresses. The ports, the two numbers, the checksum and the
  // option.
  EXPECT_THAT(allowed, testing::ElementsAre(1, 4, 5, 8, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22,
                                            23, 24, 25, 26, 27, 28, 29, 30, 31, 36, 37, 40, 41, 42, 43));
}

TEST(Permissions, HoldForAWholeConnectionInBothDirections) {
  Function function(kNat | kNormalize);
  EXPECT_EQ(function.pass(segment(kInner, 0, 10), segment(kOuter, 0, 10, 5)).kind, kChanged);
  const Interior::Tie moved =
      function.pass(segment(kInner, 10, 10), segment(from_port(kOuter, 1), 10, 10, 5));
  EXPECT_EQ(moved.kind, kUnknown);
  EXPECT_EQ(moved.like->connection, kInner);
  EXPECT_EQ(function.pass(segment(kInner, 20, 10), segment(kOuter, 20, 10, 6)).kind, kUnknown);
  EXPECT_EQ(function.pass(segment(kInner, 30, 10), segment(kOuter, 30, 10, 5)).kind, kChanged);

  const Frame reply = segment(reversed(kOuter), 0, 10);
  const Frame unshifted = lab::rewritten(reply, [](Frame& bytes) { bytes[kIpAt + 31] -= 5; });
  EXPECT_EQ(function.pass(reply, with_ends(unshifted, reversed(from_port(kInner, 1)))).kind, kUnknown);
  EXPECT_EQ(function.leave(with_ends(reply, reversed(kInner))).kind, kUnknown) << "it acknowledges too much";
  EXPECT_EQ(function.leave(with_ends(unshifted, reversed(kInner))).kind, kChanged);
  EXPECT_EQ(function.leave(with_ends(unshifted, reversed(kInner))).kind, kUnknown) << "a second copy";
}

TEST(Permissions, BeginAnewAtASynOrAfterASilence) {
  Function function(kNat);
  function.pass(segment(kInner, 0, 10), segment(kOuter, 0, 10));
  const Frame syn = segment(kInner, 50, 0, 0, kTcpSyn);
  EXPECT_EQ(function.pass(syn, with_ends(syn, from_port(kOuter, 2))).kind, kChanged);

  function.pass(segment(udp(kInner), 0, 10), segment(udp(kOuter), 0, 10));
  function.now += Translations::kOtherMemory;
  EXPECT_EQ(function.pass(segment(udp(kInner), 10, 10), segment(udp(from_port(kOuter, 2)), 10, 10)).kind,
            kChanged);
}

TEST(Permissions, ABlockedLookalikeTeachesNoTranslation) {
  Function function(kNat);
  const auto query = [](const Connection& ends, uint16_t port, uint32_t from) {
    return segment(udp(from_port(ends, port)), from, 30);
  };
  const Digest family = function.enter(query(kInner, 1, 0));
  EXPECT_EQ(function.enter(query(kInner, 2, 0)), family);
  EXPECT_EQ(function.leave(query(kOuter, 2, 0)).entered.at(0)->family, family);
  for (const uint16_t port : {1, 2})
    EXPECT_TRUE(is_allowed(function.pass(query(kInner, port, port), query(kOuter, port, port))));
}

TEST(Permissions, APacketHeldPastTheMemoryIsNeitherAllowedNorAccused) {
  Function function(kNat);
  function.enter(segment(kInner, 0, 100));
  function.now += 2 * Interior::kMemory;
  EXPECT_EQ(function.leave(segment(kOuter, 100, 100)).kind, kUnknown);
  EXPECT_EQ(function.leave(segment(kOuter, 0, 100)).kind, kForgotten);
  EXPECT_EQ(function.leave(segment(kOuter, 0, 100)).kind, kUnknown);
}

TEST(Permissions, NatFollowsAConnectionIntoAnIcmpError) {
  for (const size_t quoted : {size_t{28}, SIZE_MAX}) {
    Function function(kNat);
    const Frame probe = segment(udp(kInner), 0, 32);
    const Frame sent = with_ends(probe, udp(kOuter));
    function.pass(probe, sent);
    const Frame other = with_ends(probe, udp(from_port(kInner, 1)));
    function.enter(icmp_error(sent, "192.0.2.1", quoted));
    EXPECT_EQ(function.leave(icmp_error(other, "192.0.2.1", quoted)).kind, kUnknown);
    EXPECT_EQ(function.leave(icmp_error(probe, "192.0.2.1", quoted)).kind, kChanged);
  }
}

TEST(Permissions, RejectAnswersOnlyWhatWasDroppedAndOnlyOnce) {
  Function function(kReject);
  const Frame syn = segment(kInner, 0, 0, 0, kTcpSyn);
  EXPECT_EQ(function.pass(syn, reset(reversed(kInner), 0, 1002)).kind, kUnknown);
  EXPECT_EQ(function.leave(reset(reversed(kInner), 0, 1001)).kind, kAnswer);
  EXPECT_EQ(function.leave(reset(reversed(kInner), 0, 1001)).kind, kUnknown);
  EXPECT_EQ(function.leave(syn).kind, kRefused);

  const Frame data = segment(kInner, 0, 100);
  EXPECT_EQ(function.pass(data, data).kind, kSame);
  EXPECT_EQ(function.leave(reset(reversed(kInner), 77)).kind, kUnknown);
  EXPECT_EQ(function.pass(data, reset(reversed(kInner), 77)).kind, kAnswer);
  EXPECT_EQ(function.leave(reset(kInner, 1000)).kind, kAnswer);

  const Frame query = segment(udp(kInner), 0, 60);
  EXPECT_EQ(function.pass(query, icmp_error(with_last_byte_flipped(query), "192.0.2.1")).kind, kUnknown);
  EXPECT_EQ(function.leave(icmp_error(query, "192.0.2.1")).kind, kAnswer);
  EXPECT_EQ(Function(kNat).pass(query, icmp_error(query, "192.0.2.1", 28)).lacks, kReject);
}

TEST(Permissions, FragmentsMayBeCutAnywhere) {
  const Connection six = make_connection(kUdp, "fd00::5", 5353, "2001:db8::9", 53);
  for (const Connection& ends : {udp(kInner), six}) {
    std::vector<Frame> in = fragments(ends, 1480);
    std::ranges::reverse(in);
    const Frame whole = segment(ends, 0, 4000);
    EXPECT_EQ(Function(kNormalize).recut(in, fragments(ends, 576)), Counts(3, 0));
    EXPECT_EQ(Function(kNormalize).recut(in, {whole}), Counts(3, 0));
    EXPECT_EQ(Function(kNormalize).recut(in, {with_last_byte_flipped(whole)}), Counts(1, 1));
    EXPECT_EQ(Function(kNat).recut(in, fragments(ends, 1400)), Counts(0, 3));
  }
  EXPECT_EQ(Function(kNat).recut(fragments(udp(kInner), 1480), fragments(udp(kOuter), 1480)), Counts(3, 0));

  std::vector<Frame> scattered = fragments(udp(kInner), 1480);
  scattered[1] = fragments(udp(kInner), 1480, 10)[1];
  EXPECT_EQ(Function(kNormalize).recut(fragments(udp(kInner), 1480), scattered), Counts(2, 1));
}

TEST(Permissions, SegmentsMayBeCutAnywhereButEachByteLeavesOnce) {
  const std::vector<Frame> in{segment(kInner, 0, 100), segment(kInner, 100, 100), segment(kInner, 200, 100)};
  EXPECT_EQ(Function(kNormalize).recut(in, {segment(kInner, 0, 300)}), Counts(3, 0));
  EXPECT_EQ(Function(kNat | kNormalize).recut(in, {segment(kOuter, 0, 50), segment(kOuter, 50, 250)}),
            Counts(3, 0));
  EXPECT_EQ(Function(kNormalize).recut(in, {segment(kInner, 0, 150), segment(kInner, 140, 160)}),
            Counts(1, 1));
  EXPECT_EQ(Function(kNormalize).recut(in, {segment(kInner, 0, 301)}), Counts(0, 1));
  EXPECT_EQ(Function(kNormalize).recut(in, {segment(kInner, 0, 150, 0, kTcpAck | kTcpFin)}), Counts(0, 1));
  EXPECT_EQ(Function(kReject).recut(in, {segment(kInner, 0, 300)}), Counts(0, 1));
}

TEST(FieldCode, TheDifferenceOfTheFieldsAloneLeadsBack) {
  const Digester digester(Key{});
  FieldCode code(Key{});
  const auto read = [&](const Frame& frame) {
    Digested packet;
    const Parsed parsed = digester.digest(frame, packet);
    code.restate(digester, parsed, packet);
    return std::pair(packet, fields_of(parsed, packet.connection));
  };
  const auto [in, in_fields] = read(segment(kInner, 0, 100));
  const auto [out, out_fields] = read(with_ip_id(segment(kOuter, 0, 100, 0xfffffff0), 99));
  const Fields difference = in_fields - out_fields;
  EXPECT_NE(in.digest, out.digest);
  EXPECT_EQ(FieldCode::shifted_digest(out.digest, code.shift_of(difference).digest), in.digest);
  EXPECT_EQ(FieldCode::shifted_tag(out.tag, code.shift_of(difference).tag), in.tag);
  EXPECT_EQ(edited(out.connection, difference), in.connection);
  EXPECT_NE(read(with_last_byte_flipped(segment(kInner, 0, 100))).first.digest, in.digest);

  // A link must not be able to raise a field in one packet and lower it in another.
  const auto digest = [&](uint32_t from, uint16_t id) {
    return read(with_ip_id(segment(kInner, from, 9), id)).first.digest;
  };
  for (uint32_t from = 0; from < 1000; ++from)
    ASSERT_NE((digest(from, 5) + digest(from + 1, 5)) << 16, (digest(from, 4) + digest(from + 1, 6)) << 16);
}

}  // namespace
}  // namespace cw::packet::played

#include "packet/checksum.h"
#include "tests/permit/played_function.h"

// Packets that leave cut in other places.
namespace cw::packet::played::pieces_test {
namespace {

const Connection kSix = make_connection(kUdp, "fd00::5", 5353, "2001:db8::9", 53);

Frame fragment(uint32_t offset, Bytes data, uint16_t id = 7) {
  Connection hosts = hosts_of(kInner);
  hosts.proto = 200;
  return lab::rewritten(lab::build_frame({.connection = hosts, .payload = data, .ip_id = id}),
                        [&](Frame& bytes) { store_be16(&bytes[kIpAt + 6], 0x2000 | offset / 8); });
}

TEST(Pieces, AnOddFragmentThatLeavesUntouchedIsTied) {
  for (const Permissions allowed : {kNat, kNormalize}) {
    Function function(allowed);
    for (uint32_t each = 0; each < 600; ++each) {
      const Frame odd = each % 2 == 0 ? fragment(8 * each, {}) : fragment(0, stream(0, 8));
      ASSERT_EQ(function.pass(odd, odd).kind, kSame);
    }
  }
}

// Each of the last could be made of the small ones in thousands of ways, were it not for its last byte.
TEST(Pieces, ASearchThatRunsOutOfBudgetExcusesOnlyItsOwnPacket) {
  Function function(kNormalize);
  for (int copy = 0; copy < 1000; ++copy) function.enter(fragment(0, stream(0, 8)));
  for (uint32_t at = 8; at < 1400; at += 8) function.enter(fragment(at, stream(at, 8)));
  for (int each = 0; each < 200; ++each) {
    const Interior::Tie tie = function.leave(with_last_byte_flipped(fragment(0, stream(0, 1400))));
    ASSERT_EQ(tie.kind, kForgotten);
    ASSERT_EQ(tie.stands_for, 1);
  }
  EXPECT_EQ(function.pass(segment(kInner, 0, 50), segment(kInner, 0, 50)).kind, kSame);
  EXPECT_EQ(function.pass(segment(kInner, 50, 50), with_last_byte_flipped(segment(kInner, 50, 50))).kind,
            kUnknown);
}

TEST(Pieces, AnAnswerStaysRightHoweverManyPacketsOvertakeThem) {
  Connection outer = udp(kOuter);
  for (const auto& [ends, left] : {std::pair(udp(kInner), udp(kInner)), {udp(kInner), outer}, {kSix, kSix}}) {
    for (const bool backwards : {false, true}) {
      Function function(kNat | kNormalize);
      const auto spec = [](const Connection& each, uint16_t nth, uint16_t id) {
        return lab::PacketSpec{.connection = each, .payload = stream(nth, 1450), .ip_id = id};
      };
      for (uint16_t nth = 0; nth < 400; ++nth) function.enter(lab::build_frame(spec(ends, nth, nth)));
      for (uint32_t small = 0; small < 2000; ++small)
        function.pass(segment(kInner, small, 1), segment(kInner, small, 1));
      for (uint16_t nth = 0; nth < 400; ++nth) {
        std::vector<Frame> pieces = lab::build_fragments(spec(left, nth, 5000 + nth), 1000);
        if (backwards) std::ranges::reverse(pieces);
        ASSERT_EQ(function.recut({}, pieces), Counts(1, 0)) << nth;
      }
    }
  }
}

TEST(Pieces, ALongQueueOfSegmentsMayBeOvertakenAndCut) {
  for (const auto& [outer, offset] : {std::pair(kInner, 0U), {kOuter, 0xfffff000}}) {
    Function function(kNat | kNormalize);
    for (uint32_t from = 0; from < 7200; from += 12) function.enter(segment(kInner, from, 12));
    function.pass(segment(udp(kInner), 0, 1), segment(udp(kInner), 0, 1));
    for (uint32_t from = 0; from < 7200; from += 12) {
      ASSERT_EQ(function.recut({}, {segment(outer, from, 5, offset), segment(outer, from + 5, 7, offset)}),
                Counts(1, 0))
          << from;
    }
  }
}

Frame acking(uint32_t from, size_t size, uint32_t ack, uint16_t window = 512) {
  return lab::rewritten(segment(kInner, from, size), [&](Frame& bytes) {
    store_be32(&bytes[kIpAt + 28], ack);
    store_be16(&bytes[kIpAt + 34], window);
  });
}

TEST(Pieces, AJoinedSegmentHasTheAcknowledgementAndWindowOfOnePart) {
  const auto recut = [](const std::vector<Frame>& out) {
    Function function(kNormalize);
    function.pass(acking(0, 100, 1), acking(0, 100, 1));
    return function.recut({acking(100, 100, 10, 1), acking(200, 100, 20, 2)}, out);
  };
  for (const uint16_t part : {1, 2}) {
    EXPECT_EQ(recut({acking(100, 200, 10 * part, part)}), Counts(2, 0));
    EXPECT_EQ(recut({acking(100, 50, 10 * part, part), acking(150, 100, 10 * part, part),
                     acking(250, 50, 10 * part, part)}),
              Counts(2, 0));
  }
  EXPECT_EQ(recut({acking(100, 200, 30, 2)}), Counts(0, 1));
  EXPECT_EQ(recut({acking(100, 200, 20, 0)}), Counts(0, 1));
}

TEST(Pieces, TheirBytesGiveAnOffsetThatTheWitnessNeverSaw) {
  constexpr uint32_t kOffset = 123'456'789;
  const std::vector<Frame> in{segment(kInner, 0, 1400), segment(kInner, 1400, 1400)};
  for (const Connection& outer : {kInner, kOuter}) {
    std::vector<Frame> out;
    for (uint32_t from = 0; from < 2800; from += 700) out.push_back(segment(outer, from, 700, kOffset));
    EXPECT_EQ(Function(kNat | kNormalize).recut(in, out), Counts(2, 0));
    std::swap(out[0], out[1]);
    EXPECT_EQ(Function(kNat | kNormalize).recut(in, out), Counts(2, 0));
  }
}

TEST(Pieces, BytesThatFitInTwoPlacesGiveNone) {
  const auto zeros = [](uint32_t seq, size_t size) {
    return lab::build_frame(
        {.connection = kInner, .payload = Frame(size), .tcp_seq = seq, .tcp_flags = kTcpAck});
  };
  Function function(kNormalize);
  function.enter(zeros(1000, 1400));
  for (const uint32_t from : {700, 0}) EXPECT_EQ(function.leave(zeros(9000 + from, 700)).kind, kForgotten);
  EXPECT_TRUE(is_allowed(function.pass(segment(kInner, 1400, 50), segment(kInner, 1400, 50, 8000))));
}

// A datagram of this protocol in fragments, from its header and the same payload.
std::vector<Frame> fragments_with(uint8_t proto, Frame header) {
  std::ranges::copy(stream(0, 3000), std::back_inserter(header));
  Connection hosts = hosts_of(kInner);
  hosts.proto = kSctp;
  std::vector<Frame> frames =
      lab::build_fragments({.connection = hosts, .payload = header, .ip_id = 9}, 1200);
  for (Frame& frame : frames) frame[kIpAt + 9] = proto;
  return frames;
}

Frame tcp_header(size_t options, uint32_t offset = 0) {
  const Frame bare = segment(kInner, 0, 0, offset);
  Frame header(bare.begin() + kIpAt + kIpv4Size, bare.begin() + kIpAt + kIpv4Size + kTcpSize);
  header[12] = (kTcpSize + options) / 4 << 4;
  header.resize(kTcpSize + options, 1);
  return header;
}

TEST(Pieces, N346_OptionsOfAnotherLengthInFragmentsAreNeitherAllowedNorAccused) {
  for (const bool backwards : {false, true}) {
    for (const auto& [before, after] : {std::pair(12, 0), {0, 4}}) {
      std::vector<Frame> out = fragments_with(kTcp, tcp_header(after));
      if (backwards) std::ranges::reverse(out);
      EXPECT_EQ(Function(kNormalize).recut(fragments_with(kTcp, tcp_header(before)), out), Counts(0, 0));
      EXPECT_EQ(Function(kNat).recut(fragments_with(kTcp, tcp_header(before)), out), Counts(0, 3));
    }
  }
  std::vector<Frame> altered = fragments_with(kTcp, tcp_header(0));
  altered[1][100] ^= 1;
  EXPECT_EQ(Function(kNormalize).recut(fragments_with(kTcp, tcp_header(12)), altered).second, 1);
}

TEST(Pieces, N346_NorIsAShiftedSegmentWhoseFragmentsWereGivenUp) {
  Function function({.allowed = kNormalize, .most_bytes = 1});
  const Frame whole = segment(kInner, 0, 3000, 500);
  EXPECT_EQ(function.recut(fragments_with(kTcp, tcp_header(0)), {whole}), Counts(0, 0));
}

TEST(Pieces, K27_NorAreNewSctpPortsInFragments) {
  const auto sctp = [](uint8_t port) {
    return fragments_with(kSctp, {0, port, 0, 9, 1, 2, 3, 4, port, 0, 0, 0});
  };
  EXPECT_EQ(Function(kNat).recut(sctp(1), sctp(2)), Counts(2, 0));
  EXPECT_EQ(Function(kNormalize).recut(sctp(1), sctp(2)).second, 1);
}

TEST(Pieces, OneThatBeginsWithBytesFromBeforeTheWitnessExcusesThoseThatItHolds) {
  for (const Nanos began : {kSecond, kLongAgo}) {
    Function function({.allowed = kNormalize, .began = began});
    for (const uint32_t from : {500, 700}) function.enter(segment(kInner, from, 200));
    const Interior::Tie tie = function.leave(segment(kInner, 400, 305));
    EXPECT_EQ(tie.kind, began == kSecond ? kForgotten : kUnknown);
    EXPECT_EQ(tie.stands_for, began == kSecond ? 2 : 0);
  }
}

Frame with_ip_options(const Frame& frame, const Frame& options) {
  return lab::rewritten(frame, [&](Frame& bytes) {
    bytes.insert(bytes.begin() + kIpAt + kIpv4Size, options.begin(), options.end());
    bytes[kIpAt] += options.size() / 4;
    store_be16(&bytes[kIpAt + 2], bytes.size() - kIpAt);
  });
}

TEST(Pieces, IpOptionsGoWithTheFragmentsThatNeedThem) {
  const Frame all{0x94, 4, 0, 0, 0x07, 3, 4, 1};  // Router alert is copied, and record route is not.
  const Frame copied{0x94, 4, 0, 0, 1, 1, 1, 1};
  const Frame whole = with_ip_options(with_ip_id(segment(udp(kInner), 0, 4000), 9), all);
  const auto cut = [](const Frame& first, const Frame& others) {
    std::vector<Frame> pieces = fragments(udp(kInner), 1480);
    for (Frame& piece : pieces) piece = with_ip_options(piece, &piece == pieces.data() ? first : others);
    return pieces;
  };
  EXPECT_EQ(Function(kNormalize).recut({whole}, cut(all, copied)), Counts(1, 0));
  EXPECT_EQ(Function(kNormalize).recut(cut(all, copied), {whole}), Counts(3, 0));
  EXPECT_EQ(Function(kNormalize).recut({whole}, cut(copied, copied)), Counts(0, 1));
  EXPECT_EQ(Function(kNormalize).recut({whole}, cut(all, {1, 1, 1, 1})), Counts(0, 2));
}

Frame with_extension(Frame frame, size_t after, uint8_t type, uint8_t option = 1) {
  const Frame header{
      std::exchange(frame[kIpAt + (after == 0 ? 6 : kIpv6Size)], type), 0, option, 4, 0, 0, 0, 0};
  frame.insert(frame.begin() + kIpAt + kIpv6Size + after, header.begin(), header.end());
  store_be16(&frame[kIpAt + 4], frame.size() - kIpAt - kIpv6Size);
  return frame;
}

TEST(Pieces, AnExtensionHeaderIsRepeatedOrCutWithTheRest) {
  constexpr uint8_t kOptions = 60;
  const Frame whole = with_extension(segment(kSix, 0, 4000), 0, kOptions);
  for (const uint8_t option : {1, 2}) {
    std::vector<Frame> repeated = fragments(kSix, 1200);
    for (Frame& piece : repeated) piece = with_extension(piece, 0, kOptions, option);
    EXPECT_EQ(Function(kNormalize).recut({whole}, repeated), option == 1 ? Counts(1, 0) : Counts(0, 4));
  }
  Connection hosts = hosts_of(kSix);
  hosts.proto = kOptions;
  const std::vector<Frame> cut = lab::build_fragments(
      {.connection = hosts, .payload = Bytes(whole).subspan(kIpAt + kIpv6Size), .ip_id = 3}, 1200);
  EXPECT_EQ(Function(kNormalize).recut({whole}, cut), Counts(1, 0));
  EXPECT_EQ(Function(kNormalize).recut(cut, {whole}), Counts(4, 0));
}

TEST(Pieces, FragmentsThatPassOneAtATimeMustStayTogether) {
  const std::vector<Frame> in = fragments(udp(kInner), 1480);
  Function function(kNat);
  EXPECT_TRUE(is_allowed(function.pass(in[0], fragments(udp(kOuter), 1480)[0])));
  Connection elsewhere = udp(kOuter);
  elsewhere.dest[3] = 1;
  EXPECT_EQ(function.pass(in[1], fragments(elsewhere, 1480)[1]).kind, kUnknown);
  EXPECT_TRUE(is_allowed(function.pass(in[2], fragments(udp(kOuter), 1480)[2])));
}

// An IPv4 packet in fragments of so many bytes, or whole if it has no more. A router may cut it.
std::vector<Frame> in_fragments(const Frame& whole, size_t piece, uint16_t id) {
  constexpr size_t kBody = kIpAt + kIpv4Size;
  std::vector<Frame> pieces;
  for (size_t at = kBody; at < whole.size(); at += piece) {
    const size_t end = std::min(at + piece, whole.size());
    Frame& frame = pieces.emplace_back(whole.begin(), whole.begin() + kBody);
    frame.insert(frame.end(), whole.begin() + at, whole.begin() + end);
    store_be16(&frame[kIpAt + 2], frame.size() - kIpAt);
    store_be16(&frame[kIpAt + 4], id);
    store_be16(&frame[kIpAt + 6], (at - kBody) / 8 | (end < whole.size() ? 0x2000 : 0));
    write_checksum(&frame[kIpAt + 10], Bytes(frame).subspan(kIpAt, kIpv4Size), 0);
  }
  return pieces;
}

// The sizes of the fragments that enter and that leave: cut, joined, kept, and cut anew.
constexpr std::array<std::pair<size_t, size_t>, 4> kCuts{{{2000, 800}, {800, 2000}, {800, 800}, {800, 400}}};

Frame normalized(const Connection& ends, uint32_t from, uint32_t offset) {
  return lab::rewritten(with_mss(segment(ends, from, 1200, offset), 1400),
                        [](Frame& bytes) { store_be32(&bytes[kIpAt + 28], 555); });
}

TEST(Pieces, ASegmentInFragmentsMayBeNormalized) {
  for (const auto& [in_size, out_size] : kCuts) {
    for (const Connection& outer : {kInner, kOuter}) {
      for (const uint16_t id_shift : {0, 100}) {
        Function function(outer == kInner ? kNormalize : kNat | kNormalize);
        for (uint16_t nth = 1; nth < 4; ++nth) {
          const std::vector<Frame> in =
              in_fragments(with_mss(segment(kInner, 1200 * nth, 1200), 1460), in_size, nth);
          EXPECT_EQ(function.recut(
                        in, in_fragments(normalized(outer, 1200 * nth, 99'999), out_size, nth + id_shift)),
                    Counts(in.size(), 0))
              << in_size << " to " << out_size << ", id + " << id_shift << ", segment " << nth;
        }
      }
    }
  }
}

TEST(Pieces, ASegmentInFragmentsKeepsItsOffsetAndTheRestOfItsHeader) {
  const Frame honest = normalized(kInner, 1200, 99'999);
  Frame spoilt = honest;
  spoilt[kIpAt + 36] ^= 1;
  const Frame narrowed = lab::rewritten(honest, [](Frame& bytes) { bytes[kIpAt + 34] ^= 1; });
  for (const auto& [in_size, out_size] : kCuts) {
    const std::vector<Frame> in = in_fragments(with_mss(segment(kInner, 1200, 1200), 1460), in_size, 2);
    for (const Frame& out : {normalized(kInner, 1200, 88'888), spoilt, narrowed}) {
      Function function(kNormalize);
      ASSERT_TRUE(
          is_allowed(function.pass(with_mss(segment(kInner, 0, 1200), 1460), normalized(kInner, 0, 99'999))));
      EXPECT_GT(function.recut(in, in_fragments(out, out_size, 2)).second, 0)
          << in_size << " to " << out_size;
    }
    EXPECT_GT(Function(kNat).recut(in, in_fragments(honest, out_size, 2)).second, 0);
  }
}

// It would land on other bytes of the stream.
TEST(Pieces, NoSegmentOfAShiftedStreamMayKeepItsNumbers) {
  const auto shifting = [] {
    auto function = std::make_unique<Function>(kNormalize);
    function->pass(segment(kInner, 0, 100), segment(kInner, 0, 100, 1000));
    return function;
  };
  const Frame next = in_fragments(segment(kInner, 100, 1200), 2000, 1)[0];
  EXPECT_EQ(shifting()->pass(next, next).kind, kRefused);
  for (const size_t piece : {16, 800})
    EXPECT_GT(shifting()->recut({next}, in_fragments(next, piece, 1)).second, 0) << piece;
  EXPECT_EQ(shifting()->pass(reset(kInner, 5), reset(kInner, 5)).kind, kSame);

  const auto slow = shifting();
  slow->enter(next);
  slow->now += 2 * Interior::kMemory;
  EXPECT_EQ(slow->leave(next).kind, kRefused);

  const auto anew = shifting();
  for (const Frame& frame : {segment(kInner, 99, 0, 0, kTcpSyn), next})
    EXPECT_EQ(anew->pass(frame, frame).kind, kSame);
}

// The new address has the old one's sum, so no byte of the segment changes.
TEST(Pieces, ACutThroughTheTcpHeaderHidesNoOtherTranslation) {
  Connection thief = kInner;
  std::swap(thief.dest[0], thief.dest[2]);
  const Frame next = in_fragments(segment(kInner, 100, 100), 2000, 1)[0];
  for (const size_t piece : {8, 16}) {
    for (const Connection& ends : {kInner, thief}) {
      Function function(kNat | kNormalize);
      function.pass(segment(kInner, 0, 100), segment(kInner, 0, 100));
      const Counts counts = function.recut({next}, in_fragments(segment(ends, 100, 100), piece, 1));
      EXPECT_EQ(counts == Counts(1, 0), ends == kInner) << piece;
    }
  }
}

TEST(Pieces, AFirstFragmentCannotStayAsItIsOnceTheRestWentElsewhere) {
  const std::vector<Frame> in = fragments(udp(kInner), 2400);
  Function function(kNat);
  EXPECT_TRUE(is_allowed(function.pass(in[1], fragments(udp(kOuter), 2400)[1])));
  EXPECT_EQ(function.pass(in[0], in[0]).kind, kRefused);
}

TEST(Pieces, TwoDatagramsCannotLeaveAsOne) {
  const auto datagram = [](uint32_t from, uint16_t id) {
    return in_fragments(segment(udp(kInner), from, 1200), 800, id);
  };
  for (const uint16_t id : {7, 2, 8}) {
    Function function(kNormalize);
    const uint16_t first_id = id == 2 ? 2 : 7;
    EXPECT_TRUE(is_allowed(function.pass(datagram(0, 1)[0], datagram(0, first_id)[0])));
    EXPECT_EQ(is_allowed(function.pass(datagram(50, 2)[1], datagram(50, id)[1])), id != first_id) << id;
  }
}

// Its second fragment would overlap the first.
TEST(Pieces, AFirstFragmentWhoseOptionsGrowIsNeverAllowed) {
  const Frame whole = segment(kInner, 0, 1200);
  Frame grown = in_fragments(whole, 800, 1)[0];
  grown.insert(grown.begin() + kIpAt + 40, 8, 0);
  grown[kIpAt + 32] = 7 << 4;
  store_be16(&grown[kIpAt + 2], grown.size() - kIpAt);
  // Until its datagram has left whole, nothing shows that the later bytes do not move too.
  Function function(kNormalize);
  function.recut(in_fragments(whole, 800, 1), {});
  EXPECT_EQ(function.leave(grown).kind, kForgotten);
}

Frame udp_lite(const Connection& ends) {
  Frame frame = segment(udp(ends), 0, 1200);
  frame[kIpAt + 9] = 136;
  write_checksum(&frame[kIpAt + 26], Bytes(frame).subspan(kIpAt + kIpv4Size),
                 sum_pseudo_header(parse(frame)));
  return frame;
}

TEST(Pieces, UdpLiteMayBeTranslatedButNotSpoilt) {
  Frame spoilt = udp_lite(kOuter);
  spoilt[kIpAt + 26] ^= 1;
  for (const size_t in_size : {800, 2000}) {
    for (const size_t out_size : {800, 2000}) {
      const std::vector<Frame> in = in_fragments(udp_lite(kInner), in_size, 1);
      EXPECT_EQ(Function(kNat | kNormalize).recut(in, in_fragments(udp_lite(kOuter), out_size, 1)),
                Counts(in.size(), 0));
      EXPECT_GT(Function(kNat | kNormalize).recut(in, in_fragments(spoilt, out_size, 1)).second, 0);
    }
  }
}

// A sender resends bytes in other segments, and the function cuts some and passes others as they are.
TEST(Pieces, ResentSegmentsThatOverlapMayBeCutInAnyOrder) {
  const std::vector<std::pair<uint32_t, uint32_t>> sent{
      {0, 1000}, {0, 500}, {0, 1000}, {250, 1000}, {500, 1500}};
  for (size_t a = 0; a < sent.size(); ++a) {
    for (size_t b = 0; b < sent.size(); ++b) {
      for (uint32_t cuts = 0; cuts < 4; ++cuts) {
        for (const bool swaps : {false, true}) {
          std::vector<Frame> in;
          std::vector<Frame> out;
          for (const size_t nth : {0, 1}) {
            const auto [from, to] = sent[nth == 0 ? a : b];
            in.push_back(with_ip_id(acking(from, to - from, 10 + nth), 1 + nth));
            const uint32_t piece = (cuts >> nth & 1) != 0 ? 250 : to - from;
            std::vector<Frame> pieces;
            for (uint32_t at = from; at < to; at += piece)
              pieces.push_back(with_ip_id(acking(at, piece, 10 + nth), 1 + nth));
            out.insert(swaps ? out.begin() : out.end(), pieces.begin(), pieces.end());
          }
          EXPECT_EQ(Function(kNormalize).recut(in, out), Counts(2, 0))
              << a << " and " << b << ", cuts " << cuts << ", swaps " << swaps;
        }
      }
    }
  }
}

Frame with_dont_fragment(const Frame& frame) {
  return lab::rewritten(frame, [&](Frame& bytes) { bytes[kIpAt + 6] |= 0x40; });
}

TEST(Fragments, N2424_APacketMayBeCutOnceItsFlagIsCleared) {
  for (const Connection& ends : {udp(kInner), kInner}) {
    const Frame whole =
        with_dont_fragment(lab::build_frame({.connection = ends, .payload = stream(0, 4000), .ip_id = 9}));
    std::vector<Frame> cut = fragments(ends, 1480);
    EXPECT_EQ(Function(kNormalize).recut({whole}, cut), Counts(1, 0));
    EXPECT_EQ(Function(kNat).recut({whole}, cut), Counts(0, 3));
    EXPECT_EQ(Function({.allowed = kNormalize, .most_bytes = 1}).recut({whole}, cut), Counts(0, 0));
    for (Frame& fragment : cut) fragment = with_dont_fragment(fragment);
    EXPECT_EQ(Function(kNormalize).recut({whole}, cut), Counts(0, 3));
  }
}

}  // namespace
}  // namespace cw::packet::played::pieces_test

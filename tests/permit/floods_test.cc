#include <gtest/gtest-spi.h>

#include "tests/permit/played_function.h"

// What is excused once a witness has had to give packets up, or has more than it can search.
namespace cw::packet::played {
namespace {

const Connection kFlooder = from_port(kInner, 666);
constexpr std::array<Permissions, 2> kNormalizers{kNormalize, kNat | kNormalize};

const Connection& outer(Permissions allowed) { return (allowed & kNat) != 0 ? kOuter : kInner; }

Frame bare(const Connection& ends, uint32_t seq) {
  return lab::build_frame({.connection = ends, .tcp_seq = seq});
}

// Each `nth` has other bytes.
std::vector<Frame> datagram(const Connection& ends, uint16_t nth, size_t piece, size_t size = 1200) {
  const lab::PacketSpec spec{.connection = udp(ends), .payload = stream(nth % 4000, size), .ip_id = nth};
  return piece > size ? std::vector<Frame>{lab::build_frame(spec)} : lab::build_fragments(spec, piece);
}

// One that a router may cut.
Frame cuttable(const Frame& frame) {
  return lab::rewritten(frame, [](Frame& bytes) { bytes[kIpAt + 6] &= ~0x40; });
}

void block_a_flood(Function& function, uint16_t packets) {
  for (uint16_t nth = 1; nth <= packets; ++nth) {
    function.enter(segment(kFlooder, nth % 4000, 1000));
    function.enter(cuttable(datagram(kFlooder, nth, 2000)[0]));
    for (const Frame& fragment : datagram(kFlooder, nth, 800, 1100)) function.enter(fragment);
    function.interior.forget(function.now);
  }
}

bool is_accused(const Interior::Tie& tie) {
  return tie.kind == kUnknown || std::ranges::any_of(tie.entered, &Interior::Packet::altered);
}

void expect_changes_to_be_told(Function& function, const Connection& ends) {
  EXPECT_TRUE(is_allowed(function.pass(segment(kInner, 0, 100), segment(ends, 0, 100))));
  EXPECT_TRUE(
      is_accused(function.pass(segment(kInner, 100, 99), with_last_byte_flipped(segment(ends, 100, 99)))));
  for (uint16_t nth = 5001; nth < 5020; ++nth) {
    const Frame altered = with_last_byte_flipped(datagram(ends, nth, 2000, 300)[0]);
    EXPECT_TRUE(is_accused(function.pass(datagram(kInner, nth, 2000, 300)[0], altered)));
  }
  for (uint16_t nth = 6001; nth < 6020; ++nth) {
    std::vector<Frame> pieces = datagram(ends, nth, 200, 300);
    pieces[1].back() ^= 1;
    EXPECT_EQ(function.pass(cuttable(datagram(kInner, nth, 2000, 300)[0]), pieces[0]).kind, kPiece);
    EXPECT_TRUE(is_accused(function.leave(pieces[1])));
  }
}

TEST(Floods, OneThatFillsTheWitnessExcusesNoChangeToAnotherConnection) {
  for (const Permissions allowed : kNormalizers) {
    Function function({.allowed = allowed, .most_bytes = 100'000});
    block_a_flood(function, 1000);
    expect_changes_to_be_told(function, outer(allowed));
  }
}

TEST(Floods, OneOfFragmentsLeavesTheBudgetToSearchWith) {
  for (const Permissions allowed : kNormalizers) {
    Function function(allowed);
    block_a_flood(function, 20'000);
    expect_changes_to_be_told(function, outer(allowed));
  }
}

TEST(Floods, AConnectionsBlockedSegmentsExcuseNoChangeFurtherOn) {
  Function function({.allowed = kNormalize, .most_bytes = 100'000});
  function.pass(segment(kInner, 0, 100), segment(kInner, 0, 100));
  function.enter(segment(kInner, 100, 1000));
  block_a_flood(function, 100);
  const Frame later = segment(kInner, 7000, 100);
  EXPECT_TRUE(is_accused(function.pass(later, with_last_byte_flipped(later))));
}

TEST(Floods, AFullTableExcusesOnlyThePacketsThatItGaveUp) {
  Function function({.allowed = kNat, .most_bytes = 0});
  for (uint32_t each = 0; each < Forgotten::kMostTraces + 3; ++each) {
    function.enter(bare(kInner, each));
    function.interior.forget(function.now);
  }
  EXPECT_EQ(function.leave(segment(kOuter, 0, 9)).kind, kUnknown);
  EXPECT_EQ(function.leave(bare(kOuter, 9'999'999)).kind, kUnknown);
  for (const TieKind kind : {kForgotten, kUnknown}) {
    for (uint32_t each = 0; each < 3; ++each) EXPECT_EQ(function.leave(bare(kOuter, each)).kind, kind);
  }
}

TEST(Floods, ASegmentThatWasGivenUpMayStillBeCut) {
  Function function({.allowed = kNormalize, .most_bytes = 0});
  function.enter(segment(kInner, 0, 1000));
  EXPECT_EQ(function.leave(segment(kFlooder, 0, 500)).kind, kUnknown);
  for (const uint32_t from : {0, 500}) EXPECT_EQ(function.leave(segment(kInner, from, 500)).kind, kForgotten);
  EXPECT_EQ(function.leave(segment(kInner, 1000, 500)).kind, kUnknown);
}

// The flood comes after so many of its fragments have entered, or else after the first piece has left.
void expect_no_accusation(Permissions allowed, const std::vector<Frame>& in, const std::vector<Frame>& out,
                          size_t before_flood) {
  Function function({.allowed = allowed, .most_bytes = 100'000});
  for (size_t nth = 0; nth < in.size(); ++nth) {
    function.enter(in[nth]);
    if (nth + 1 == before_flood) block_a_flood(function, 100);
  }
  for (const Frame& piece : out) {
    EXPECT_FALSE(is_accused(function.leave(piece)));
    if (std::exchange(before_flood, 1) == 0) block_a_flood(function, 100);
  }
}

TEST(Floods, ADatagramThatWasGivenUpMayStillBeCutOrJoined) {
  for (const Permissions allowed : kNormalizers) {
    for (const size_t from : {400, 2000}) {
      for (const size_t to : {size_t{256}, 2400 - from}) {
        std::vector<Frame> in = datagram(kInner, 7000, from);
        if (in.size() == 1) in[0] = cuttable(in[0]);
        for (size_t run = 0; run < 2 * (in.size() + 1); ++run) {
          SCOPED_TRACE(fmt::format("allowed {}, from {} to {}, run {}", allowed, from, to, run));
          std::ranges::reverse(in);
          std::vector<Frame> out = datagram(outer(allowed), 7000, to);
          if (out.size() == 1) out[0] = cuttable(out[0]);
          expect_no_accusation(allowed, in, out, run / 2);
        }
      }
    }
  }
}

// Without checksums, datagrams of one length open alike.
TEST(Floods, ADatagramThatIsCutLeavesTheExcuseOfOneThatIsJoined) {
  const auto unchecked = [](const Connection& ends, uint16_t nth, size_t piece) {
    std::vector<Frame> frames = datagram(from_port(ends, nth), nth, piece);
    frames[0] = cuttable(frames[0]);
    store_be16(&frames[0][kIpAt + kIpv4Size + 6], 0);
    return frames;
  };
  Function function({.allowed = kNat | kNormalize, .most_bytes = 0});
  function.recut(unchecked(kInner, 1, 2000), {});
  function.recut(unchecked(kInner, 2, 800), {});
  for (const auto& [nth, piece] : {std::pair(1, 800), {2, 2000}}) {
    for (const Frame& frame : unchecked(kOuter, nth, piece))
      EXPECT_EQ(function.leave(frame).kind, kForgotten);
  }
}

TEST(Floods, APacketThatWasRejectedAndGivenUpMayNotLeave) {
  Function function({.allowed = kReject, .most_bytes = 100'000});
  EXPECT_EQ(function.pass(segment(kInner, 0, 100), reset(reversed(kInner), 77)).kind, kAnswer);
  block_a_flood(function, 100);
  EXPECT_EQ(function.leave(segment(kInner, 0, 100)).kind, kRefused);
}

TEST(Floods, OneOfConnectionsDoesNotFreeANatToRedirectAnother) {
  Function function(kNat);
  const auto pass = [&](uint16_t port, uint32_t from, const Connection& ends) {
    return function.pass(segment(from_port(kInner, port), from, 10),
                         segment(from_port(ends, port), from, 10));
  };
  for (const uint16_t port : {1, 2}) {
    for (const uint32_t from : {0, 10}) pass(port, from, kOuter);
  }
  for (uint32_t nth = 0; nth < 2 * RecentTable<int>::kGeneration; ++nth) {
    Connection ends = from_port(udp(kInner), nth);
    ends.dest_port = nth >> 16;
    function.pass(bare(ends, 0), bare(ends, 0));
  }
  Connection elsewhere = kOuter;
  elsewhere.dest_port = 9;
  EXPECT_TRUE(is_allowed(pass(1, 20, kOuter)));
  EXPECT_TRUE(is_in_doubt(pass(2, 20, elsewhere)));
}

TEST(Translations, ASynThatTakesAConnectionsEndsDoesNotFreeANatToRedirectIt) {
  Function function(kNat);
  function.pass(segment(kInner, 0, 10), segment(kOuter, 0, 10));
  for (const Connection& ends : {reversed(kInner), from_port(kOuter, 7)})
    function.pass(segment(kFlooder, 0, 0, 0, kTcpSyn), segment(ends, 0, 0, 0, kTcpSyn));
  Connection elsewhere = kOuter;
  elsewhere.dest_port = 9;
  EXPECT_TRUE(is_accused(function.pass(segment(kInner, 10, 10), segment(elsewhere, 10, 10))));
  EXPECT_TRUE(is_allowed(function.pass(segment(kInner, 20, 10), segment(kOuter, 20, 10))));
}

TEST(Translations, ALiveConnectionDoesNotPassForTheAnswersToAnother) {
  for (const Nanos silence : {Nanos{0}, Translations::kShortestMemory}) {
    Function function(kNat);
    function.pass(segment(udp(kInner), 0, 10), segment(udp(kInner), 0, 10));
    function.now += silence;
    function.pass(segment(udp(kFlooder), 10, 10), segment(udp(reversed(kInner)), 10, 10));
    const Interior::Tie tie =
        function.pass(segment(udp(kInner), 20, 10), segment(udp(reversed(kFlooder)), 20, 10));
    EXPECT_EQ(is_in_doubt(tie), silence == 0);
  }
}

TEST(Translations, APingAndTheAnswerToAnotherWithItsIdAreTwoConnections) {
  const auto echo = [](Connection ends, uint8_t type) {
    ends.proto = kIcmp;
    return lab::rewritten(segment(ends, 0, 10), [&](Frame& bytes) {
      bytes[kIpAt + kIpv4Size] = type;
      store_be16(&bytes[kIpAt + kIpv4Size + 4], 1);
    });
  };
  Function function(kNat);
  EXPECT_TRUE(is_allowed(function.pass(echo(kInner, 0), echo(kInner, 0))));
  EXPECT_TRUE(is_allowed(function.pass(echo(kInner, 8), echo(kOuter, 8))));
}

// A NAT translates one packet of the connection, and after a silence lets this one out as it came. The tie
// points into the function, which lasts to the end of the caller's statement.
Interior::Tie leak(const Connection& inner, const Connection& outer, const Frame& frame, Nanos silence = 0,
                   Function&& function = Function(kNat)) {
  function.pass(segment(inner, 0, 10), segment(outer, 0, 10));
  function.now += silence;
  return function.pass(frame, frame);
}

TEST(Translations, APacketThatANatLeavesUntranslatedIsInDoubt) {
  for (const auto& [inner, outer] : {std::pair(kInner, kOuter), {udp(kInner), udp(kOuter)}}) {
    for (const Nanos silence : {Nanos{0}, 3 * kSecond}) {
      for (const Connection& ends : {inner, reversed(outer)}) {
        Frame frame = segment(ends, 10, 10);
        if (inner.proto == kUdp && silence == 0) frame.back() ^= 1;  // Its checksum is wrong.
        const Interior::Tie tie = leak(inner, outer, frame, silence);
        EXPECT_TRUE(tie.stays_in_doubt);
        EXPECT_NE(tie.kind, kRefused);
      }
    }
    EXPECT_TRUE(is_allowed(leak(inner, outer, segment(from_port(inner, 7), 10, 10))));
  }
}

TEST(Translations, SoIsOneThatWasGivenUp) {
  Function function(kNat);
  function.pass(segment(udp(kInner), 0, 10), segment(udp(kOuter), 0, 10));
  function.enter(segment(udp(kInner), 10, 10));
  function.now += Interior::kMemory + kSecond;
  EXPECT_TRUE(function.leave(segment(udp(kInner), 10, 10)).stays_in_doubt);
}

TEST(Translations, ANatMayNotStopTranslatingBareSegments) {
  for (const Connection& ends : {kInner, reversed(kOuter)}) {
    for (const uint8_t flags : {0, +kTcpFin, +kTcpRst})
      EXPECT_TRUE(leak(kInner, kOuter, segment(ends, 10, 0, 0, kTcpAck | flags)).stays_in_doubt);
    EXPECT_TRUE(leak(kInner, kOuter, segment(ends, 10, 0), 60 * kSecond).stays_in_doubt);
  }
  EXPECT_TRUE(leak(kInner, kOuter, segment(reversed(kOuter), 10, 0, 0, kTcpAck | kTcpSyn)).stays_in_doubt);
}

TEST(Translations, BareSegmentsMayPassUntranslatedAfterTheirConnectionsEnd) {
  const auto passes = [](uint8_t answer, Nanos silence, uint8_t late) {
    Function function(kNat);
    function.pass(segment(kInner, 0, 10), segment(kOuter, 0, 10));
    function.pass(segment(reversed(kOuter), 0, 0, 0, kTcpAck | answer),
                  segment(reversed(kInner), 0, 0, 0, kTcpAck | answer));
    function.now += silence;
    const Frame frame = segment(kInner, 10, 0, 0, kTcpAck | late);
    return is_allowed(function.pass(frame, frame));
  };
  for (const uint8_t late : {0, +kTcpFin, +kTcpRst}) {
    EXPECT_TRUE(passes(kTcpRst, 0, late));
    EXPECT_TRUE(passes(kTcpFin, 61 * kSecond, late));
    EXPECT_EQ(passes(kTcpFin, 0, late), late == kTcpRst);
    EXPECT_EQ(passes(0, 61 * kSecond, late), late != 0);
  }
}

TEST(Translations, ANatMayNotStopTranslatingUdp) {
  for (const Connection& ends : {udp(kInner), reversed(udp(kOuter))})
    EXPECT_EQ(leak(udp(kInner), udp(kOuter), segment(ends, 10, 10)).kind, kRefused);
}

TEST(Translations, OneThatALookalikeMayHaveTaughtAccusesNobody) {
  const Frame next = segment(udp(kInner), 10, 10);
  EXPECT_TRUE(
      leak(udp(kInner), udp(kOuter), next, 0, Function({.allowed = kNat, .began = 0})).stays_in_doubt);
  Function given_up({.allowed = kNat});
  given_up.enter(segment(udp(kOuter), 0, 10));
  given_up.now += Interior::kMemory + kSecond;
  EXPECT_TRUE(leak(udp(kInner), udp(kOuter), next, 0, std::move(given_up)).stays_in_doubt);
}

TEST(Translations, APacketFromBeforeTheFirstTranslationAccusesNobody) {
  Function function(kNat);
  const Frame early = segment(reversed(udp(kOuter)), 10, 10);
  function.enter(early);
  function.now += kMillisecond;
  function.pass(segment(udp(kInner), 0, 10), segment(udp(kOuter), 0, 10));
  EXPECT_NE(function.leave(early).kind, kRefused);
}

TEST(Translations, Open_N409_ANatThatStopsTranslatingTcpIsTold) {
  const TieKind kind = leak(kInner, kOuter, segment(kInner, 10, 10)).kind;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kind, kRefused), "");
}

// Three segments were inside at the restart, and each looks like the one that enters as it leaves.
TEST(Misses, APacketThatAnUnseenOneWasTakenForIsNotAccused) {
  const auto nth = [](uint32_t number) {
    return lab::build_frame(
        {.connection = kInner, .payload = stream(100 * (number % 3), 100), .tcp_seq = 100 * number});
  };
  Function function({.allowed = kNormalize, .began = kSecond});
  for (uint32_t number = 0; number < 100; ++number) {
    if (number < 97) function.enter(nth(number + 3));
    const Interior::Tie tie = function.leave(nth(number));
    EXPECT_TRUE(number < 6 ? !is_accused(tie) : tie.kind == kSame) << number;
    function.now += kSecond / 10;
  }
  EXPECT_TRUE(is_accused(function.leave(nth(99))));
  EXPECT_TRUE(is_accused(function.pass(segment(kInner, 0, 50), segment(kInner, 0, 50, 300))));
}

// The same through a function that shifts the stream.
int accused_among_shifted_lookalikes(bool has_ids) {
  const auto nth = [&](uint32_t number, uint32_t offset) {
    return lab::build_frame({.connection = kInner,
                             .payload = stream(100 * (number % 3), 100),
                             .ip_id = static_cast<uint16_t>(has_ids ? number + 1 : 0),
                             .tcp_seq = 100 * number + offset});
  };
  Function function({.allowed = kNormalize, .began = kSecond});
  int accused = 0;
  for (uint32_t number = 0; number < 100; ++number) {
    if (number < 97) function.enter(nth(number + 3, 0));
    accused += is_accused(function.leave(nth(number, 50'000))) ? 1 : 0;
    function.now += kSecond / 10;
  }
  return accused;
}

TEST(Misses, NorIsOneThatIsShifted) {
  for (const bool has_ids : {true, false}) EXPECT_EQ(accused_among_shifted_lookalikes(has_ids), 0);
}

TEST(Misses, OneThatMayBeUnseenTeachesNoOffset) {
  Function function({.allowed = kNormalize, .began = kSecond});
  const auto pass = [&](uint32_t from, uint32_t offset) {
    return function.pass(segment(kInner, from, 50), segment(kInner, from, 50, offset));
  };
  pass(0, 700);
  function.now += Interior::kMemory;
  EXPECT_TRUE(is_allowed(pass(50, 900)));
  EXPECT_TRUE(is_accused(pass(100, 700)));
}

TEST(Misses, NoPieceOfAShiftedStreamIsAccusedWhileItsOffsetCannotBeLearned) {
  Function function({.allowed = kNormalize, .began = kSecond});
  for (uint32_t from = 0; from < 7900; from += 100, function.now += 80 * kMillisecond) {
    function.enter(segment(kInner, from, 100));
    for (const uint32_t part : {0, 50})
      EXPECT_FALSE(is_accused(function.leave(segment(kInner, from + part, 50, 700))));
  }
  EXPECT_TRUE(is_allowed(function.pass(segment(kInner, 7900, 100), segment(kInner, 7900, 100, 700))));
}

TEST(Misses, AnUnseenFragmentUsesUpNoOtherDatagram) {
  Function function({.allowed = kNormalize, .began = kSecond});
  const std::vector<Frame> seen = datagram(kInner, 200, 800);
  for (const Frame& fragment : seen) function.enter(fragment);
  for (const Frame& fragment : datagram(kInner, 100, 800))
    EXPECT_TRUE(function.leave(fragment).entered.empty());
  for (const Frame& fragment : seen) EXPECT_TRUE(is_allowed(function.leave(fragment)));
}

TEST(Misses, ASynAmongThemMayHaveChangedOneConnectionsOffsets) {
  Function function(kNormalize);
  const auto pass = [&](uint16_t port, uint32_t from, uint32_t offset) {
    return function.pass(segment(from_port(kInner, port), from, 50),
                         segment(from_port(kInner, port), from, 50, offset));
  };
  for (const uint16_t port : {1, 2, 3}) pass(port, 0, 1000);
  function.interior.missed(1, function.now += kSecond);
  function.now += kSecond;
  for (const uint16_t port : {1, 2}) {
    EXPECT_TRUE(is_in_doubt(pass(port, 100 * port, 2000)));
    EXPECT_TRUE(is_allowed(pass(port, 100 * port + 50, 2000)));
  }
  EXPECT_TRUE(is_accused(pass(3, 300, 2000)));
}

// Its last byte is the first of a packet that is inside, which may have been joined to unseen ones.
TEST(Misses, TheyExcuseNoChangeToAPacketThatWasSeen) {
  Function function(kNormalize);
  function.pass(segment(kInner, 0, 100), segment(kInner, 0, 100));
  function.interior.missed_until(function.now);
  const auto ending_in = [](const Frame& frame, uint8_t byte) {
    return lab::rewritten(frame, [&](Frame& bytes) { bytes.back() = byte; });
  };
  const Frame next = segment(kInner, 100, 100);
  EXPECT_TRUE(is_accused(function.pass(next, ending_in(next, stream(100, 1)[0]))));
  function.enter(datagram(kFlooder, 500, 80)[0]);
  const Frame query = datagram(kInner, 9, 2000, 300)[0];
  EXPECT_TRUE(is_accused(function.pass(query, ending_in(query, stream(500, 1)[0]))));
}

TEST(Floods, Open_N159_OneExcusesNoAlteredFragmentThatLeavesBeforeTheFirst) {
  Function function({.allowed = kNormalize, .most_bytes = 100'000});
  block_a_flood(function, 1000);
  std::vector<Frame> pieces = datagram(kInner, 7000, 800);
  pieces[1].back() ^= 1;
  const Interior::Tie tie = function.pass(cuttable(datagram(kInner, 7000, 2000)[0]), pieces[1]);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accused(tie)), "");
}

}  // namespace
}  // namespace cw::packet::played

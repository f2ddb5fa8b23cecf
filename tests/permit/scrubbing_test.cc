#include "tests/packet/frames.h"
#include "tests/permit/played_function.h"

// A normalizer may clear what real ones clear, and set none of it.
namespace cw::packet::played::scrubbing_test {
namespace {

constexpr size_t kTcpAt = kIpAt + kIpv4Size;

Frame with_bits(const Frame& frame, size_t at, uint8_t bits) {
  return lab::rewritten(frame, [&](Frame& bytes) { bytes[at] |= bits; });
}

Frame urgent(const Frame& frame, uint8_t pointer) {
  return with_bits(with_bits(frame, kTcpAt + kTcpFlagsAt, kTcpUrg), kTcpAt + 19, pointer);
}

Frame with_options(const Frame& frame, const Frame& options) {
  return lab::rewritten(frame, [&](Frame& bytes) {
    bytes = test::splice(bytes, kTcpAt, 0, options);
    bytes[kIpAt] += options.size() / 4;
    store_be16(&bytes[kIpAt + 2], bytes.size() - kIpAt);
  });
}

struct Scrub {
  std::string name;
  Frame before;
  Frame after;
};

std::vector<Scrub> scrubs() {
  const Frame syn = segment(kInner, 0, 0, 0, kTcpSyn);
  const Frame data = segment(kInner, 0, 100);
  const Frame six = test::frame_of(test::v6(kUdp));
  const Frame ping = lab::rewritten(test::frame_of(test::without_ports(test::v4(kIcmp))),
                                    [](Frame& bytes) { store_be16(&bytes[kTcpAt], 0x0800); });
  const Frame blank{0, 0, 1, 4, 0, 0, 0, 0};
  const Frame filled{0, 0, 30, 4, 'h', 'i', 'd', 'e'};
  return {
      {"ECN in a SYN", with_bits(syn, kTcpAt + kTcpFlagsAt, kTcpEce | kTcpCwr), syn},
      {"ECE", with_bits(data, kTcpAt + kTcpFlagsAt, kTcpEce), data},
      {"CWR", with_bits(data, kTcpAt + kTcpFlagsAt, kTcpCwr), data},
      {"reserved bits", with_bits(data, kTcpAt + 12, 0x0f), data},
      {"an idle urgent pointer", with_bits(data, kTcpAt + 19, 5), data},
      {"urgent data", urgent(data, 5), data},
      {"an urgent pointer past the data", urgent(data, 200), urgent(data, 100)},
      {"the reserved flag", with_bits(data, kIpAt + 6, 0x80), data},
      {"IPv4 options", with_options(data, {148, 4, 0, 0}), with_options(data, {1, 1, 1, 1})},
      {"a ping's code", with_bits(ping, kTcpAt + 1, 9), ping},
      {"hop-by-hop options", test::with_extension(six, 0, filled), test::with_extension(six, 0, blank)},
      {"destination options", test::with_extension(six, 60, filled), test::with_extension(six, 60, blank)},
  };
}

TEST(Scrubbing, P36_ANormalizerMayClearAFieldButNotSetIt) {
  for (const auto& [name, before, after] : scrubs()) {
    SCOPED_TRACE(name);
    EXPECT_TRUE(is_allowed(Function(kNormalize).pass(before, after)));
    EXPECT_EQ(Function(kNormalize).pass(after, before).kind, kUnknown);
    EXPECT_EQ(Function(kNat).pass(before, after).lacks, kNormalize);
  }
}

TEST(Scrubbing, P36_TheSameHoldsForAPacketWhoseCopyWasGivenUp) {
  const auto late = [](const Frame& in, const Frame& out) {
    Function function(kNormalize);
    function.enter(in);
    function.now += 10 * kSecond;
    return function.leave(out).kind;
  };
  for (const auto& [name, before, after] : scrubs()) {
    SCOPED_TRACE(name);
    EXPECT_EQ(late(before, after), kForgotten);
    EXPECT_EQ(late(after, before), kUnknown);
  }
}

TEST(Scrubbing, NoFieldMayTakeAnotherValue) {
  const Frame data = segment(kInner, 0, 100);
  const Frame six = test::frame_of(test::v6(kUdp));
  EXPECT_EQ(Function(kNormalize).pass(urgent(data, 7), urgent(data, 3)).kind, kUnknown);
  EXPECT_EQ(
      Function(kNormalize).pass(with_options(data, {148, 4, 0, 0}), with_options(data, {148, 4, 0, 1})).kind,
      kUnknown);
  EXPECT_EQ(Function(kNormalize)
                .pass(test::with_extension(six, 60, {0, 0, 30, 4, 1, 2, 3, 4}),
                      test::with_extension(six, 60, {0, 0, 30, 4, 1, 2, 3, 0}))
                .kind,
            kUnknown);
}

TEST(Scrubbing, P36_ItMayClearAndCutAtOnce) {
  const auto marked = [](const Frame& frame) { return with_bits(frame, kTcpAt + kTcpFlagsAt, kTcpEce); };
  const Frame whole = segment(kInner, 0, 200);
  const Frame first = segment(kInner, 0, 100);
  const Frame second = segment(kInner, 100, 100);
  EXPECT_EQ(Function(kNormalize).recut({marked(whole)}, {first, second}), Counts(1, 0));
  EXPECT_EQ(Function(kNormalize).recut({marked(first), marked(second)}, {whole}), Counts(2, 0));
  EXPECT_NE(Function(kNormalize).recut({whole}, {marked(first), marked(second)}).second, 0U);
}

}  // namespace
}  // namespace cw::packet::played::scrubbing_test

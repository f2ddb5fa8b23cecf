// One deed is told once, at its own hop, whichever captures hold the segments merged.

#include "lab/traffic/rewrite.h"
#include "tests/captures/changes.h"

namespace cw::test {
namespace {

using testing::ElementsAre;
using testing::Pair;

Frame shifted(const Frame& frame) {
  return lab::rewritten(frame, [](Frame& bytes) {
    uint8_t* seq = &bytes[kIp + packet::kIpv4Size + 4];
    packet::store_be32(seq, packet::load_be32(seq) + 4321);
  });
}

class MergedDeeds : public Captured {
 protected:
  static constexpr std::array kHops{"tagger>box", "box", "box>exit"};

  // `merges` has a bit for each capture, from the function's input on.
  void expect_told(const std::string& kind, size_t hop, unsigned merges, const Change& function = unchanged) {
    SCOPED_TRACE(fmt::format("{} at {}, merged {:03b}", kind, kHops[hop], merges));
    const Change deed =
        kind == "modify"
            ? each(lab::with_last_byte_flipped)
            : each_into([&](const Frame& frame) { return std::vector(kind == "drop" ? 0 : 2, frame); });
    std::array<Trace, 3> captures;
    Trace trace = sent_;
    for (size_t point = 0; point < captures.size(); ++point) {
      if (point == 1) trace = function(trace);
      if (point == hop) trace = with_one(trace, deed);
      captures[point] = (merges >> point & 1) != 0 ? merged(3)(trace) : trace;
    }
    const Verified verified = verify(captures[2], {{"box", captures[0], captures[1]}});
    EXPECT_THAT(verified.findings(), ElementsAre(Pair(kind + " at " + kHops[hop], 1)));
    EXPECT_TRUE(kind == "inject" || verified.of(sent_[kVictim].block) == "tampered");
  }

  void SetUp() override {
    Captured::SetUp();
    sent_ = tag(bulk(v4(packet::kTcp))());
  }

  Trace sent_;
};

TEST_F(MergedDeeds, N2713_ARepeatedSegment) {
  for (size_t hop = 0; hop < kHops.size(); ++hop) {
    for (unsigned merges = 0; merges < 8; ++merges) expect_told("inject", hop, merges);
  }
}

TEST_F(MergedDeeds, N2940_AnAlteredSegment) {
  for (size_t hop = 0; hop < kHops.size(); ++hop) {
    for (unsigned merges = 0; merges < 8; ++merges) expect_told("modify", hop, merges);
  }
}

TEST_F(MergedDeeds, N2712_AnyDeedAroundANat) {
  verify_options_.allow = {"box=nat"};
  for (const char* kind : {"drop", "modify", "inject"}) {
    for (size_t hop = 0; hop < kHops.size(); ++hop) {
      for (unsigned merges = 0; merges < 8; ++merges) expect_told(kind, hop, merges, each(lab::masqueraded));
    }
  }
}

TEST_F(MergedDeeds, N2941_AShiftedSegmentIsNoPieceOfLaterOnes) {
  verify_options_.allow = {"box=normalize"};
  for (const char* kind : {"modify", "inject"}) {
    for (unsigned merges = 0; merges < 8; ++merges) expect_told(kind, 1, merges, each(shifted));
  }
}

}  // namespace
}  // namespace cw::test

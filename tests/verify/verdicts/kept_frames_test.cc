// A tagger in the kernel logs a frame as it comes. One CPU then keeps it while the others' frames go on.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::kept_frames_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr uint32_t kKept = 1000;

Datagram numbered(uint32_t nth) { return PlayedChain::packet(nth, 1000 + nth % 30'000); }

// The tagger calls its log complete only up to that frame, until it has left and its stall is told.
PlayedChain::Counts findings_after_a_stay(Nanos stay, std::set<uint32_t> dropped = {}) {
  PlayedChain chain;
  SimTap& tagger = *chain.tap(0).program<SimTap>();
  Nanos keeps_since = kForever;
  tagger.distort_answers([&](tap::PullAnswer& answer) {
    answer.through = std::min(answer.through, keeps_since);
    for (tap::News& news : answer.news) {
      if (news.through >= answer.through) news.through.reset();
    }
  });
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (hop != 0 || serial != kKept) return hop == 0 && dropped.contains(serial);
    keeps_since = tap::floor_to(chain.tap(0).now() - 20 * kMillisecond, kMicrosecond);
    chain.world.after(stay, [&, datagram] {
      tagger.tap().add_lapse({.kind = tap::Lapse::Kind::kStall,
                              .from = std::exchange(keeps_since, kForever),
                              .to = chain.tap(0).now(),
                              .chain = 1});
      if (!dropped.contains(kKept)) chain.deliver(0, datagram);
    });
    return true;
  };
  chain.send(numbered, 2 * kMillisecond, 6 * kSecond);
  return chain.findings();
}

TEST(KeptFrames, N7600_AStallThatIsToldAfterItsFramesRunAccusesNoLink) {
  for (const int ms : {300, 450, 550, 650, 900, 1400})
    EXPECT_THAT(findings_after_a_stay(ms * kMillisecond), testing::IsEmpty()) << ms;
}

TEST(KeptFrames, N7600_NorDoesItHideADrop) {
  const PlayedChain::Counts expected{{"drop tagger>firewall", 2}};
  EXPECT_EQ(findings_after_a_stay(900 * kMillisecond, {kKept, kKept + 100}), expected);
}

}  // namespace
}  // namespace cw::lab::kept_frames_test

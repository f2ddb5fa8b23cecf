// A tap that has left the path excuses packets only at the hops that have changed.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr size_t kRewired = 2;  // A witness has left from between the firewall and the IDS.
constexpr uint32_t kMarked = 1000;

// One packet that enters hop `from` comes out of hop `to`, in place of its own way or as well.
PlayedChain::Counts findings_of_leap(size_t from, size_t to, bool as_well) {
  PlayedChain chain(1, {}, [](pb::Chain& settings) { settings.set_original_hops(0x7f & ~(1U << kRewired)); });
  chain.verifier->program<SimVerifier>()->service.expect_old_packets(1, kForever);
  bool done = false;
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    if (hop != from || PlayedChain::serial(datagram) != kMarked || std::exchange(done, true)) return false;
    chain.deliver(to, datagram, as_well ? kSecond : PlayedChain::kHopTime);
    return !as_well;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 8 * kSecond);
  return chain.findings();
}

TEST(OldPath, ExcusesAnExtraPacketOnlyAtAHopThatHasChanged) {
  EXPECT_THAT(findings_of_leap(0, kRewired, true), IsEmpty());
  EXPECT_THAT(findings_of_leap(0, 0, true), ElementsAre(Pair("inject tagger>firewall", 1)));
  EXPECT_THAT(findings_of_leap(0, 3, true), ElementsAre(Pair("inject ids", 1)));
  EXPECT_THAT(findings_of_leap(0, 6, true), ElementsAre(Pair("inject dpi>exit", 1)));
}

TEST(OldPath, ExcusesABypassOnlyOfAHopThatHasChanged) {
  EXPECT_THAT(findings_of_leap(0, kRewired, false), IsEmpty());
  EXPECT_THAT(findings_of_leap(4, 6, false), ElementsAre(Pair("reroute dpi", 1)));
}

}  // namespace
}  // namespace cw::lab

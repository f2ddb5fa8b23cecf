// Findings where deeds, troubles or packets come thick.

#include "lab/rig/rig.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint32_t kMarked = 77'777'777;

TEST(DenseTampering, K40_OnARoughPathIsToldAsItWasDone) {
  std::vector<std::string> wrong;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Rig rig({.seed = seed,
             .rate = 1000,
             .path = {.jitter = 2 * kMillisecond,
                      .load = 0.95,
                      .reorder = 0.05,
                      .stall_every = 4 * kSecond,
                      .stall_for = kSecond},
             .tamper = {.packets = 0.2}});
    rig.run_traffic(20 * kSecond);
    std::ranges::move(rig.finish().wrong, std::back_inserter(wrong));
  }
  EXPECT_THAT(wrong, IsEmpty());
}

// The witness above the link says that it passed one packet unlogged, and no other tap sees one.
TEST(BesideALapse, K45_AModificationIsToldAsOne) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != 2 || PlayedChain::serial(datagram) != kMarked) return false;
    sim::Process& witness = chain.tap(1);
    witness.program<SimTap>()->tap().add_lapse(
        {tap::Lapse::Kind::kUnlogged, tap::Side::kOut, witness.now(), witness.now(), 1});
    chain.deliver(hop, PlayedChain::packet(kMarked + 1));
    return true;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth == 1000 ? kMarked : nth); }, 2 * kMillisecond,
             4 * kSecond);
  const PlayedChain::Counts findings = chain.findings();
  ASSERT_EQ(findings.size(), 1);
  EXPECT_THAT(findings, ElementsAre(Pair("modify firewall>ids", 1)));
}

// A link holds every third copy for three periods, which is within its limit, among 125,000 other packets a
// second.
TEST(InAFlood, LateCopiesAreNoDrops) {
  constexpr Nanos kPeriod = 100 * kMillisecond;
  PlayedChain chain;
  int copies = 0;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const bool held = hop == 2 && PlayedChain::serial(datagram) == kMarked && ++copies % 3 == 1;
    if (held) chain.deliver(hop, datagram, 3 * kPeriod);
    return held;
  };
  chain.every(kPeriod, 2 * kSecond, [&] { chain.send(PlayedChain::packet(kMarked, 4500)); });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 8 * kMicrosecond, 2500 * kMillisecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

}  // namespace
}  // namespace cw::lab

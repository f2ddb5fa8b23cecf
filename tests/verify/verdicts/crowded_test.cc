// Findings where deeds, troubles or packets come thick.

#include "lab/check/findings.h"
#include "lab/rig/rig.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::crowded_test {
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
class InAFlood : public testing::Test {
 protected:
  static constexpr uint16_t kPort = 4500;

  PlayedChain::Counts findings(int dropped = 0) {
    constexpr Nanos kPeriod = 100 * kMillisecond;
    chain.play = [this, dropped, copies = 0](size_t hop, const Datagram& datagram) mutable {
      if (hop != 2 || PlayedChain::serial(datagram) != kMarked) return false;
      if (++copies == dropped) dropped_at = chain.tap(0).steady_wall();
      if (copies != dropped)
        chain.deliver(hop, datagram, copies % 3 == 1 ? 3 * kPeriod : PlayedChain::kHopTime);
      return true;
    };
    chain.every(kPeriod, 2 * kSecond, [&] { chain.send(PlayedChain::packet(kMarked, kPort)); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 8 * kMicrosecond, 2500 * kMillisecond);
    return chain.findings();
  }

  PlayedChain chain;
  Nanos dropped_at = 0;
};

TEST_F(InAFlood, LateCopiesAreNoDrops) { EXPECT_THAT(findings(), IsEmpty()); }

TEST_F(InAFlood, K50_OneDropAmongLateCopiesIsToldAfterANewKey) {
  Random random(1);
  chain.world.after(700 * kMillisecond, [&] { chain.rotate_key(random); });
  EXPECT_THAT(findings(11), ElementsAre(Pair("drop firewall>ids", 1)));
  EXPECT_FALSE(vouches(chain.block_of(kPort, dropped_at)));
}

// Each tap is paused in turn, for longer than a detour is awaited.
TEST(PausedTaps, K30_EachRerouteIsToldOnceAndAsNoInjection) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    PlayedChain chain(seed);
    chain.play = [&](size_t hop, const Datagram& datagram) {
      const bool leads_round = hop == 2 && PlayedChain::serial(datagram) % 10 == 0;
      if (leads_round) chain.deliver(hop + 2, datagram);
      return leads_round;
    };
    for (size_t place = 0; place <= PlayedChain::kExit; ++place) {
      const Nanos from = static_cast<Nanos>(1 + (place + seed) % 5) * 1100 * kMillisecond;
      chain.world.after(from, [&, place] { chain.tap(place).pause(); });
      chain.world.after(from + 1600 * kMillisecond, [&, place] { chain.tap(place).resume(); });
    }
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 10 * kMillisecond, 8 * kSecond);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("reroute ids", 80))) << seed;
  }
}

}  // namespace
}  // namespace cw::lab::crowded_test

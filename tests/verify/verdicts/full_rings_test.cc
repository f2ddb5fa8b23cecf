// Findings where two neighbouring taps in the kernel pass packets unlogged, one just after the other.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

constexpr uint32_t kDropped = 999'999;
constexpr uint16_t kDroppedPort = 4500;

// The firewall's witness misses a call's packets, and then the tagger does. In the first of those times, the
// first link drops one packet of another connection. The firewall blocks a seventh.
std::vector<Finding> findings_of(uint64_t seed, Nanos tagger_misses_for) {
  PlayedChain chain(seed, {}, [](pb::Chain& settings) {
    settings.mutable_functions(0)->mutable_witness()->add_points("firewall:tx");
    settings.mutable_functions(0)->mutable_witness()->add_return_points("firewall:rx");
  });
  sim::Process& tagger = chain.tap(0);
  const Nanos start = tagger.now() + kSecond + seed * 97 * kMillisecond;
  const auto is_in = [&](Nanos from, Nanos length) {
    return tagger.now() >= start + from && tagger.now() < start + from + length;
  };
  chain.misses = [&] { return is_in(0, 500 * kMillisecond); };
  chain.play = [](size_t hop, const PlayedChain::Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    return hop == 0 ? serial == kDropped : hop == PlayedChain::kFirewall && serial % 7 == 0;
  };
  chain.world.after(start + 210 * kMillisecond - tagger.now(),
                    [&] { chain.send(PlayedChain::packet(kDropped, kDroppedPort)); });
  for (uint32_t nth = 1; nth <= 250; ++nth, chain.world.run_for(20 * kMillisecond)) {
    if (!is_in(550 * kMillisecond, tagger_misses_for)) {
      chain.send(PlayedChain::packet(nth));
      continue;
    }
    tagger.program<SimTap>()->tap().add_lapse(
        {tap::Lapse::Kind::kUnlogged, tap::Side::kIn, tagger.now(), tagger.now(), 1, 1});
    chain.deliver(0, PlayedChain::packet(nth));
  }
  chain.findings();
  std::vector<Finding> all;
  for (const Verdict& verdict : chain.saved().verdicts)
    std::ranges::copy(verdict.findings, std::back_inserter(all));
  return all;
}

size_t untouched_named(Nanos tagger_misses_for) {
  size_t named = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const std::vector<Finding> findings = findings_of(seed, tagger_misses_for);
    EXPECT_LE(findings.size(), 1) << seed;
    for (const Finding& finding : findings)
      named += finding.connection && finding.connection->dest_port != kDroppedPort;
  }
  return named;
}

TEST(FullRings, ADropInOneLapseNamesNoUntouchedConnection) { EXPECT_EQ(untouched_named(0), 0); }

TEST(FullRings, Open_K19_ADropBesideTwoLapsesNamesNoUntouchedConnection) {
  const size_t named = untouched_named(150 * kMillisecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(named, 0), "");
}

}  // namespace
}  // namespace cw::lab

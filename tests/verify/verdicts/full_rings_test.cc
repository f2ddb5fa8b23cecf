// Findings where two neighbouring taps in the kernel pass packets unlogged, one just after the other.
#include <gtest/gtest-spi.h>

#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::full_rings_test {
namespace {

constexpr uint32_t kDropped = 999'999;
constexpr uint16_t kDroppedPort = 4500;

struct Story {
  Nanos witness_misses_for = 500 * kMillisecond;
  Nanos tagger_misses_for = 150 * kMillisecond;
  uint32_t blocks_one_in = 7;
  bool alters = false;  // The call's last packet before the tagger's time, instead of the drop.
};

// The firewall's witness misses a call's packets, and then the tagger does. In the first of those times, the
// first link drops one packet of another connection. The firewall blocks some.
std::vector<Finding> findings_of(uint64_t seed, const Story& story) {
  PlayedChain chain(seed, {}, [](pb::Chain& settings) {
    settings.mutable_functions(0)->mutable_witness()->add_points("firewall:tx");
    settings.mutable_functions(0)->mutable_witness()->add_return_points("firewall:rx");
  });
  sim::Process& tagger = chain.tap(0);
  const Nanos start = tagger.now() + kSecond + seed * 97 * kMillisecond;
  const auto is_in = [&](Nanos from, Nanos length) {
    return tagger.now() >= start + from && tagger.now() < start + from + length;
  };
  chain.misses = [&] { return is_in(0, story.witness_misses_for); };
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (story.alters && hop == 0 && serial == kDropped) chain.deliver(0, PlayedChain::packet(kDropped + 1));
    return hop == 0 ? serial == kDropped : hop == PlayedChain::kFirewall && serial % story.blocks_one_in == 0;
  };
  const Nanos deed_at = story.alters ? story.witness_misses_for + 45 * kMillisecond : 210 * kMillisecond;
  chain.world.after(start + deed_at - tagger.now(), [&] {
    chain.send(story.alters ? PlayedChain::packet(kDropped) : PlayedChain::packet(kDropped, kDroppedPort));
  });
  for (uint32_t nth = 1; nth <= 250; ++nth, chain.world.run_for(20 * kMillisecond)) {
    if (!is_in(story.witness_misses_for + 50 * kMillisecond, story.tagger_misses_for)) {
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

size_t untouched_named(const Story& story) {
  size_t named = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const std::vector<Finding> findings = findings_of(seed, story);
    EXPECT_EQ(findings.size(), 1) << seed;
    for (const Finding& finding : findings)
      named += finding.connection && finding.connection->dest_port != kDroppedPort;
  }
  return named;
}

TEST(FullRings, ADropInOneLapseNamesNoUntouchedConnection) {
  EXPECT_EQ(untouched_named({.tagger_misses_for = 0}), 0);
}

TEST(FullRings, ADropBesideTwoLapsesNamesNoUntouchedConnection) {
  EXPECT_EQ(untouched_named({}), 0);
  // In these the loss that is left over is too late to have had the dropped packet's excuse.
  EXPECT_EQ(untouched_named({.blocks_one_in = 2}), 0);
  EXPECT_EQ(untouched_named({.witness_misses_for = 900 * kMillisecond}), 0);
}

TEST(FullRings, AChangeBesideTwoLapsesThatExcusedNoOtherConnectionIsNamed) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const std::vector<Finding> findings = findings_of(seed, {.alters = true});
    ASSERT_EQ(findings.size(), 1) << seed;
    EXPECT_TRUE(allows(findings.front(), Kind::kModify, "tagger>firewall")) << seed;
    EXPECT_TRUE(findings.front().connection) << seed;
  }
}

TEST(FullRings, K19_ADropBesideTwoLapsesIsLikeliestADrop) {
  const std::vector<Finding> findings = findings_of(1, {});
  ASSERT_EQ(findings.size(), 1);
  EXPECT_TRUE(allows(findings.front(), Kind::kDrop, "tagger>firewall"));
  EXPECT_EQ(findings.front().kind, Kind::kDrop);
}

}  // namespace
}  // namespace cw::lab::full_rings_test

#include "captures/copy_gate.h"

#include <gtest/gtest.h>

namespace cw::verify {
namespace {

constexpr Nanos kFirstSent = 10 * kSecond;
constexpr Nanos kAfterPause = kFirstSent + kStallLimit + 200 * kMillisecond;

// One copy passes a firewall. After a pause and a packet that is like no other, the firewall blocks the next.
// The verifier says that the first went round the firewall.
Verdict gated_reroute(bool blocked_one_arrives) {
  pb::Chain chain;
  pb::Function& firewall = *chain.add_functions();
  firewall.set_name("firewall");
  firewall.set_may_drop(true);
  CopyGate gate(chain, false);
  const auto pass = [&](Digest digest, Nanos time, const std::vector<size_t>& points) {
    Aligner::Placed placed{.time = time, .due = time, .astray = false};
    placed.packet.digested.digest = digest;
    for (const size_t point : points) gate.census().arrived(point, placed);
  };
  pass(1, kFirstSent, {1, 2, 3});
  pass(2, kFirstSent + kSecond, {1, 2, 3});
  pass(1, kAfterPause, blocked_one_arrives ? std::vector<size_t>{1, 3} : std::vector<size_t>{1});
  gate.census().advance(kForever);

  Verdict verdict{.first_time = kFirstSent, .last_time = kFirstSent, .outcome = Outcome::kTampered};
  verdict.findings.push_back(
      {.kind = Kind::kReroute, .packets = 1, .where = "firewall", .connection = Connection()});
  gate.hold(verdict);
  gate.release([&](const Verdict& released) { verdict = released; });
  return verdict;
}

TEST(CopyGate, AFindingAStallBeforeABlockedCopyNeedsTheCounts) {
  EXPECT_EQ(gated_reroute(false).reason, Reason::kIdenticalCopies);
  EXPECT_EQ(gated_reroute(true).outcome, Outcome::kTampered);
}

}  // namespace
}  // namespace cw::verify

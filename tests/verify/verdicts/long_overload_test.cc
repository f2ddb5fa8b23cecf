// A tap that sheds packets for many seconds, and counts them exactly.

#include "base/verdict_text.h"
#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::long_overload_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr size_t kLink = 2;  // From the firewall to the IDS.

class LongOverload : public testing::TestWithParam<Nanos> {
 protected:
  // One connection, of which the IDS's witness sheds every fourth packet. `tamper` gets one more, at 0.7 s.
  void run(Nanos time, const std::function<void(const Datagram&)>& tamper) {
    const Nanos gap = GetParam();
    chain_.play = [&](size_t hop, const Datagram& datagram) {
      const uint32_t nth = PlayedChain::serial(datagram);
      if (hop != kLink || nth >= time / gap) return false;
      if (nth == 700 * kMillisecond / gap / 4 * 4 + 1) {
        tampered_at_ = chain_.tap(0).steady_wall();
        tamper(datagram);
        return true;
      }
      if (nth % 4 == 0) chain_.tap(2).program<SimTap>()->shed(datagram);
      return nth % 4 == 0;
    };
    chain_.send([](uint32_t nth) { return PlayedChain::packet(nth); }, gap, time);
    chain_.send([&](uint32_t nth) { return PlayedChain::packet(time / gap + nth); }, kMillisecond,
                6 * kSecond);
    chain_.play = [](size_t, const Datagram&) { return false; };
  }

  PlayedChain chain_;
  Nanos tampered_at_ = 0;
};

// Each lapse's count is spent on an earlier packet than its own, so the packet that is left over is the last.
TEST_P(LongOverload, ARealDropEarlyInItIsToldWithItsBlockInRange) {
  run(5 * kSecond, [](const Datagram&) {});
  EXPECT_THAT(chain_.findings(), testing::ElementsAre(testing::Pair("drop firewall>ids", 1)));
  const std::vector<Verdict>& verdicts = chain_.saved().verdicts;
  const auto told = std::ranges::find(verdicts, Outcome::kTampered, &Verdict::outcome);
  ASSERT_NE(told, verdicts.end());
  const auto holds_it = [&](const Verdict& each) {
    return each.first_time <= tampered_at_ && tampered_at_ <= each.last_time &&
           (told->flow == kStrayFlow ? &each == &*told : in_range(*told, each));
  };
  EXPECT_TRUE(std::ranges::any_of(verdicts, holds_it)) << format_line("", *told, false);
}

TEST_P(LongOverload, AnExcusedPacketThatTurnsUpFurtherOnMuchLaterMayBeRerouted) {
  run(kSecond, [&](const Datagram& datagram) {
    chain_.tap(2).program<SimTap>()->shed(datagram);
    chain_.deliver(kLink + 2, datagram, 5 * kSecond);
  });
  chain_.findings();
  std::vector<Finding> findings;
  for (const Verdict& verdict : chain_.saved().verdicts)
    std::ranges::copy(verdict.findings, std::back_inserter(findings));
  ASSERT_EQ(findings.size(), 1);
  EXPECT_TRUE(allows(findings.front(), Kind::kReroute, "ids")) << format_findings(findings);
}

TEST_P(LongOverload, ALateCopyOfAPacketThatWasShedIsAnInjection) {
  run(kSecond, [&](const Datagram& datagram) {
    chain_.tap(2).program<SimTap>()->shed(datagram);
    chain_.deliver(kLink, datagram, 5 * kSecond);
  });
  EXPECT_THAT(chain_.findings(), testing::ElementsAre(testing::Pair("inject firewall>ids", 1)));
}

TEST_P(LongOverload, APacketThatIsHeldPastTheLimitIsADrop) {
  run(kSecond, [&](const Datagram& datagram) { chain_.deliver(kLink, datagram, 5 * kSecond); });
  PlayedChain::Counts findings = chain_.findings();
  findings.erase("sequel inject firewall>ids");  // Its arrival, which is shown and not counted.
  EXPECT_THAT(findings, testing::ElementsAre(testing::Pair("drop firewall>ids", 1)));
}

INSTANTIATE_TEST_SUITE_P(Gaps, LongOverload, testing::Values(8 * kMicrosecond, kMillisecond));

using LongFlood = LongOverload;

TEST_P(LongFlood, K22_APacketThatIsHeldPastTheLimitIsCountedOnce) {
  run(kSecond, [&](const Datagram& datagram) { chain_.deliver(kLink, datagram, 5 * kSecond); });
  EXPECT_THAT(chain_.findings(), testing::ElementsAre(testing::Pair("drop firewall>ids", 1),
                                                      testing::Pair("sequel inject firewall>ids", 1)));
}

INSTANTIATE_TEST_SUITE_P(Gaps, LongFlood, testing::Values(8 * kMicrosecond));

}  // namespace
}  // namespace cw::lab::long_overload_test

// A witness with no log of the chain's settings may be sending packets elsewhere by earlier ones.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

class OtherSettings : public testing::Test {
 protected:
  explicit OtherSettings(uint32_t original_hops = 0)
      : chain(1, {}, [=](pb::Chain& settings) { settings.set_original_hops(original_hops); }) {}

  void change_settings() {
    Random random(1);
    chain.rotate_key(random);
    chain.world.run_for(6 * kSecond);
  }

  // The firewall's witness is away for 10 s. This long after it left, a packet turns up at the exit.
  PlayedChain::Counts findings_of_an_extra_packet(Nanos after) {
    chain.tap(PlayedChain::kFirewall).kill();
    chain.deliver(PlayedChain::kLastLink, PlayedChain::packet(1), after);
    chain.world.run_for(10 * kSecond);
    chain.tap(PlayedChain::kFirewall).start();
    return chain.findings();
  }

  const PlayedChain::Counts injected{{"inject dpi>exit", 1}};
  PlayedChain chain;
};

TEST_F(OtherSettings, ExcuseAnExtraPacketOnAnyLinkAndNameTheWitness) {
  change_settings();
  EXPECT_THAT(findings_of_an_extra_packet(5 * kSecond), testing::IsEmpty());
  EXPECT_TRUE(std::ranges::any_of(chain.saved().verdicts, [](const Verdict& verdict) {
    return verdict.reason == Reason::kTapBlind && verdict.where == "firewall" && verdict.packets == 1;
  }));
}

TEST_F(OtherSettings, ExcuseNothingOnceItsLogHasBegunAndALinksLimitIsOver) {
  change_settings();
  EXPECT_EQ(findings_of_an_extra_packet(14 * kSecond), injected);
}

TEST_F(OtherSettings, DoNotExistIfTheChainHasNeverChanged) {
  EXPECT_EQ(findings_of_an_extra_packet(5 * kSecond), injected);
}

template <size_t Hop>
struct WithOriginalHop : OtherSettings {
  WithOriginalHop() : OtherSettings(1U << Hop) {}
};
using WitnessWithTheSameNextHop = WithOriginalHop<2>;
using LinkWithTheSameEnds = WithOriginalHop<PlayedChain::kLastLink>;

TEST_F(WitnessWithTheSameNextHop, ExcusesNothingOnOtherLinks) {
  change_settings();
  EXPECT_EQ(findings_of_an_extra_packet(5 * kSecond), injected);
}

TEST_F(LinkWithTheSameEnds, IsExcusedByNoOtherWitness) {
  change_settings();
  EXPECT_EQ(findings_of_an_extra_packet(5 * kSecond), injected);
}

}  // namespace
}  // namespace cw::lab

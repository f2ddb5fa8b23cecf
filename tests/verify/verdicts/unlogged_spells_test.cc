#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

TEST(UnloggedSpells, WhatNoTapLoggedGetsOneRecord) {
  for (const bool replaced : {false, true}) {
    PlayedChain chain;
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kMillisecond, kSecond);
    const Nanos from = chain.tap(0).steady_wall();
    chain.world.run_for(kSecond);
    for (const size_t place : {size_t{0}, PlayedChain::kExit}) {
      sim::Process& tap = chain.tap(place);
      tap.program<SimTap>()->tap().add_lapse(
          {tap::Lapse::Kind::kUnlogged, tap::Side::kIn, tap.now() - kSecond, tap.now(), 1000, 1});
    }
    if (replaced) chain.world.after(2500 * kMillisecond, [&] { chain.verifier->restart(); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(1000 + nth); }, kMillisecond, 4 * kSecond);
    EXPECT_THAT(chain.findings(), testing::IsEmpty());

    std::vector<Verdict> strays;
    std::ranges::copy_if(chain.saved().verdicts, std::back_inserter(strays),
                         [](const Verdict& verdict) { return verdict.flow == kStrayFlow; });
    ASSERT_EQ(strays.size(), 1) << replaced;
    EXPECT_EQ(strays[0].reason, Reason::kTapOverflow);
    EXPECT_LE(strays[0].first_time, from + kMillisecond);
    EXPECT_GE(strays[0].last_time, from + kSecond - kMillisecond);
  }
}

}  // namespace
}  // namespace cw::lab

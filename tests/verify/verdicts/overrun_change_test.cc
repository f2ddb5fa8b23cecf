// Taps' logs overrun while a checkpoint reaches back across a change of settings.
#include "tests/verify/verdicts/expect.h"

namespace cw::lab::overrun_change_test {
namespace {

// A tap cuts its biggest log first, so the short one from before the change outlasts the start of the next.
TEST(OverrunAfterAChange, N2500_TheEarlierLogIsNotCountedAgain) {
  for (const size_t small : {0b00001, 0b00010, 0b01110, 0b01111}) {
    Rig rig({.rate = 100});
    rig.log_bytes = 150'000;
    for (size_t place = 0; place < 5; ++place) {
      if ((small >> place & 1) != 0) rig.tap(place).restart();
    }
    rig.world().run_for(40 * kSecond);
    rig.run_traffic(kSecond);
    rig.change_key(kMillisecond);
    rig.run_traffic(2 * kSecond);
    rig.verifier().kill();
    rig.run_traffic(25 * kSecond);
    rig.verifier().restart();
    rig.run_traffic(5 * kSecond);
    EXPECT_THAT(rig.finish().wrong, testing::IsEmpty()) << small;
    EXPECT_EQ(std::ranges::count(rig.verdicts(), Outcome::kTampered, &Verdict::outcome), 0) << small;
  }
}

}  // namespace
}  // namespace cw::lab::overrun_change_test

// A chain so busy that it is sifted in gaps' shadows meets tampering, a tap's fault, a verifier's crash and a
// new key within a few seconds. CW_SEEDS=N runs that many seeds, and CW_FIRST_SEED says from which.
#include "tests/decide/random.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::busy_troubles_test {
namespace {

Audit play(uint64_t seed) {
  decide::test::Random r(seed);
  Rig::Settings settings{.seed = seed + 1, .rate = static_cast<double>(r.in(9'000, 20'000))};
  settings.tamper = {.packets = r.odds(0.5) ? 0.0002 : 0.001, .strays = r.odds(0.5) ? 2.0 : 0.0};
  settings.repeats = r.odds(0.4) ? 0.01 : 0;
  settings.passive = r.odds(0.7);
  if (r.odds(0.4)) settings.path.translation = Translation::kAddress;
  if (r.odds(0.3)) settings.path.reorder = 0.01;
  Rig rig(settings);
  rig.run_traffic(r.in(kSecond, 4 * kSecond));

  sim::World& world = rig.world();
  const Nanos lasts = r.spread(20 * kMillisecond, 3 * kSecond);
  sim::Process& tap = rig.tap(r.pick(0, 4));
  const int fault = r.pick(0, 3);
  const SimPath::Mishaps lapse{.unlogged = r.odds(0.5) ? 1 : 0.1,
                               .unlogged_from = static_cast<size_t>(r.pick(1, 4))};
  world.after(kSecond, [&] {
    if (fault < 2) tap.kill();
    if (fault == 2) tap.pause();
    if (fault == 3) rig.path().set_mishaps(lapse);
  });
  world.after(kSecond + lasts, [&] {
    if (fault < 2) tap.start();
    if (fault == 2) tap.resume();
    if (fault == 3) rig.path().set_mishaps({});
  });
  const Nanos end = lasts + 6 * kSecond;
  for (int left = r.pick(0, 4); left > 0; --left)
    world.after(r.in(0, end), [&] { rig.verifier().restart(); });
  if (r.odds(0.7)) {
    world.after(r.in(0, end), [&] {
      if (tap.up()) rig.change_key(100 * kMillisecond);
    });
  }
  rig.run_traffic(end + kSecond);
  return rig.finish();
}

// A chain's steps on a side thread follow one another, so one may begin just after any answer of a tap's.
class StallOfAHeavyChain : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, StallOfAHeavyChain, testing::Range(0, 12));

TEST_P(StallOfAHeavyChain, N7100_KnowsOfAStallBeforeItJudgesThePacketsThatWaited) {
  PlayedChain chain(GetParam() + 1);
  uint32_t sent = 0;
  const auto send = [&](Nanos time, Nanos apart) {
    chain.send([&](uint32_t) { return PlayedChain::packet(sent++); }, apart, time);
  };
  chain.verifier->set_disk_time((20 + 7 * GetParam()) * kMillisecond);  // A side thread's step takes so long.
  sim::Process& witness = chain.tap(1 + GetParam() % 2);
  for (int nth = 0; nth < 6; ++nth) {
    send(50 * kMillisecond, kMicrosecond);
    send((300 + 13 * nth) * kMillisecond, kMillisecond);
    witness.pause();
    send(3600 * kMillisecond, kMillisecond);
    witness.resume();
    send(kSecond, kMillisecond);
  }
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  uint64_t blocked = 0;
  for (const Verdict& verdict : chain.saved().verdicts) blocked += verdict.policy_drops + verdict.silenced;
  EXPECT_EQ(blocked, 0);
}

TEST(BusyTroubles, GiveNoWrongVerdict) {
  for (const uint64_t seed : decide::test::seeds(4)) {
    const Audit audit = play(seed);
    EXPECT_THAT(audit.wrong, testing::IsEmpty()) << seed;
    EXPECT_GT(audit.all_acts().tampered, audit.all_acts().done / 2) << seed;
  }
}

}  // namespace
}  // namespace cw::lab::busy_troubles_test

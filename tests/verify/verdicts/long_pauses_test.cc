// A tap that is paused for seconds, while the limits of the packets before it wait too.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::long_pauses_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr Nanos kGap = 20 * kMillisecond;

// One in 50 is a keepalive.
Datagram with_keepalives(uint32_t nth) { return PlayedChain::packet(nth % 50 == 0 ? 0 : nth); }

// Returns how many verdicts blame identical copies, of packets that were sent over two seconds after the tap
// was back.
size_t doubted_after_a_restart(bool tagger_stalls) {
  PlayedChain chain;
  const Nanos long_after = chain.tap(0).steady_wall() + 8 * kSecond;
  chain.tap(1).kill();
  chain.world.after(6 * kSecond, [&] { chain.tap(1).restart(); });
  if (tagger_stalls) {
    chain.world.after(4130 * kMillisecond,
                      [&] { chain.tap(0).program<SimTap>()->pause_in_a_turn(kForever); });
    chain.world.after(13 * kSecond, [&] { chain.tap(0).resume(); });
  }
  chain.send(with_keepalives, kGap, 20 * kSecond);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  return std::ranges::count_if(chain.saved().verdicts, [&](const Verdict& verdict) {
    return verdict.reason == Reason::kIdenticalCopies && verdict.first_time > long_after;
  });
}

TEST(LongPauses, K57_ACopyThatATapLostSpoilsNoBlockLongAfterItIsBack) {
  EXPECT_EQ(doubted_after_a_restart(false), 0);
  EXPECT_EQ(doubted_after_a_restart(true), 0);
}

// The last link drops a packet just before an exit that only watches is paused. Its ring is full after 2 s.
// Returns how long after that packet the verdict with the finding begins.
Nanos drop_is_dated_late_by(bool exit_pauses) {
  constexpr uint32_t kDropped = 101;
  PlayedChain chain;
  sim::Process& exit = chain.tap(PlayedChain::kExit);
  size_t unread = 0;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kLastLink) return false;
    if (PlayedChain::serial(datagram) == kDropped) return true;
    if (!exit.paused() || ++unread <= 100) return false;
    exit.program<SimTap>()->tap().add_lapse(
        {tap::Lapse::Kind::kUnlogged, tap::Side::kIn, exit.now(), exit.now(), 1, 1});
    return true;
  };
  if (exit_pauses) {
    chain.world.after((kDropped + 10) * kGap, [&] { exit.pause(); });
    chain.world.after(10 * kSecond, [&] { exit.resume(); });
  }
  const Nanos sent = chain.tap(0).wall() + kDropped * kGap;
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, nth == kDropped ? 53 : 20000); }, kGap,
             15 * kSecond);
  EXPECT_THAT(chain.findings(), testing::ElementsAre(testing::Pair("drop dpi>exit", 1)));
  const auto& verdicts = chain.saved().verdicts;
  const auto told = std::ranges::find(verdicts, Outcome::kTampered, &Verdict::outcome);
  return told == verdicts.end() ? 0 : told->first_time - sent;
}

TEST(LongPauses, N714_ADropBeforeThePauseIsToldAtItsOwnTime) {
  EXPECT_LE(drop_is_dated_late_by(false), 0);
  EXPECT_LE(drop_is_dated_late_by(true), kSecond);
}

}  // namespace
}  // namespace cw::lab::long_pauses_test

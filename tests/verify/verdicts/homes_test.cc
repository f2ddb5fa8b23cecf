// Which verdict tells of a finding or a doubt.
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::homes_test {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::AllOf;
using testing::Contains;
using testing::Field;

TEST(Homes, ATamperedBlocksDoubtKeepsItsReason) {
  PlayedChain chain;
  chain.play = [](size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    return (hop == 4 && serial == 5) || (hop == PlayedChain::kFirewall && serial >= 10);
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 400 * kMillisecond);
  EXPECT_THAT(chain.findings(), testing::SizeIs(1));
  EXPECT_THAT(chain.saved().verdicts, Contains(AllOf(Field(&Verdict::flow, kStrayFlow),
                                                     Field(&Verdict::reason, Reason::kFunctionSilent),
                                                     Field(&Verdict::where, "firewall"))));
}

TEST(Homes, NoBlockIsVouchedForWhileTheExitFailsToSend) {
  PlayedChain chain;
  Nanos sent = 0;
  chain.world.after(2 * kSecond, [&] {
    sim::Process& exit = chain.tap(PlayedChain::kExit);
    sent = chain.tap(0).steady_wall();
    exit.program<SimTap>()->tap().add_lapse(
        {tap::Lapse::Kind::kSendFailed, tap::Side::kIn, exit.now(), exit.now(), 1, 1});
  });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kMillisecond, 6 * kSecond);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  EXPECT_THAT(chain.block_of(20000, sent),
              AllOf(Field(&Verdict::reason, Reason::kTapOverflow), Field(&Verdict::where, "exit")));
  EXPECT_EQ(chain.block_of(20000, sent + 2 * kSecond).outcome, Outcome::kClean);
}

TEST(Homes, N1426_AnExtraPacketThatMayBeAnAlteredOneIsAStrayWithoutItsNameToo) {
  PlayedChain chain;
  int copies = 0;
  chain.play = [&](size_t hop, Datagram datagram) {
    if (hop != 2 || PlayedChain::serial(datagram) != 0 || ++copies != 1) return false;
    ++datagram.back();
    chain.deliver(hop, datagram);
    return true;
  };
  chain.every(300 * kMillisecond, 3 * kSecond, [&] { chain.send(PlayedChain::packet(0)); });
  // The finding waits for the exit, and by then the tap that could name it has lost its log.
  chain.world.after(kSecond, [&] { chain.tap(PlayedChain::kExit).pause(); });
  chain.world.after(2 * kSecond, [&] {
    chain.tap(2).kill();
    chain.tap(PlayedChain::kExit).resume();
  });
  chain.world.after(4 * kSecond, [&] { chain.tap(2).start(); });
  ASSERT_THAT(chain.findings(), Contains(testing::Key("inject firewall>ids")));
  const auto told = std::ranges::find(chain.saved().verdicts, Outcome::kTampered, &Verdict::outcome);
  EXPECT_EQ(told->findings[0].connection, std::nullopt);
  EXPECT_EQ(told->flow, kStrayFlow);
}

// Nothing overtakes the copies until they end, so each passes for the one before.
TEST(Homes, N1800_ARangeDoesNotLeaveOutAFirstCopyThatWasInThePool) {
  PlayedChain chain;
  int copies = 0;
  chain.play = [&](size_t hop, const Datagram&) { return hop == 0 && ++copies == 1; };
  const Nanos dropped = chain.tap(0).steady_wall();
  chain.verifier->pause();  // So the pool's block has no verdict yet when the drop is proven.
  chain.send([](uint32_t) { return PlayedChain::packet(0); }, 300 * kMillisecond, kSecond);
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, 7); }, 10 * kMillisecond, kSecond);
  chain.verifier->resume();
  ASSERT_THAT(chain.findings(), testing::ElementsAre(testing::Pair("drop tagger>firewall", 1)));
  const auto told = std::ranges::find(chain.saved().verdicts, Outcome::kTampered, &Verdict::outcome);
  EXPECT_EQ(told->flow, kStrayFlow);
  EXPECT_LE(told->first_time, dropped + kMillisecond);
}

// The parameter is how many milliseconds the call goes on before the witness is paused.
class LongStall : public testing::TestWithParam<int> {};

TEST_P(LongStall, AnInjectionIsNotToldInABlockThatLeftLongBefore) {
  PlayedChain chain;
  const auto call = [&](uint32_t first, Nanos time) {
    chain.send([&](uint32_t nth) { return PlayedChain::packet(first + nth); }, 20 * kMillisecond, time);
  };
  call(0, 5 * kSecond + GetParam() * kMillisecond);
  chain.send(PlayedChain::packet(1000, 53));
  call(2000, 20 * kMillisecond);
  chain.tap(1).pause();
  call(3000, 6 * kSecond);
  const Nanos injected = chain.tap(0).steady_wall();
  chain.deliver(2, PlayedChain::packet(4000, 54));
  call(5000, 2 * kSecond);
  chain.tap(1).resume();
  ASSERT_THAT(chain.findings(), testing::SizeIs(1));
  const auto told = std::ranges::find(chain.saved().verdicts, Outcome::kTampered, &Verdict::outcome);
  EXPECT_GE(told->last_time, injected);
}

INSTANTIATE_TEST_SUITE_P(, LongStall, testing::Values(0, 200, 400));

}  // namespace
}  // namespace cw::lab::homes_test

// What slow functions, bypasses and floods of loss do to how soon a tenant is told.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::told_in_time_test {
namespace {

using Datagram = PlayedChain::Datagram;

Datagram query(uint32_t nth) { return PlayedChain::packet(nth, 1024 + nth % 60'000); }

TEST(ToldInTime, G34_AFunctionThatTakesASecondMakesNoVerdictLate) {
  for (const size_t slow : {1, 3, 5}) {
    PlayedChain chain;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop == PlayedChain::kFirewall && PlayedChain::serial(datagram) % 100 == 0) return true;
      if (hop == slow) chain.deliver(hop, datagram, kSecond);
      return hop == slow;
    };
    size_t read = 0;
    Nanos worst = 0;
    chain.every(10 * kMillisecond, 20 * kSecond, [&] {
      for (const auto& verdicts = chain.saved().verdicts; read < verdicts.size(); ++read) {
        const Nanos left_the_chain = verdicts[read].last_time + kSecond;
        if (verdicts[read].packets > 0) worst = std::max(worst, chain.tap(0).steady_wall() - left_the_chain);
      }
    });
    Random random(slow);
    for (uint32_t nth = 1; nth < 4500; ++nth) {
      chain.send(query(nth));
      chain.world.run_for(static_cast<Nanos>(random.below(10 * kMillisecond)));
    }
    EXPECT_GT(read, 10) << slow;
    EXPECT_LT(worst, 2 * kSecond) << slow;
    EXPECT_THAT(chain.findings(), testing::IsEmpty()) << slow;
  }
}

TEST(ToldInTime, G35_ALastingBypassIsSavedWithinTwoSeconds) {
  for (const Nanos gap : {2 * kMillisecond, 5 * kMillisecond, 50 * kMillisecond, 300 * kMillisecond}) {
    for (uint64_t seed = 1; seed <= 16; ++seed) {
      PlayedChain chain(seed);
      const Nanos from = chain.world.now() + 4 * kSecond + seed * 97 * kMillisecond;
      Nanos began = kForever;
      chain.play = [&](size_t hop, const Datagram& datagram) {
        if (hop != 2 || chain.world.now() < from) return false;
        began = std::min(began, chain.world.now());
        chain.deliver(4, datagram);
        return true;
      };
      Nanos told = kForever;
      chain.every(10 * kMillisecond, 12 * kSecond, [&] {
        if (std::ranges::count(chain.saved().verdicts, Outcome::kTampered, &Verdict::outcome) > 0)
          told = std::min(told, chain.world.now());
      });
      chain.send(query, gap, 12 * kSecond);
      EXPECT_LT(told - began, 2 * kSecond) << gap << " " << seed;
      EXPECT_THAT(chain.findings(), testing::ElementsAre(testing::Key("reroute ids"))) << gap << " " << seed;
    }
  }
}

TEST(ToldInTime, G13_ForgeriesAreToldAfterALinkHasDroppedSeventyThousandPackets) {
  constexpr uint32_t kJunk = 70'000;
  PlayedChain chain;
  chain.play = [](size_t hop, const Datagram& datagram) {
    return hop == 0 && PlayedChain::serial(datagram) < kJunk;
  };
  uint32_t serial = kJunk;
  chain.every(2500 * kMicrosecond, 18 * kSecond, [&] { chain.send(PlayedChain::packet(++serial, 80)); });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, 9); }, 80 * kMicrosecond,
             kJunk * 80 * kMicrosecond);
  chain.every(30 * kMillisecond, 290 * 30 * kMillisecond,
              [&] { chain.deliver(0, PlayedChain::packet(++serial, 443)); });
  EXPECT_THAT(chain.findings(), testing::ElementsAre(testing::Pair("drop tagger>firewall", kJunk),
                                                     testing::Pair("inject tagger>firewall", 290)));
}

}  // namespace
}  // namespace cw::lab::told_in_time_test

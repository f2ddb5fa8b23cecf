// Copies that a hop may take for each other, though they were never in the chain together.
#include "lab/check/findings.h"
#include "lab/traffic/rewrite.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::vouching_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint32_t kRepeated = 777'777;
constexpr uint16_t kPort = 30000;

// Other packets, of one connection.
class Background {
 public:
  explicit Background(PlayedChain& chain) : chain_(chain) {}

  void one() { chain_.send(PlayedChain::packet(++sent_)); }
  void run(Nanos time) {
    chain_.send([this](uint32_t) { return PlayedChain::packet(++sent_); }, 2007 * kMicrosecond, time);
  }

 private:
  PlayedChain& chain_;
  uint32_t sent_ = 0;
};

Datagram edited(Datagram datagram, const auto& edit) {
  const Frame frame = edit(Frame(datagram.begin() + packet::kVxlanSize, datagram.end()));
  std::ranges::copy(frame, datagram.begin() + packet::kVxlanSize);
  return datagram;
}

Datagram with_id(const Datagram& datagram, uint16_t id) {
  return edited(datagram, [&](const Frame& frame) { return with_ip_id(frame, id); });
}

// The second copy ends a run just behind another packet, so the run's sum fits the first copy's arrival.
TEST(Vouching, TheBlockOfAReroutedCopyIsNotVouchedFor) {
  for (const Nanos gap : {20 * kMillisecond, 60 * kMillisecond, 150 * kMillisecond}) {
    for (uint64_t seed = 1; seed <= 60; ++seed) {
      PlayedChain chain(seed);
      Background others(chain);
      int copies = 0;
      chain.play = [&](size_t hop, const Datagram& datagram) {
        if (hop != 2 || PlayedChain::serial(datagram) != kRepeated || copies++ > 0) return false;
        chain.deliver(4, datagram, 150 * kMicrosecond);
        return true;
      };
      others.run(2 * kSecond + seed * 37 * kMillisecond);
      const Nanos sent = chain.tap(0).steady_wall();
      chain.send(PlayedChain::packet(kRepeated, kPort));
      chain.world.run_for(kMillisecond);
      others.run(gap);
      others.one();
      chain.send(PlayedChain::packet(kRepeated, kPort));
      chain.world.run_for(300 * kMillisecond);
      others.run(2 * kSecond);
      EXPECT_THAT(chain.findings(), ElementsAre(Pair("reroute ids", 1)));
      EXPECT_FALSE(vouches(chain.block_of(kPort, sent))) << gap << " " << seed;
    }
  }
}

// The tagger lets one copy of a dense stream pass unlogged, and the firewall's witness later loses another.
TEST(Vouching, AnUnloggedCopyDoesNotMakeUpForALostOne) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    PlayedChain chain(seed);

    int copies = 0;
    Nanos lost = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != 0 || PlayedChain::serial(datagram) != kRepeated) return false;
      sim::Process& tagger = chain.tap(0);
      if (++copies == 20) {
        tagger.program<SimTap>()->tap().add_lapse(
            {tap::Lapse::Kind::kUnlogged, tap::Side::kIn, tagger.now(), tagger.now(), 1});
        chain.deliver(hop, datagram);
      }
      if (copies != 400) return false;
      lost = tagger.steady_wall();
      chain.tap(1).program<SimTap>()->shed(datagram);
      return true;
    };
    chain.world.run_for(seed * 37 * kMillisecond);
    chain.send([](uint32_t) { return PlayedChain::packet(kRepeated, kPort); }, kMillisecond,
               450 * kMillisecond);
    Background(chain).run(3 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_FALSE(vouches(chain.block_of(kPort, lost))) << seed;
  }
}

// Two packets differ in their IP ids, which the firewall sets to 0. The next link holds one and drops the
// other.
TEST(Vouching, PacketsThatAFunctionMakesIdenticalAreCopies) {
  constexpr Nanos kApart = 300 * kMillisecond;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    PlayedChain chain(seed, {"normalize"});
    Background others(chain);
    int copies = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop == PlayedChain::kFirewall) chain.deliver(hop, with_id(datagram, 0));
      if (hop != 2 || PlayedChain::serial(datagram) != kRepeated) return hop == PlayedChain::kFirewall;
      if (copies++ == 0) chain.deliver(hop, datagram, kApart);
      return true;
    };
    others.run(2 * kSecond + seed * 37 * kMillisecond);
    chain.send(with_id(PlayedChain::packet(kRepeated, kPort), 7));
    others.run(kApart);
    const Nanos sent = chain.tap(0).steady_wall();
    chain.send(with_id(PlayedChain::packet(kRepeated, kPort), 8));
    others.run(2 * kSecond);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 1)));
    EXPECT_FALSE(vouches(chain.block_of(kPort, sent))) << seed;
  }
}

// Three links each hold the first copy within their limit, so that it arrives in the second's place. The last
// drops it.
TEST(Vouching, ALateCopyIsInTheChainUntilItHasLeft) {
  constexpr Nanos kHeld = 380 * kMillisecond;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    PlayedChain chain(seed);
    Background others(chain);
    std::array<int, PlayedChain::kLastLink + 1> copies{};
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (PlayedChain::serial(datagram) != kRepeated) return false;
      const int nth = ++copies.at(hop);
      if (hop == PlayedChain::kLastLink) return nth == 1;
      if (hop % 2 == 1 || (nth == 2 && hop < 4)) return false;
      chain.deliver(hop, datagram, nth == 1 ? kHeld : 10 * kMillisecond);
      return true;
    };
    others.run(2 * kSecond + seed * 37 * kMillisecond);
    const Nanos sent = chain.tap(0).steady_wall();
    chain.send(PlayedChain::packet(kRepeated, kPort));
    others.run(3 * kHeld);
    chain.send(PlayedChain::packet(kRepeated, kPort));
    others.run(3 * kSecond);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 1)));
    EXPECT_FALSE(vouches(chain.block_of(kPort, sent))) << seed;
  }
}

// Three copies wait in a paused witness, and so reach the firewall together. It blocks the last, and the next
// link drops the first.
TEST(Vouching, CopiesThatWaitedInAWitnessAreOneGroup) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    PlayedChain chain(seed);
    Background others(chain);
    std::array<int, PlayedChain::kLastLink + 1> copies{};
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (PlayedChain::serial(datagram) != kRepeated) return false;
      const int nth = ++copies.at(hop);
      return (hop == PlayedChain::kFirewall && nth == 3) || (hop == 2 && nth == 1);
    };
    others.run(2 * kSecond + seed * 37 * kMillisecond);
    chain.world.run_for(kSecond);
    chain.tap(1).pause();
    const Nanos sent = chain.tap(0).steady_wall();
    for (int copy = 0; copy < 3; ++copy) {
      chain.send(PlayedChain::packet(kRepeated, kPort));
      chain.world.run_for(1300 * kMillisecond);
    }
    chain.tap(1).resume();
    others.run(3 * kSecond);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 1)));
    EXPECT_FALSE(vouches(chain.block_of(kPort, sent))) << seed;
  }
}

// A witness dies with the first copy in its socket, and nothing overtakes that for 3 s. The next two are
// given up sooner.
TEST(Vouching, AGroupStaysOpenForItsLongestWait) {
  constexpr Nanos kPeriod = 950 * kMillisecond;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    PlayedChain chain(seed);
    sim::Process& witness = chain.tap(2);
    const Nanos lost = 3 * kSecond + seed * 37 * kMillisecond;
    chain.play = [&, until = chain.world.now() + lost + 600 * kMillisecond](size_t hop, const Datagram&) {
      return hop == 2 && chain.world.now() < until && chain.world.now() > until - 610 * kMillisecond;
    };
    chain.world.after(lost + 600 * kMillisecond, [&] { witness.kill(); });
    chain.world.after(lost + 2700 * kMillisecond, [&] { witness.start(); });
    chain.world.after(lost - kPeriod, [&] {
      chain.every(kPeriod, 6 * kSecond, [&] { chain.send(PlayedChain::packet(kRepeated, kPort)); });
    });
    Background(chain).run(12 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty()) << seed;
  }
}

TEST(Vouching, AReplayBesideABlockedCopyIsNoSureReroute) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    PlayedChain chain(seed);
    Background others(chain);
    int copies = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (PlayedChain::serial(datagram) != kRepeated) return false;
      if (hop == 4) chain.deliver(hop, datagram);
      return hop == PlayedChain::kFirewall && ++copies == 1;
    };
    others.run(2 * kSecond + seed * 37 * kMillisecond);
    chain.send(PlayedChain::packet(kRepeated, kPort));
    for (size_t left = tap::kMaxRunPackets; left > 0; --left) others.one();  // They end the runs.
    others.run(80 * kMillisecond);
    chain.send(PlayedChain::packet(kRepeated, kPort));
    others.run(2 * kSecond);
    ASSERT_THAT(chain.findings(), ElementsAre(Pair(testing::_, 1)));
    const std::vector<Verdict>& verdicts = chain.saved().verdicts;
    const Verdict& told = *std::ranges::find(verdicts, Outcome::kTampered, &Verdict::outcome);
    EXPECT_TRUE(allows(told.findings.front(), Kind::kInject, "ids>dpi")) << seed;
  }
}

// A query is lost while the exit is down. Its retry waits in a link that stalls until after the exit is back.
TEST(Vouching, ALateRetryIsNotTakenForItsLostQuery) {
  PlayedChain chain;
  const auto at = [start = chain.world.now()](int ms) { return start + ms * kMillisecond; };
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const Nanos now = chain.world.now();
    const bool stalled = hop == PlayedChain::kLastLink && now >= at(5500) && now < at(7000);
    if (stalled) chain.deliver(hop, datagram, at(7000) - now);
    return stalled;
  };
  chain.world.after(2 * kSecond, [&] { chain.tap(PlayedChain::kExit).kill(); });
  chain.world.after(6 * kSecond, [&] { chain.tap(PlayedChain::kExit).start(); });
  for (const int ms : {2300, 5600})
    chain.world.after(ms * kMillisecond, [&] { chain.send(PlayedChain::packet(kRepeated, kPort)); });
  Background(chain).run(12 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST(Vouching, AKeepaliveBehindANatOutlivesTheExitsRestart) {
  for (const Nanos gap : {20 * kMillisecond, 70 * kMillisecond, 250 * kMillisecond}) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      PlayedChain chain(seed, {"nat"});
      chain.play = [&](size_t hop, const Datagram& datagram) {
        if (hop == PlayedChain::kFirewall) chain.deliver(hop, edited(datagram, masqueraded));
        return hop == PlayedChain::kFirewall;
      };
      sim::Process& exit = chain.tap(PlayedChain::kExit);
      chain.world.after(4 * kSecond + seed * 53 * kMillisecond, [&] {
        exit.kill();
        chain.world.after(300 * kMillisecond, [&] { exit.start(); });
      });
      chain.every(gap, 10 * kSecond, [&] { chain.send(PlayedChain::packet(kRepeated, kPort)); });
      Background(chain).run(12 * kSecond);
      EXPECT_THAT(chain.findings(), IsEmpty()) << gap << " " << seed;
    }
  }
}

}  // namespace
}  // namespace cw::lab::vouching_test

// Copies that a hop may take for each other, though they were never in the chain together.
#include "lab/check/findings.h"
#include "lab/traffic/rewrite.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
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
}  // namespace cw::lab

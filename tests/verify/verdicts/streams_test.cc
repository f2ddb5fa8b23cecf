// A packet that is repeated for longer than any wait, through replays, troubles and tampering.
#include <gtest/gtest-spi.h>

#include <random>

#include "base/verdict_text.h"
#include "lab/check/findings.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"
#include "verify/checkpoint.h"

namespace cw::lab::streams_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint32_t kRepeated = 50'000'000;
constexpr uint32_t kForged = 60'000'000;
constexpr uint16_t kStreamPort = 30000;
constexpr Nanos kKeepalive = 20 * kMillisecond;

// One connection of distinct packets, and one that repeats a packet.
class Stream {
 public:
  using Deed = std::function<void(size_t hop, Datagram)>;

  explicit Stream(uint64_t seed = 1) : chain(seed), dice_(seed) {
    chain.play = [this](size_t hop, const Datagram& datagram) { return play(hop, datagram); };
  }

  // From that time on, so many packets, one in each `every`, are given to `deed` in place of the hop.
  void tamper(size_t hop, Nanos from, uint32_t count, uint32_t every, Deed deed, bool of_copies = true) {
    acts_.push_back({hop, chain.tap(0).steady_wall() + from, count, every, std::move(deed), of_copies});
  }

  void replace_verifier(Nanos time) {
    chain.world.after(time, [this] { chain.verifier->restart(); });
  }

  // With a gap of 0 nothing is repeated.
  PlayedChain::Counts run(Nanos gap, Nanos time) {
    chain.every(2007 * kMicrosecond, time, [this] { chain.send(PlayedChain::packet(sent_++)); });
    if (gap > 0) chain.every(gap, time, [this] { chain.send(PlayedChain::packet(kRepeated, kStreamPort)); });
    chain.world.run_for(time);
    return chain.findings();
  }

  // How many deeds are counted. A modification or a reroute may have one sequel: the half that a stream
  // showed only as it ended.
  uint64_t told(Nanos gap, Nanos time) {
    uint64_t deeds = 0;
    uint64_t sequels = 0;
    for (const auto& [what, count] : run(gap, time)) (what.starts_with("sequel") ? sequels : deeds) += count;
    EXPECT_LE(sequels, has_two_halves ? deeds : 0);
    return deeds;
  }

  Deed drop() {
    return [](size_t, const Datagram&) {};
  }
  Deed reroute() {
    has_two_halves = true;
    return [this](size_t hop, const Datagram& each) { chain.deliver(hop + 2, each, 150 * kMicrosecond); };
  }
  Deed modify() {
    has_two_halves = true;
    return [this](size_t hop, const Datagram& each) {
      chain.deliver(hop, PlayedChain::serial(each) == kRepeated ? PlayedChain::packet(++forged_, kStreamPort)
                                                                : PlayedChain::packet(++forged_));
    };
  }
  Deed replay(Nanos delay = 60 * kMicrosecond) {
    return [=, this](size_t hop, const Datagram& each) {
      chain.deliver(hop, each);
      chain.deliver(hop, each, delay);
    };
  }
  Deed shed() {
    return [this](size_t hop, const Datagram& each) { chain.tap(hop / 2 + 1).program<SimTap>()->shed(each); };
  }

  PlayedChain chain;
  Nanos firewall_time = PlayedChain::kHopTime;
  double blocked = 0;           // The share of the copies.
  bool has_two_halves = false;  // Some deed does.

 private:
  struct Act {
    size_t hop;
    Nanos from;
    uint32_t left;
    uint32_t every;
    Deed deed;
    bool of_copies;
    uint32_t seen = 0;
  };

  bool play(size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    for (Act& act : acts_) {
      if (serial > kForged || act.hop != hop || act.left == 0 || chain.tap(0).steady_wall() < act.from ||
          act.of_copies != (serial == kRepeated) || act.seen++ % act.every != 0)
        continue;
      --act.left;
      act.deed(hop, datagram);
      return true;
    }
    if (hop != PlayedChain::kFirewall) return false;
    if (serial != kRepeated || !std::bernoulli_distribution(blocked)(dice_))
      chain.deliver(hop, datagram, firewall_time);
    return true;
  }

  std::vector<Act> acts_;
  std::mt19937 dice_;
  uint32_t sent_ = 0;
  uint32_t forged_ = kForged;
};

Nanos some_time(uint64_t seed, Nanos from = 12 * kSecond) { return from + seed * 437 * kMillisecond; }

TEST(Streams, AReplayInventsNothingAboutAKeepalive) {
  for (const Nanos gap : {kMillisecond, 5 * kMillisecond, kKeepalive}) {
    for (const Nanos firewall_time : {PlayedChain::kHopTime, 30 * kMillisecond}) {
      for (uint64_t seed = 1; seed <= 3; ++seed) {
        Stream stream(seed);
        stream.firewall_time = firewall_time;
        stream.replace_verifier(some_time(seed));
        EXPECT_THAT(stream.run(gap, 24 * kSecond), IsEmpty()) << gap << " " << firewall_time << " " << seed;
      }
    }
  }
}

TEST(Streams, AReplayInventsNothingAboutAKeepaliveOnTheReferencePath) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Rig rig({.seed = seed, .rate = 500, .path = {.loss = 0}});
    rig.world().after(some_time(seed), [&] { rig.verifier().restart(); });
    for (int nth = 0; nth < 1200; ++nth) {
      rig.send(kCall, 7);
      rig.run_traffic(kKeepalive);
    }
    EXPECT_THAT(rig.finish().wrong, IsEmpty()) << seed;
  }
}

Finding first_finding(PlayedChain& chain) {
  return std::ranges::find(chain.saved().verdicts, Outcome::kTampered, &Verdict::outcome)->findings.at(0);
}

TEST(Streams, OneModificationOnTheFirstLinkIsOneFinding) {
  for (const bool of_a_copy : {true, false}) {
    Stream stream;
    stream.firewall_time = 30 * kMillisecond;
    stream.tamper(0, some_time(1), 1, 1, stream.modify(), of_a_copy);
    EXPECT_EQ(stream.told(kKeepalive, 24 * kSecond), 1);
    // That a copy is missing shows only when its stream ends.
    const Finding first = first_finding(stream.chain);
    EXPECT_TRUE(of_a_copy ? allows(first, Kind::kModify, "tagger>firewall")
                          : states(first, Kind::kModify, "tagger>firewall"));
  }
}

// However its two halves are told, they are not given as sure.
TEST(Streams, AModifiedCopyIsNoSureDrop) {
  for (const Nanos gap : {kMillisecond, 5 * kMillisecond, kKeepalive}) {
    for (const size_t hop : {2, 4, 6}) {
      Stream stream;
      stream.tamper(hop, 3 * kSecond, 1, 1, [&](size_t, const Datagram&) {
        stream.chain.deliver(hop, PlayedChain::packet(kForged + 1, kStreamPort + 1), 2 * kSecond);
      });
      EXPECT_THAT(stream.run(gap, 4 * kSecond), testing::Not(IsEmpty()));
      for (const Verdict& verdict : stream.chain.saved().verdicts) {
        for (const Finding& finding : verdict.findings)
          EXPECT_TRUE(finding.kind != Kind::kDrop || allows(finding, Kind::kModify, finding.where))
              << gap << " " << hop;
      }
    }
  }
}

TEST(Streams, AReplayExcusesNothingLongAfterIt) {
  for (const bool drops : {true, false}) {
    Stream stream;
    stream.replace_verifier(12 * kSecond);
    stream.tamper(2, 20 * kSecond, 1000, 20, drops ? stream.drop() : stream.replay());
    EXPECT_EQ(stream.told(100 * kMicrosecond, 24 * kSecond), 1000) << drops;
  }
}

TEST(Streams, ALapseOfOnePacketExcusesNoMoreThanOne) {
  Stream stream;
  stream.tamper(2, 3 * kSecond, 1, 1, stream.shed(), false);
  stream.tamper(2, 40 * kSecond, 300, 20, stream.drop());
  EXPECT_GE(stream.told(kMillisecond, 50 * kSecond), 299);
}

TEST(Streams, N1890_ALapseOfOnePacketExcusesNoMoreThanOneOfADenseStream) {
  Stream stream;
  stream.tamper(2, 3 * kSecond, 1, 1, stream.shed(), false);
  stream.tamper(2, 10 * kSecond, 300, 2, stream.drop());
  EXPECT_GE(stream.told(200 * kMicrosecond, 20 * kSecond), 299);
}

TEST(Streams, ABlockedRetryThatIsLedRoundTheFirewallIsToldLongAfterAnyTrouble) {
  for (const std::string_view trouble : {"none", "overflow", "witness", "verifier"}) {
    Stream stream;
    stream.blocked = 1;
    stream.chain.world.after(15 * kSecond, [&] {
      if (trouble == "overflow") stream.chain.tap(0).program<SimTap>()->overflow(tap::Side::kIn);
      if (trouble == "witness") stream.chain.tap(1).restart();
      if (trouble == "verifier") stream.chain.verifier->restart();
    });
    stream.tamper(0, 50 * kSecond, 5, 20, stream.reroute());
    EXPECT_EQ(stream.told(100 * kMillisecond, 70 * kSecond), 5) << trouble;
    EXPECT_THAT(stream.chain.findings(), testing::Contains(Pair("reroute firewall", 5))) << trouble;
  }
}

// The copies are further apart than the clocks are unsure, or nothing would show when they were dropped.
TEST(Streams, AnInjectionExcusesNoDropLongAfterIt) {
  Stream stream;
  uint32_t forged = kForged;
  stream.tamper(4, 3 * kSecond, 100, 2, [&](size_t hop, const Datagram& datagram) {
    stream.chain.deliver(hop, datagram);
    stream.chain.deliver(hop, PlayedChain::packet(++forged, kStreamPort));
  });
  stream.tamper(4, 40 * kSecond, 100, 2, stream.drop());
  EXPECT_EQ(stream.told(10 * kMillisecond, 50 * kSecond), 200);
}

TEST(Streams, ARerouteAmongBlockedCopiesIsToldOnce) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Stream stream(seed);
    stream.blocked = 0.01;
    stream.tamper(0, some_time(seed, 5 * kSecond), 1, 1, stream.reroute());
    EXPECT_EQ(stream.told(kMillisecond, 24 * kSecond), 1) << seed;
  }
}

TEST(Streams, AReplayedKeepaliveIsToldOnceAcrossOwners) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Stream stream(seed);
    stream.tamper(2, 4548 * kMillisecond, 1, 1, stream.replay(3 * kMillisecond));
    stream.replace_verifier(some_time(seed, 5 * kSecond));
    EXPECT_THAT(stream.run(kKeepalive, 24 * kSecond), ElementsAre(Pair("inject firewall>ids", 1))) << seed;
  }
}

// The last few may show only as the stream ends, and so be told as "drop or modify".
TEST(Streams, ChangedEnvelopesOfManyCopiesAreEachToldOnce) {
  Stream stream;
  stream.has_two_halves = true;
  stream.tamper(4, kSecond, 4000, 1, [&](size_t hop, Datagram datagram) {
    datagram[packet::kVxlanSize + 7] ^= 1;
    stream.chain.deliver(hop, std::move(datagram));
  });
  EXPECT_EQ(stream.told(500 * kMicrosecond, 8 * kSecond), 4000);
  for (const Verdict& verdict : stream.chain.saved().verdicts) {
    if (verdict.findings.empty()) continue;
    EXPECT_THAT(format_line("", verdict, false), testing::ContainsRegex("modify ([0-9]+ )?at ids>dpi"));
  }
}

// Each lost packet takes the next lapse's count, so the one that is left over is the overload's last.
void expect_a_drop_early_in_a_long_overload(Stream& stream) {
  Nanos dropped = 0;
  stream.tamper(
      2, 3 * kSecond, 1, 1, [&](size_t, const Datagram&) { dropped = stream.chain.tap(0).steady_wall(); },
      false);
  stream.tamper(2, 2 * kSecond, 3000, 40, stream.shed(), false);
  ASSERT_THAT(stream.run(0, 22 * kSecond), ElementsAre(Pair("drop firewall>ids", 1)));
  const Verdict& told =
      *std::ranges::find(stream.chain.saved().verdicts, Outcome::kTampered, &Verdict::outcome);
  EXPECT_TRUE(told.first_time <= dropped && dropped <= told.last_time) << format_line("", told, false);
}

TEST(Streams, ADropEarlyInALongOverloadIsTold) {
  Stream stream;
  expect_a_drop_early_in_a_long_overload(stream);
}

TEST(Streams, ADropEarlyInALongOverloadOutlivesTheVerifier) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Stream stream(seed);
    stream.replace_verifier(some_time(seed));
    if (seed % 2 == 0) stream.replace_verifier(some_time(seed, 12 * kSecond + seed * 400 * kMillisecond));
    expect_a_drop_early_in_a_long_overload(stream);
  }
}

TEST(Streams, ALongOverloadAccusesNobodyAcrossVerifiers) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Stream stream(seed);
    stream.tamper(2, 2 * kSecond, 30'000, 3 * seed, stream.shed(), false);
    for (const Nanos from : {7 * kSecond, 12 * kSecond, 13 * kSecond})
      stream.replace_verifier(some_time(seed, from));
    EXPECT_THAT(stream.run(0, 22 * kSecond), IsEmpty()) << seed;
  }
}

// More findings than a checkpoint lists.
TEST(Streams, DenseTamperingIsToldOnceAcrossOwners) {
  for (const uint32_t rate : {130, 180, 205, 230, 245}) {
    PlayedChain chain(rate);
    const Nanos began = chain.world.now();
    uint64_t changed = 0;
    chain.play = [&](size_t hop, Datagram datagram) {
      const Nanos time = chain.world.now() - began;
      if (hop != 0 || time < kSecond || time % (4300 * kMillisecond) > 2500 * kMillisecond) return false;
      ++changed;
      datagram[packet::kVxlanSize + 7] ^= 1;
      chain.deliver(hop, std::move(datagram));
      return true;
    };
    chain.world.after(700 * kMillisecond, [&] {
      chain.every(4300 * kMillisecond, 31 * kSecond, [&] { chain.verifier->restart(); });
    });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / rate, 34 * kSecond);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("modify tagger>firewall", changed))) << rate;
  }
}

// The tenant sends nothing. A link injects five packets a second, and a witness loses one.
TEST(Streams, TheCheckpointOfAnIdleChainMovesThroughLapses) {
  PlayedChain chain;
  uint32_t serial = 0;
  chain.every(200 * kMillisecond, 60 * kSecond, [&] { chain.deliver(4, PlayedChain::packet(++serial)); });
  chain.every(kSecond, 70 * kSecond,
              [&] { chain.tap(1).program<SimTap>()->shed(PlayedChain::packet(kForged)); });
  chain.world.run_for(60 * kSecond);
  EXPECT_GT(verify::decode_checkpoint(chain.saved().saved.checkpoint)->place.points.back().run, 100);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject ids>dpi", serial)));
}

TEST(Streams, KeepalivesThatTheFirewallBlocksAreNotUnknown) {
  for (const auto& [gap, blocked] : {std::pair(kKeepalive, 0.01), {200 * kMillisecond, 1.0}}) {
    Stream stream;
    stream.blocked = blocked;
    EXPECT_THAT(stream.run(gap, 120 * kSecond), IsEmpty());
    EXPECT_EQ(std::ranges::count(stream.chain.saved().verdicts, Reason::kIdenticalCopies, &Verdict::reason),
              0)
        << gap;
  }
}

TEST(Streams, AFloodOfOnePacketIsToldInFullAcrossOwners) {
  Stream stream;
  stream.chain.world.after(kSecond, [&] {
    stream.chain.every(400 * kMicrosecond, 5 * kSecond,
                       [&] { stream.chain.deliver(2, PlayedChain::packet(kForged + 1, 40000)); });
  });
  stream.replace_verifier(4 * kSecond);
  EXPECT_THAT(stream.run(0, 8 * kSecond), ElementsAre(Pair("inject firewall>ids", 12'500)));
}

TEST(Streams, CopiesThatAreHeldWithinTheLimitAreNoDrops) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Stream stream(seed);
    stream.tamper(6, kSecond, 1000, 11, [&](size_t hop, const Datagram& datagram) {
      stream.chain.deliver(hop, datagram, 300 * kMillisecond);
    });
    EXPECT_THAT(stream.run(kKeepalive, 30 * kSecond), IsEmpty()) << seed;
  }
}

// No packet has a copy. The link gives each 17th another port.
TEST(Streams, NoInjectionIsLostWhenTheVerifierIsReplacedAsTrafficEnds) {
  for (Nanos before = 0; before < 400 * kMillisecond; before += 36 * kMillisecond) {
    PlayedChain chain(47);
    uint32_t changed = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      if (hop != 2 || serial < 4000 || serial % 17 != 0 || serial % 50 == 0) return false;
      chain.deliver(hop, PlayedChain::packet(kForged + ++changed));
      return true;
    };
    chain.world.after(14 * kSecond - before, [&] { chain.verifier->restart(); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth, 20000 + nth % 50); }, 500 * kMicrosecond,
               14 * kSecond);
    // Those that a forgotten drop could be the other half of are sequels.
    PlayedChain::Counts found = chain.findings();
    for (const std::string kind : {"drop firewall>ids", "inject firewall>ids"}) {
      found[kind] += found["sequel " + kind];
      found.erase("sequel " + kind);
    }
    EXPECT_THAT(found, ElementsAre(Pair("drop firewall>ids", changed), Pair("inject firewall>ids", changed)))
        << before;
  }
}

// Each packet comes three times, as duplicate ACKs do, and no group lasts.
TEST(Streams, AnInjectionAmongDuplicateAcksDelaysNoVerdict) {
  Stream stream;
  PlayedChain& chain = stream.chain;
  uint32_t serial = kRepeated;
  chain.every(100 * kMillisecond, 12 * kSecond, [&] {
    ++serial;
    for (int copy = 0; copy < 3; ++copy) chain.send(PlayedChain::packet(serial, kStreamPort));
  });
  chain.world.after(5 * kSecond, [&] { chain.deliver(2, PlayedChain::packet(kForged + 1, kStreamPort)); });
  Nanos worst = 0;
  chain.every(100 * kMillisecond, 12 * kSecond, [&] { worst = std::max(worst, chain.lag()); });
  EXPECT_THAT(stream.run(0, 12 * kSecond), ElementsAre(Pair("inject firewall>ids", 1)));
  EXPECT_LT(worst, 3 * kSecond);
}

}  // namespace
}  // namespace cw::lab::streams_test

// A fast chain, and a tap that loses much of it.

#include "lab/bench/heap.h"
#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::shed_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr Nanos kGap = 8 * kMicrosecond;
constexpr Nanos kTime = 1200 * kMillisecond;
constexpr size_t kLink = 2;  // From the firewall to the IDS.

Datagram numbered(uint32_t nth) { return PlayedChain::packet(nth, 1000 + nth % 5); }

// A flood, and then calm.
void flood(PlayedChain& chain, const std::function<Datagram(uint32_t)>& make) {
  chain.send(make, kGap, kTime);
  chain.send([&](uint32_t nth) { return make(kTime / kGap + nth); }, kMillisecond, 4 * kSecond);
}

// Of the taps and the verifier together.
size_t peak_bytes(PlayedChain& chain) {
  const size_t before = heap_bytes();
  size_t most = before;
  chain.every(20 * kMillisecond, 5 * kSecond, [&] { most = std::max(most, heap_bytes()); });
  flood(chain, numbered);
  return most - before;
}

// The IDS's witness sheds three quarters of what comes, in bursts, and counts them exactly.
class Shedding : public testing::Test {
 protected:
  Shedding() {
    chain.play = [this](size_t hop, const Datagram& datagram) {
      if (hop != kLink) return false;
      const uint32_t nth = seen_++;
      if (tamper(nth, datagram)) return true;
      if (nth >= kTime / kGap || nth % 800 >= 600) return false;
      chain.tap(2).program<SimTap>()->shed(datagram);
      ++shed;
      return true;
    };
  }

  uint64_t packets(const auto& test) {
    uint64_t count = 0;
    for (const Verdict& verdict : chain.saved().verdicts) count += test(verdict) ? verdict.packets : 0;
    return count;
  }

  static bool is_chosen(uint32_t nth) {
    return nth < kTime / kGap && nth % 16'000 == 8'300;
  }  // Nine, amid shed ones.

  PlayedChain chain;
  std::function<bool(uint32_t nth, const Datagram&)> tamper = [](uint32_t, const Datagram&) { return false; };
  uint64_t shed = 0;

 private:
  uint32_t seen_ = 0;
};

TEST_F(Shedding, ItsBlocksAreUnknownAndLaterOnesClean) {
  flood(chain, numbered);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_GE(
      packets([](const Verdict& each) { return each.reason == Reason::kTapOverflow && each.where == "ids"; }),
      kTime / kGap);
  EXPECT_GT(packets([](const Verdict& each) { return each.outcome == Outcome::kClean; }), 1000);
}

// To count each packet of the same flood, with none shed and none sifted, takes 1,400 bytes for each of
// these.
TEST_F(Shedding, N1220_CostsLittleMemory) {
  const size_t bytes = peak_bytes(chain);
  if (bytes == 0) GTEST_SKIP() << "this build has another allocator";
  EXPECT_LT(bytes / shed, 1100);
}

TEST(AFullCore, N1600_CountsEachPacketOnce) {
  constexpr Nanos kEvery = 5 * kMicrosecond;
  constexpr Nanos kFlood = 2300 * kMillisecond;
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop == kLink) chain.deliver(hop, datagram, 2200 * kMillisecond);
    return hop == kLink;
  };
  chain.send(numbered, kEvery, kFlood);
  chain.world.run_for(12 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  uint64_t packets = 0;
  uint64_t unknown = 0;
  for (const Verdict& verdict : chain.saved().verdicts) {
    packets += verdict.packets;
    unknown += verdict.reason == Reason::kNoEvidence ? verdict.packets : 0;
  }
  EXPECT_GT(unknown, 0);
  EXPECT_EQ(packets, kFlood / kEvery);
}

TEST_F(Shedding, ALapseExcusesNoMoreThanItLost) {
  tamper = [](uint32_t nth, const Datagram&) { return nth >= 50'000 && nth < 53'000; };
  flood(chain, numbered);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 3000)));
}

TEST_F(Shedding, N1131_LaterInjectionsAreToldByTheNextVerifiers) {
  tamper = [](uint32_t nth, const Datagram&) { return is_chosen(nth); };
  flood(chain, numbered);
  for (const size_t hop : {size_t{0}, PlayedChain::kFirewall, kLink, kLink + 1}) {
    chain.verifier->restart();
    chain.world.run_for(2 * kSecond);
    chain.deliver(hop, PlayedChain::packet(90'000'000 + hop, 7));
  }
  std::set<std::string> told;
  // Each may be one of the nine, whose names are lost among those that were shed, and is then a sequel.
  for (const auto& [what, packets] : chain.findings())
    told.insert(what.substr(what.starts_with("sequel ") ? 7 : 0));
  EXPECT_THAT(told, ElementsAre("drop firewall>ids", "inject firewall", "inject firewall>ids", "inject ids",
                                "inject tagger>firewall"));
}

TEST_F(Shedding, AReplayFindsTheSame) {
  tamper = [](uint32_t nth, const Datagram&) { return nth >= 50'000 && nth < 53'000; };
  for (const Nanos time : {1100 * kMillisecond, 2500 * kMillisecond})
    chain.world.after(time, [&] { chain.verifier->restart(); });
  flood(chain, numbered);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 3000)));
}

TEST_F(Shedding, LatePacketsAreNeitherInjectedNorChargedToTheLapse) {
  tamper = [&](uint32_t nth, const Datagram& datagram) {
    if (nth % 100 == 7) chain.deliver(kLink, datagram, 250 * kMillisecond);
    return nth % 100 == 7;
  };
  flood(chain, numbered);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST_F(Shedding, AnInjectionIsFound) {
  tamper = [&](uint32_t nth, const Datagram&) {
    if (is_chosen(nth)) chain.deliver(kLink, PlayedChain::packet(nth, 7));
    return false;
  };
  flood(chain, numbered);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject firewall>ids", 9)));
}

TEST_F(Shedding, AModificationIsFound) {
  tamper = [&](uint32_t nth, Datagram datagram) {
    if (!is_chosen(nth)) return false;
    alter_frame(datagram);
    chain.deliver(kLink, datagram);
    return true;
  };
  flood(chain, numbered);
  // Nine more are missing than were shed, but that shows only once the counts have run out.
  EXPECT_THAT(chain.findings(),
              ElementsAre(Pair("inject firewall>ids", 9), Pair("sequel drop firewall>ids", 9)));
  for (const Verdict& verdict : chain.saved().verdicts) {
    for (const Finding& finding : verdict.findings)
      EXPECT_TRUE(allows(finding, Kind::kModify, "firewall>ids"));
  }
}

TEST_F(Shedding, ARerouteIsFound) {
  tamper = [&](uint32_t nth, const Datagram& datagram) {
    if (is_chosen(nth)) chain.deliver(kLink + 2, datagram);
    return is_chosen(nth);
  };
  flood(chain, numbered);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("reroute ids", 9)));
}

class SheddingCopies : public Shedding, public testing::WithParamInterface<uint32_t> {};

TEST_P(SheddingCopies, AccusesNobody) {
  flood(chain, [](uint32_t nth) { return numbered(nth % GetParam()); });
  EXPECT_THAT(chain.findings(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Periods, SheddingCopies, testing::Values(1, 64, 1000, 30'000));

}  // namespace
}  // namespace cw::lab::shed_test

// Bytes after the IP packet, and frames that a function makes for its neighbours.
#include "base/text.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::extras_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint32_t kChosen = 700;
constexpr size_t kIds = 3;

Datagram with_trailer(Datagram datagram, size_t size, uint8_t byte = 1) {
  datagram.resize(datagram.size() + size, byte);
  return datagram;
}

// One packet enters with a trailer of so many bytes, and this hop gives it another.
void play_trailer(PlayedChain& chain, size_t enters_with, size_t hop, size_t size, uint8_t byte) {
  const Datagram chosen = with_trailer(PlayedChain::packet(kChosen), enters_with);
  chain.play = [=, &chain](size_t at, const Datagram& datagram) {
    if (at != hop || datagram != chosen) return false;
    chain.deliver(hop, with_trailer(PlayedChain::packet(kChosen), size, byte));
    return true;
  };
  chain.send([&](uint32_t nth) { return nth == kChosen ? chosen : PlayedChain::packet(nth); },
             2 * kMillisecond, 4 * kSecond);
}

uint32_t sum(PlayedChain& chain, uint32_t Verdict::* count) {
  uint32_t total = 0;
  for (const Verdict& verdict : chain.saved().verdicts) total += verdict.*count;
  return total;
}

Permissions explained_by(PlayedChain& chain) {
  Permissions all = 0;
  for (const Verdict& verdict : chain.saved().verdicts) {
    for (const Finding& finding : verdict.findings) all |= finding.explained_by;
  }
  return all;
}

TEST(Trailers, AFunctionMayKeepOneOrTakeItOff) {
  for (const size_t size : {0, 8}) {
    PlayedChain chain;
    play_trailer(chain, 8, kIds, size, 1);
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_EQ(sum(chain, &Verdict::trailers), 0);
  }
}

TEST(Trailers, N1051_ItMayNotAddOrChangeOne) {
  for (const size_t enters_with : {0, 8}) {
    for (const auto& allowed : {std::vector<std::string>(), {"nat", "normalize"}}) {
      PlayedChain chain(1, allowed);
      play_trailer(chain, enters_with, PlayedChain::kFirewall, 8, 2);
      EXPECT_THAT(chain.findings(), ElementsAre(Pair("modify firewall", 1)));
      EXPECT_EQ(explained_by(chain), kTrailer);
    }
  }
}

// More trailers have entered in 33 s than the witness has room for.
TEST(Trailers, N1440_AFloodOfThemHidesNoAlteredPacket) {
  constexpr uint32_t kAltered = 140'000;
  PlayedChain chain;
  const Datagram chosen = with_trailer(PlayedChain::packet(kAltered), 8);
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != kIds || datagram != chosen) return false;
    chain.deliver(hop, with_trailer(PlayedChain::packet(2 * kAltered), 8));
    return true;
  };
  chain.send([](uint32_t nth) { return with_trailer(PlayedChain::packet(nth), 8); }, 200 * kMicrosecond,
             29 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("modify ids", 1)));
  EXPECT_EQ(explained_by(chain), 0);
}

TEST(Trailers, WithThePermissionEachIsCounted) {
  PlayedChain chain(1, {"trailer"});
  play_trailer(chain, 0, PlayedChain::kFirewall, 200, 2);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(sum(chain, &Verdict::trailers), 1);
}

// The verifier goes on from the present, in the middle of a busy flow's block.
TEST(Trailers, N1684_APoolCountsNoneOfAnotherFlowsAfterASkip) {
  PlayedChain chain(1, {"trailer"});
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop == PlayedChain::kFirewall) chain.deliver(hop, with_trailer(datagram, 8));
    return hop == PlayedChain::kFirewall;
  };
  chain.every(3100 * kMillisecond, 10 * kSecond, [&] {
    chain.verifier->kill();
    chain.saved().saved.checkpoint = "\3";
    chain.verifier->start();
  });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, nth % 500 == 400 ? nth : 7); },
             500 * kMicrosecond, 12 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_GT(sum(chain, &Verdict::trailers), 0);
  for (const Verdict& verdict : chain.saved().verdicts) EXPECT_LE(verdict.trailers, verdict.packets);
}

TEST(Trailers, ALinkMayNotChangeTheirBytes) {
  PlayedChain chain;
  play_trailer(chain, 8, PlayedChain::kLastLink, 8, 2);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("modify dpi>exit", 1)));
}

// The firewall sends one ARP reply of its own, and passes one that entered.
void play_arp(PlayedChain& chain) {
  const auto arp = [](uint8_t byte) {
    const std::string frame = *parse_hex("ffffffffffff02000000000108060001080006040002");
    Datagram datagram = PlayedChain::packet(0);
    datagram.resize(packet::kVxlanSize);
    datagram.insert(datagram.end(), frame.begin(), frame.end());
    return with_trailer(datagram, 20, byte);
  };
  chain.world.after(kSecond, [&] { chain.deliver(PlayedChain::kFirewall, arp(1)); });
  chain.send([&](uint32_t nth) { return nth == kChosen ? arp(2) : PlayedChain::packet(nth); },
             2 * kMillisecond, 4 * kSecond);
}

TEST(LinkTalk, AFunctionsOwnArpIsAnInjection) {
  PlayedChain chain;
  play_arp(chain);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject firewall", 1)));
  EXPECT_EQ(explained_by(chain), kLinkTalk);
}

TEST(LinkTalk, WithThePermissionItIsCounted) {
  PlayedChain chain(1, {"link_talk"});
  play_arp(chain);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(sum(chain, &Verdict::policy_sends), 1);
}

// The exit alone sees three LLDP frames, on a chain with a plain point.
PlayedChain::Counts play_lldp(bool is_allowed, uint32_t& counted) {
  PlayedChain chain(1, {}, [&](pb::Chain& each) {
    each.mutable_functions(0)->mutable_witness()->add_points("fw:tx");
    each.mutable_functions(0)->mutable_witness()->add_return_points("fw:rx");
    each.set_no_link_talk(!is_allowed);
  });
  const std::string frame = *parse_hex("0180c200000e02000000000188cc");
  Datagram lldp = PlayedChain::packet(0);
  std::ranges::copy(frame, lldp.begin() + packet::kVxlanSize);
  chain.every(kSecond, 3 * kSecond, [&] { chain.deliver(PlayedChain::kLastLink, lldp); });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 5 * kSecond);
  const PlayedChain::Counts findings = chain.findings();
  counted = sum(chain, &Verdict::link_talk);
  return findings;
}

TEST(LinkTalk, K8_ALinksOwnIsCountedOrElseChecked) {
  uint32_t counted = 0;
  EXPECT_THAT(play_lldp(true, counted), IsEmpty());
  EXPECT_EQ(counted, 3);
  EXPECT_THAT(play_lldp(false, counted), ElementsAre(Pair("inject dpi>exit", 3)));
  EXPECT_EQ(counted, 0);
}

}  // namespace
}  // namespace cw::lab::extras_test

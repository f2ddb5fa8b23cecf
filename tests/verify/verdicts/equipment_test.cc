// What ordinary equipment does to packets, and the narrow permissions for it.
#include "lab/traffic/rewrite.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::equipment_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Datagram = PlayedChain::Datagram;
using Change = std::function<void(uint8_t* body)>;

constexpr size_t kBody = packet::kVxlanSize + kIpAt;

// From the second second on, the hop changes every packet.
PlayedChain::Counts findings(PlayedChain&& chain, const std::function<Datagram(uint32_t)>& make, size_t hop,
                             const Change& change) {
  chain.play = [&, from = chain.world.now() + kSecond](size_t at, Datagram datagram) {
    if (at != hop || chain.world.now() < from) return false;
    change(&datagram[kBody]);
    if (datagram[kBody] == 0x45) fix_checksums(std::span(datagram).subspan(packet::kVxlanSize));
    chain.deliver(hop, std::move(datagram));
    return true;
  };
  chain.send(make, 10 * kMillisecond, 2 * kSecond);
  return chain.findings();
}

std::function<Datagram(uint32_t)> with_flags(uint8_t flags) {
  return [flags](uint32_t nth) {
    Datagram datagram = PlayedChain::packet(nth);
    datagram[kBody + 6] = flags;
    fix_checksums(std::span(datagram).subspan(packet::kVxlanSize));
    return datagram;
  };
}

TEST(Equipment, NormalizeMayClearDontFragmentAndNotSetIt) {
  const Change flip = [](uint8_t* ip) { ip[6] ^= 0x40; };
  EXPECT_THAT(findings(PlayedChain(1, {"normalize"}), with_flags(0x40), 1, flip), IsEmpty());
  EXPECT_THAT(findings(PlayedChain(1, {"normalize"}), with_flags(0), 1, flip),
              ElementsAre(testing::Key("modify firewall")));
  EXPECT_THAT(findings(PlayedChain(1, {"nat"}), with_flags(0x40), 1, flip),
              ElementsAre(testing::Key("modify firewall")));
}

TEST(Equipment, OnlyWithFlushMayALiveConnectionGetAnotherBackend) {
  for (const bool may_flush : {false, true}) {
    PlayedChain chain(1, {"nat", may_flush ? "flush" : "nat"});
    chain.play = [&](size_t hop, Datagram datagram) {
      if (hop != PlayedChain::kFirewall) return false;
      datagram[kBody + 19] = PlayedChain::serial(datagram) < 100 ? 8 : 9;
      fix_checksums(std::span(datagram).subspan(packet::kVxlanSize));
      chain.deliver(hop, std::move(datagram));
      return true;
    };
    chain.send(with_flags(0), 10 * kMillisecond, 2 * kSecond);
    EXPECT_EQ(chain.findings().empty(), may_flush);
  }
}

TEST(Equipment, AFunctionMayLowerTheServiceIndexAndNoMore) {
  const auto with_header = [](uint32_t nth) {
    Datagram datagram = PlayedChain::packet(nth);
    packet::store_be16(&datagram[kBody - 2], 0x894f);
    datagram.insert(datagram.begin() + kBody, {0x0f, 0xc2, 2, 1, 0, 0, 77, 255});
    return datagram;
  };
  const Change lower_index = [](uint8_t* header) { --header[7]; };
  EXPECT_THAT(findings(PlayedChain(), with_header, 3, lower_index), IsEmpty());
  EXPECT_THAT(findings(PlayedChain(), with_header, 2, lower_index),
              ElementsAre(testing::Key("modify firewall>ids")));
  EXPECT_THAT(findings(PlayedChain(), with_header, 3, [](uint8_t* header) { ++header[6]; }),
              ElementsAre(testing::Key("modify ids")));
}

TEST(Equipment, ALinkMayGiveFragmentsNewIdsOnlyIfTheChainSaysSo) {
  const auto fragment = [](uint32_t nth) {
    const std::vector<uint8_t> data(2000, nth);
    Datagram datagram =
        build_fragments({.connection = make_connection(packet::kUdp, "2001:db8::1", 9, "2001:db8::2", 9),
                         .payload = data},
                        1000)
            .front();
    datagram.insert(datagram.begin(), packet::kVxlanSize, 0);
    packet::write_vxlan(datagram.data(), 1);
    return datagram;
  };
  const auto allow = [](pb::Chain& chain) { chain.set_new_fragment_ids(true); };
  const Change renumber = [](uint8_t* ip) { ++ip[44]; };
  EXPECT_THAT(findings(PlayedChain(1, {}, allow), fragment, 2, renumber), IsEmpty());
  EXPECT_THAT(findings(PlayedChain(), fragment, 2, renumber),
              ElementsAre(testing::Key("modify firewall>ids")));
  EXPECT_THAT(findings(PlayedChain(1, {}, allow), fragment, 2, [](uint8_t* ip) { ++ip[42]; }),
              ElementsAre(testing::Key("modify firewall>ids")));
}

}  // namespace
}  // namespace cw::lab::equipment_test

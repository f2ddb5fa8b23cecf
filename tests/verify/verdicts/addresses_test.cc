// What senders and switches do with Ethernet addresses, at points that name their receivers.
#include "tests/verify/verdicts/routers.h"

namespace cw::lab::addresses_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using namespace routers;

TEST(Addresses, P7_AStaleOneIsCountedWhetherTheSwitchDeliversDropsOrFloodsIt) {
  for (const std::vector<size_t>& reached : {std::vector<size_t>{0}, {}, {0, 2, 4, 6}}) {
    Routers chain;
    chain.odd = [&](size_t hop, const Datagram& datagram) {
      for (const size_t link : hop == 0 ? reached : std::vector<size_t>()) chain.deliver(link, datagram);
      return hop == 0;
    };
    chain.run(to_nobody, 2, 20);
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_THAT(chain.doubts(), ElementsAre(Pair("misaddressed tagger", 20'000)));
    EXPECT_EQ(chain.sound_packets(), 2000);
  }
}

TEST(Addresses, P7_AFloodOfThemHidesNoDropOnAnyHop) {
  for (const auto& [harmed, where] :
       {std::pair<size_t, std::string>{0, "drop tagger>firewall"}, {kIds, "drop ids"}}) {
    Routers chain;
    const auto honest = chain.play;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop == 0 && is_odd(datagram)) chain.deliver(2, datagram);
      return (hop == harmed && !is_odd(datagram) && PlayedChain::serial(datagram) == 900) ||
             honest(hop, datagram);
    };
    chain.run(to_nobody, 2, 20);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair(where, 1)));
  }
}

TEST(Addresses, P7_ALinkThatSpoilsOrMendsOneIsCaught) {
  for (const auto& [link, host, is_sent_right, finding] :
       {std::tuple<size_t, uint8_t, bool, std::string>{0, kNobody, true, "drop tagger>firewall"},
        {6, kNobody, true, "drop dpi>exit"},
        {0, kEveryone, true, "modify tagger>firewall"},
        {6, kEveryone, true, "modify dpi>exit"},
        {0, 1, false, "inject tagger>firewall"}}) {
    Routers chain;
    chain.odd = [&](size_t hop, const Datagram& datagram) {
      if (hop == link) chain.deliver(hop, to(host, datagram));
      return hop == link;
    };
    chain.run(is_sent_right ? to_router : to_nobody);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair(finding, 10)));
  }
}

// A false answer to its ARP would look the same, so those packets are not vouched for, though it may drop.
TEST(Addresses, P15_ARoutersStaleOneAccusesNoLinkBeforeOrBehindABridge) {
  for (const auto& [router, name] :
       {std::pair<size_t, std::string>{PlayedChain::kFirewall, "firewall"}, {kDpi, "dpi"}}) {
    Routers chain;
    chain.odd = [&](size_t hop, const Datagram& datagram) {
      if (hop == router) chain.deliver(hop, to_nobody(datagram));
      return hop == router;
    };
    chain.run(to_router, 1000);
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_THAT(chain.doubts(), ElementsAre(testing::Key("unchecked_change " + name)));
    EXPECT_EQ(chain.block_of(kOddPort, chain.began + kSecond).reason, Reason::kUncheckedChange);
    EXPECT_GT(chain.sound_packets(), 1900);
  }
}

TEST(Addresses, P6_ABroadcastToTheSubnetIsAPacketLikeAnyOther) {
  Routers chain;
  chain.run(broadcast_to({198, 18, 0, 255}));
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_THAT(chain.doubts(), IsEmpty());
  EXPECT_EQ(chain.sound_packets(), 2010);
}

TEST(Addresses, P6_APacketForOneHostInABroadcastFrameAccusesNobodyAndIsNoPolicyDrop) {
  Routers chain;
  chain.run([](Datagram datagram) { return to(kEveryone, std::move(datagram)); }, 1000);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(chain.block_of(kOddPort, chain.began + kSecond).reason, Reason::kUncheckedChange);
  EXPECT_GT(chain.sound_packets(), 1900);
}

void flood_to_exit(Routers& chain) {
  chain.odd = [&chain](size_t hop, const Datagram& datagram) {
    if (hop == 0) chain.deliver(PlayedChain::kLastLink, datagram);
    return false;
  };
}

TEST(Addresses, P6_ASwitchMayFloodWhatWasSentToAGroup) {
  for (const auto address :
       {std::array<uint8_t, 4>{198, 18, 0, 255}, {255, 255, 255, 255}, {239, 255, 255, 250}}) {
    Routers chain;
    flood_to_exit(chain);
    chain.run(broadcast_to(address));
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_THAT(chain.doubts(), ElementsAre(testing::Key("misaddressed tagger")));
    for (const Verdict& verdict : chain.saved().verdicts)
      EXPECT_TRUE(verdict.flow < kFirstOwnFlow || verdict.outcome == Outcome::kClean || verdict.intact);
  }
}

TEST(Addresses, P6_ButMayNeitherForgeABroadcastNorMakeOneOfABlockedPacket) {
  Routers forged;
  forged.every(kSecond, 3 * kSecond, [&, nth = 0U]() mutable {
    forged.deliver(PlayedChain::kLastLink,
                   broadcast_to({255, 255, 255, 255})(PlayedChain::packet(++nth, 68)));
  });
  forged.run(to_router);
  EXPECT_THAT(forged.findings(), ElementsAre(Pair("inject dpi>exit", 3)));

  Routers led;
  led.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == 0) led.deliver(PlayedChain::kLastLink, to(kEveryone, datagram));
    return hop == PlayedChain::kFirewall;
  };
  led.run(to_router);
  EXPECT_THAT(led.findings(), ElementsAre(Pair("reroute firewall,ids,dpi", 10)));
}

Datagram to_last_host(Datagram datagram) { return to(3, std::move(datagram)); }

// The first link lets the odd packets out of these links, and of no other.
void lead_to(Routers& chain, const std::vector<size_t>& links) {
  chain.odd = [&chain, links](size_t hop, const Datagram& datagram) {
    for (const size_t link : hop == 0 ? links : std::vector<size_t>()) chain.deliver(link, datagram);
    return hop == 0;
  };
}

TEST(Addresses, N4250_AFrameForALaterStageNamesItsSender) {
  for (const auto& [reached, blame] :
       {std::pair<std::vector<size_t>, std::string>{{}, "drop tagger>firewall or tagger (minor)"},
        {{6}, "reroute firewall,ids,dpi or tagger (minor)"},
        {{0, 2, 4, 6}, "reroute firewall,ids,dpi or tagger (minor)"}}) {
    Routers chain;
    lead_to(chain, reached);
    chain.run(to_last_host);
    EXPECT_THAT(chain.blame(), ElementsAre(blame));
  }
}

TEST(Addresses, N4250_SoDoesOneThatARouterSends) {
  Routers chain;
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == PlayedChain::kFirewall) chain.deliver(hop, to_last_host(datagram));
    if (hop == 2) chain.deliver(PlayedChain::kLastLink, datagram);
    return hop == PlayedChain::kFirewall || hop == 2;
  };
  chain.run(to_router);
  EXPECT_THAT(chain.blame(), ElementsAre("reroute ids,dpi or firewall (minor)"));
}

TEST(Addresses, N4250_SoDoesAFloodedBroadcastFrameWithAPacketForOneHost) {
  Routers chain;
  flood_to_exit(chain);
  chain.run([](Datagram datagram) { return to(kEveryone, std::move(datagram)); });
  EXPECT_THAT(chain.blame(), ElementsAre("inject dpi>exit or tagger (minor)"));
}

TEST(Addresses, N4250_ALinkThatDoesTheSameItselfIsBlamedAlone) {
  Routers chain;
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == 0 && PlayedChain::serial(datagram) % 400 == 100)
      chain.deliver(PlayedChain::kLastLink, to_last_host(datagram));
    return hop == 0;
  };
  chain.run(to_router);
  EXPECT_THAT(chain.blame(), ElementsAre("drop tagger>firewall", "reroute firewall,ids,dpi"));
}

TEST(Addresses, N4250_ADropOnARoutedLinkMayBeOfAFrameForNobody) {
  Routers chain([](pb::Chain& settings) { settings.mutable_functions(0)->set_routed(true); });
  lead_to(chain, {});
  chain.run(to_nobody);
  EXPECT_THAT(chain.blame(), ElementsAre("drop tagger>firewall or tagger"));
}

// The guest's address is all zeros, as "mac own" is until a tap puts a port's in its place.
struct Ports : Routers {
  Ports()
      : Routers([](pb::Chain& settings) { settings.mutable_exit()->set_points(0, "ports/web:tx mac own"); }) {
    play = [this, routers = play](size_t hop, const Datagram& datagram) {
      if (odd && is_odd(datagram) && odd(hop, datagram)) return true;
      if (hop == kDpi) deliver(hop, to_guest(datagram));
      return hop == kDpi || routers(hop, datagram);
    };
  }

  static Datagram to_guest(Datagram datagram) {
    std::ranges::copy(kOwnMac, datagram.begin() + packet::kVxlanSize);
    return datagram;
  }
};

TEST(Addresses, N4250_BeforePortsALinkIsBlamedAloneForAnAddressThatItHasDelivered) {
  for (const bool is_stale : {true, false}) {
    Ports chain;
    chain.odd = [&](size_t hop, const Datagram& datagram) {
      if (is_stale && hop == kDpi) chain.deliver(hop, to_nobody(datagram));
      return (is_stale && hop == kDpi) || hop == PlayedChain::kLastLink;
    };
    chain.run(to_router);
    EXPECT_THAT(chain.blame(), ElementsAre(is_stale ? "drop dpi>exit or dpi" : "drop dpi>exit"));
  }
}

TEST(Addresses, N4250_AFrameForAnotherGuestsPortNamesItsSender) {
  Ports chain;
  lead_to(chain, {6});
  chain.run(Ports::to_guest);
  EXPECT_THAT(chain.blame(), ElementsAre("inject dpi>exit or tagger (minor)"));
}

// The sender's log then has runs that only mark such frames, alone and between those that carry a MAC.
TEST(Addresses, Q29_SoDoesOneOnAChainThatHasFewOtherPackets) {
  for (const auto& [sender, name] : {std::pair<size_t, std::string>{0, "tagger"}, {2, "firewall"}}) {
    for (const std::string_view fault : {"none", "count", "new owners"}) {
      const bool is_counted = fault == "count";
      Ports chain;
      chain.odd = [&](size_t hop, const Datagram& datagram) {
        if (hop == PlayedChain::kFirewall) chain.deliver(hop, Ports::to_guest(datagram));
        if (hop == sender) chain.deliver(PlayedChain::kLastLink, datagram);
        return hop == sender || hop == PlayedChain::kFirewall;
      };
      chain.began = chain.tap(0).steady_wall();
      uint32_t sent = 0;
      const auto send_odd = [&] {
        const Datagram datagram = PlayedChain::packet(++sent, kOddPort);
        chain.send(sender == 0 ? Ports::to_guest(datagram) : to_router(datagram));
      };
      chain.every(100 * kMillisecond, 20 * kSecond, send_odd);
      chain.world.run_for(6 * kSecond);
      if (is_counted)
        chain.verifier->after(0, [&] { chain.verifier->program<SimVerifier>()->service.give_up_backlog(1); });
      if (fault == "new owners")
        chain.every(1700 * kMillisecond, 12 * kSecond, [&] { chain.verifier->restart(); });
      for (int burst = 0; burst < 20; ++burst) {
        chain.send([&](uint32_t) { return to_router(PlayedChain::packet(++sent)); }, kMillisecond,
                   100 * kMillisecond);
        chain.world.run_for(600 * kMillisecond);
      }
      EXPECT_THAT(chain.blame(), testing::Each(testing::EndsWith("(minor)"))) << name << fault;
      if (fault != "none") continue;
      EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject dpi>exit", 200))) << name;
      EXPECT_TRUE(sender != 0 || chain.doubts().size() == 1) << "only the misaddressed frames";
    }
  }
}

TEST(Addresses, Q29_ARoutedLinkWhoseRouterIsAlsoBehindTheExitEarnsNoLabel) {
  Routers chain([](pb::Chain& settings) { settings.mutable_functions(0)->set_routed(true); });
  chain.play = [&, routers = chain.play](size_t hop, const Datagram& datagram) {
    if (hop != 0 || !is_odd(datagram)) return routers(hop, datagram);
    chain.deliver(PlayedChain::kLastLink, datagram);
    return true;
  };
  chain.run(to_last_host);
  EXPECT_THAT(chain.blame(), testing::AllOf(testing::Not(IsEmpty()),
                                            testing::Each(testing::Not(testing::EndsWith("(minor)")))));
}

// Two segments may have routers of one address, as with VRRP.
TEST(Addresses, N4720_AFirewallWithALaterStagesAddressIsNotTakenForABridge) {
  Routers chain(
      [](pb::Chain& settings) { settings.mutable_exit()->add_points("other:tx mac 02:00:00:00:00:01"); });
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == PlayedChain::kFirewall) chain.deliver(hop, to_nobody(datagram));
    return hop == PlayedChain::kFirewall;
  };
  chain.run(to_router, 1000);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(chain.block_of(kOddPort, chain.began + kSecond).reason, Reason::kUncheckedChange);
}

TEST(Addresses, N4721_ABridgeMayPassAFloodedFrameThatIsForAnotherStage) {
  Routers chain;
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == PlayedChain::kLastLink) chain.deliver(2, datagram);
    return hop == 2 && host_of(datagram) == 3;
  };
  chain.run(to_router);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(chain.sound_packets(), 2010);
}

TEST(Addresses, N4722_ABroadcastMayBeFloodedToManyGuestsAndRouters) {
  Routers chain;
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    for (uint16_t port = 0;
         const size_t link : hop == 0 ? std::vector<size_t>{4, 6, 6, 6} : std::vector<size_t>())
      chain.deliver(link, datagram, PlayedChain::kHopTime, port++);
    return false;
  };
  chain.run(broadcast_to({198, 18, 0, 255}), 1000);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_GT(chain.sound_packets(), 1900);
}

TEST(Addresses, N4722_AForgeryInItsConnectionAtItsMomentIsStillTold) {
  Routers chain;
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop != 0) return false;
    chain.deliver(PlayedChain::kLastLink, datagram);
    chain.deliver(PlayedChain::kLastLink, broadcast_to({198, 18, 0, 255})(PlayedChain::packet(
                                              PlayedChain::serial(datagram) + 1, kOddPort)));
    return false;
  };
  chain.run(broadcast_to({198, 18, 0, 255}), 1000);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject dpi>exit", 2)));
}

TEST(Exceptions, P8_WhatANatMovesIntoOrOutOfTheSelectionIsUnchecked) {
  constexpr uint16_t kExcepted = 67;
  for (const auto& [enters, leaves] :
       {std::pair<uint16_t, uint16_t>{kExcepted, kExcepted}, {kExcepted, 900}, {900, kExcepted}}) {
    SCOPED_TRACE(fmt::format("{} to {}", enters, leaves));
    Routers chain([](pb::Chain& settings) {
      settings.add_select("not udp port 67-68");
      settings.mutable_functions(0)->add_allow("nat");
    });
    const auto from = [](uint16_t port, const Datagram& datagram) {
      return with(datagram, [=](Connection& ends) { ends.src_port = port; });
    };
    chain.odd = [&](size_t hop, const Datagram& datagram) {
      const auto translate = [](Connection& ends) { ends.src = {203, 0, 113, 77}; };
      if (hop == PlayedChain::kFirewall) chain.deliver(hop, to(2, with(from(leaves, datagram), translate)));
      return hop == PlayedChain::kFirewall;
    };
    chain.run([&](const Datagram& datagram) { return to_router(from(enters, datagram)); }, 1000);
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_GT(chain.sound_packets(), 1900);
    if (enters == leaves) {
      EXPECT_THAT(chain.doubts(), IsEmpty());
    } else {
      EXPECT_THAT(chain.doubts(), ElementsAre(testing::Key("unchecked_change firewall")));
    }
  }
}

TEST(VxlanFlags, P13_AFunctionThatChangesThemIsNotVouchedFor) {
  const auto with_policy = [](Datagram datagram, uint8_t id) {
    packet::store_be32(datagram.data(), id == 0 ? 0x08000000 : 0x88000000 | id);
    return datagram;
  };
  for (const auto& [enters, leaves, may_retag, is_doubted] :
       {std::tuple<uint8_t, uint8_t, bool, bool>{77, 77, false, false},
        {77, 0, false, true},
        {0, 77, false, true},
        {77, 78, false, true},
        {77, 78, true, false}}) {
    PlayedChain chain(1, may_retag ? std::vector<std::string>{"retag"} : std::vector<std::string>());
    chain.play = [&](size_t hop, const Datagram& datagram) {
      const bool is_changed = hop == PlayedChain::kFirewall && PlayedChain::serial(datagram) == 700;
      if (is_changed) chain.deliver(hop, with_policy(datagram, leaves));
      return is_changed;
    };
    const Nanos sent = chain.tap(0).steady_wall() + 1400 * kMillisecond;
    chain.send([&](uint32_t nth) { return with_policy(PlayedChain::packet(nth), enters); }, 2 * kMillisecond,
               4 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_EQ(chain.block_of(20000, sent).reason == Reason::kUncheckedChange, is_doubted)
        << int{enters} << int{leaves};
  }
}

}  // namespace
}  // namespace cw::lab::addresses_test

// What the taps' marks excuse, and what they do not. Each story is told to every path of the verifier.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/routers.h"

namespace cw::lab::marks_test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Pair;
using namespace routers;

constexpr size_t kFirewall = PlayedChain::kFirewall;
constexpr size_t kLastLink = PlayedChain::kLastLink;
constexpr uint64_t kOdd = 20;  // Packets in a story.

enum class Path : uint8_t { kFull, kCount, kNewOwners, kNewKey, kBehindNat };

Datagram edited(const Datagram& datagram, const std::function<void(Frame&)>& edit) {
  return changed(datagram, [&](const Frame& frame) { return rewritten(frame, edit); });
}

Datagram addressed(uint8_t host, const Datagram& like, const Frame& frame) {
  return to(host, changed(like, [&](const Frame&) { return frame; }));
}

// From the link's own router, to the stage of that address.
Datagram error_about(const Datagram& datagram, uint8_t host, uint8_t type = 3, uint8_t code = 4) {
  const Frame error = icmp_error({datagram.begin() + packet::kVxlanSize, datagram.end()}, "203.0.113.5");
  return addressed(host, datagram, rewritten(error, [&](Frame& bytes) {
                     bytes[kIpAt + packet::kIpv4Size] = type;
                     bytes[kIpAt + packet::kIpv4Size + 1] = code;
                   }));
}

Datagram as_tcp(const Datagram& datagram) {
  Connection ends = ends_of(datagram);
  ends.proto = packet::kTcp;
  const Bytes data = Bytes(datagram).last(48);
  return addressed(1, datagram, build_frame({.connection = ends, .payload = data}));
}

Datagram reset_of(const Datagram& datagram, uint8_t host) {
  const Frame frame =
      build_frame({.connection = packet::reversed(ends_of(datagram)), .payload = Bytes(datagram).last(48)});
  return addressed(host, datagram, rewritten(frame, [](Frame& bytes) {
                     bytes[kIpAt + packet::kIpv4Size + packet::kTcpFlagsAt] = packet::kTcpRst;
                   }));
}

Datagram with_urgent(const Datagram& datagram, uint16_t pointer) {
  return edited(datagram,
                [&](Frame& bytes) { packet::store_be16(&bytes[kIpAt + packet::kIpv4Size + 18], pointer); });
}

const auto multicast = broadcast_to({239, 1, 1, 1});

class Marks : public testing::TestWithParam<Path> {
 protected:
  // The tagger has two points, so the chain may be watching both directions.
  Routers& chain(const std::function<void(pb::Chain&)>& edit = [](pb::Chain&) {}, bool is_one_way = false) {
    return chain_.emplace([&](pb::Chain& settings) {
      if (!is_one_way) {
        for (const char* point : {"a:rx", "b:rx"}) settings.mutable_tagger()->add_points(point);
      }
      if (GetParam() == Path::kBehindNat) settings.mutable_functions(0)->add_allow("nat");
      edit(settings);
    });
  }

  static void routed(pb::Chain& settings) { settings.set_exit_routed(true); }
  static void without_macs(pb::Chain& settings) {
    for (int stage = 1; stage <= exit_stage(settings); ++stage)
      mutable_taps_at(settings, stage).front()->set_points(0, "in:tx");
  }
  static void switched(pb::Chain& settings) { settings.set_exit_switched(true); }

  // The packets that were told, with sequels, as "tampering", "drop" and "minor".
  PlayedChain::Counts told(const std::function<Datagram(Datagram)>& make_odd, uint32_t each = 1) {
    Routers& chain = *chain_;
    uint32_t sent = 200'000'000;
    const auto go_on = [&](Nanos time) {
      chain.send([&](uint32_t) { return to_router(PlayedChain::packet(sent++)); }, 2 * kMillisecond, time);
    };
    const auto service = [&]() -> auto& { return chain.verifier->program<SimVerifier>()->service; };
    go_on(6 * kSecond);
    if (GetParam() == Path::kCount) {
      // The second count is twice as long, and so has the whole story.
      for (const Nanos time : {9 * kSecond, kSecond}) {
        chain.verifier->after(0, [&] { service().give_up_backlog(1); });
        go_on(time);
      }
      EXPECT_EQ(service().stats().chains_coarse, 1);
    }
    if (GetParam() == Path::kNewOwners)
      chain.every(2300 * kMillisecond, 10 * kSecond, [&] { chain.verifier->restart(); });
    Random random(1);
    if (GetParam() == Path::kNewKey) chain.world.after(kSecond, [&] { chain.rotate_key(random); });
    chain.run(make_odd, 2000 / kOdd, each);
    go_on(8 * kSecond);
    chain.findings();
    PlayedChain::Counts counts;
    for (const Verdict& verdict : chain.saved().verdicts) {
      for (const Finding& found : verdict.findings) {
        counts[found.switched              ? "minor"
               : found.kind == Kind::kDrop ? "drop"
                                           : "tampering"] += found.packets + found.sequels;
      }
    }
    return counts;
  }

  // A count tells both halves of a change or a detour.
  static auto deeds(const char* sort, uint64_t packets = kOdd) {
    return testing::Contains(Pair(sort, AllOf(Ge(packets), Le(2 * packets))));
  }

  // The last link does this in place of passing each odd packet.
  void on_last_link(const std::function<void(const Datagram&)>& deed) {
    chain_->odd = [deed](size_t hop, const Datagram& datagram) {
      return hop == kLastLink && (deed(datagram), true);
    };
  }

  // The first link also gives each odd packet to the ends of these links.
  void flood_to(const std::vector<size_t>& links) {
    chain_->odd = [this, links](size_t hop, const Datagram& datagram) {
      for (const size_t link : hop == 0 ? links : std::vector<size_t>()) chain_->deliver(link, datagram);
      return false;
    };
  }

  std::optional<Routers> chain_;
};

constexpr std::array kPaths{"Full", "Count", "NewOwners", "NewKey", "BehindNat"};
INSTANTIATE_TEST_SUITE_P(Paths, Marks,
                         testing::Values(Path::kFull, Path::kCount, Path::kNewOwners, Path::kNewKey,
                                         Path::kBehindNat),
                         [](const auto& path) { return kPaths.at(path.index); });

TEST_P(Marks, V110_APacketThatIsLedRoundIsToldThoughItsAddressCouldBeABroadcast) {
  Routers& led = chain();
  led.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == 0) led.deliver(4, to(2, datagram));
    return hop == kFirewall;
  };
  EXPECT_THAT(
      told([](const Datagram& datagram) { return to_router(broadcast_to({198, 18, 0, 3})(datagram)); }),
      ElementsAre(Pair("tampering", kOdd)));
}

TEST_P(Marks, V110_NorMayARouterDropItBesideAMulticast) {
  Routers& lossy = chain();
  lossy.odd = [](size_t hop, const Datagram& datagram) { return hop == kDpi && host_of(datagram) == 2; };
  const auto beside_multicast = [&](const Datagram& datagram) {
    lossy.send(multicast(datagram));
    return to_router(broadcast_to({198, 18, 0, 3})(datagram));
  };
  EXPECT_THAT(told(beside_multicast), ElementsAre(Pair("drop", kOdd)));
}

TEST_P(Marks, V101_V105_ASwitchMayFloodAMulticastAtAnyRate) {
  chain();
  flood_to({4, kLastLink});
  EXPECT_THAT(told(multicast, 500), IsEmpty());
}

TEST_P(Marks, Q29_AndABroadcastThatIsNotIp) {
  chain();
  flood_to({4, kLastLink});
  chain_->play = [&, odd = chain_->odd, honest = chain_->play](size_t hop, const Datagram& datagram) {
    return (host_of(datagram) == kEveryone && odd(hop, datagram)) || honest(hop, datagram);
  };
  const auto wake = [](Datagram datagram) {
    packet::store_be16(&datagram[packet::kVxlanSize + 12], 0x0842);
    return to(kEveryone, std::move(datagram));
  };
  EXPECT_THAT(told(wake), IsEmpty());
  if (GetParam() != Path::kFull) return;
  EXPECT_THAT(chain_->doubts(), ElementsAre(testing::Key("misaddressed tagger")));
}

TEST_P(Marks, Q21_ButEachPointGetsOnlyOneCopy) {
  chain();
  flood_to({kLastLink, kLastLink, kLastLink});
  EXPECT_THAT(told(multicast), ElementsAre(Pair("tampering", 2 * kOdd)));
}

TEST_P(Marks, Q21_AForgedMulticastIsToldThoughAFunctionPassesItOn) {
  Routers& forged = chain();
  forged.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == 2 && host_of(datagram) == 2) forged.deliver(2, multicast(datagram));
    return false;
  };
  EXPECT_THAT(told(to_router), ElementsAre(Pair("tampering", kOdd)));
}

TEST_P(Marks, V910_ALinkThatKeepsAMulticastIsMinor) {
  chain().odd = [](size_t hop, const Datagram&) { return hop == 0; };
  EXPECT_THAT(told(multicast), ElementsAre(Pair("minor", kOdd)));
}

TEST_P(Marks, V909_SoIsOneThatKeepsAFrameFromNobody) {
  chain().odd = [](size_t hop, const Datagram&) { return hop == 0; };
  const auto from_nobody = [](Datagram datagram) {
    std::fill_n(&datagram[packet::kVxlanSize + 6], 6, 0);
    return to_router(std::move(datagram));
  };
  EXPECT_THAT(told(from_nobody), ElementsAre(Pair("minor", kOdd)));
}

TEST_P(Marks, Q29_AFrameForALaterStageIsMinorAtAnyRate) {
  Routers& led = chain();
  led.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == 0) led.deliver(kLastLink, datagram);
    return hop == 0;
  };
  EXPECT_THAT(told([](const Datagram& datagram) { return to(3, datagram); }, 500),
              AllOf(testing::SizeIs(1), deeds("minor", 500 * kOdd)));
}

TEST_P(Marks, Q29_ButNotIfTheLinkLeadsItFurtherStill) {
  Routers& led = chain();
  led.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == 0) led.deliver(kLastLink, to(3, datagram));
    return hop == 0;
  };
  EXPECT_THAT(told([](const Datagram& datagram) { return to(2, datagram); }), deeds("tampering"));
}

TEST_P(Marks, K28_ACopyOfAnotherStagesFrameAtTheExitIsMinor) {
  chain();
  flood_to({kLastLink});
  EXPECT_THAT(told(to_router), ElementsAre(Pair("minor", kOdd)));
}

TEST_P(Marks, K28_SoIsOneAtEachOtherPointOfAnExitThatBridges) {
  Routers& flooding = chain([](pb::Chain& settings) {
    without_macs(settings);
    settings.mutable_exit()->add_points("other:tx");
  });
  on_last_link([&](const Datagram& datagram) {
    for (const uint16_t port : {0, 1, 1}) flooding.deliver(kLastLink, datagram, PlayedChain::kHopTime, port);
  });
  EXPECT_THAT(told(to_router), ElementsAre(Pair("minor", kOdd), Pair("tampering", kOdd)));
}

TEST_P(Marks, V906_OneErrorMayAnswerEachLostPacket) {
  Routers& narrow = chain();
  on_last_link([&](const Datagram& datagram) { narrow.deliver(kLastLink, error_about(datagram, 3)); });
  EXPECT_THAT(told(to_router), ElementsAre(Pair("drop", kOdd)));
}

TEST_P(Marks, V101_V105_AtAnyRateAndLongAfter) {
  Routers& narrow = chain(routed);
  on_last_link([&](const Datagram& datagram) {
    narrow.deliver(kLastLink, error_about(datagram, 3, 3, 1),
                   PlayedChain::serial(datagram) % 2 * 3 * kSecond);
  });
  EXPECT_THAT(told(to_router, 500), ElementsAre(Pair("drop", 500 * kOdd)));
}

TEST_P(Marks, Q16_ASecondErrorIsTold) {
  Routers& narrow = chain();
  on_last_link([&](const Datagram& datagram) {
    for (int nth = 0; nth < 2; ++nth) narrow.deliver(kLastLink, error_about(datagram, 3));
  });
  EXPECT_THAT(told(to_router), ElementsAre(Pair("drop", kOdd), Pair("tampering", kOdd)));
}

TEST_P(Marks, Q16_SoIsOneAboutAPacketThatArrives) {
  Routers& forged = chain(routed);
  on_last_link([&](const Datagram& datagram) {
    forged.deliver(kLastLink, error_about(datagram, 3, 11, 0));
    forged.deliver(kLastLink, datagram, 10 * kMillisecond);
  });
  EXPECT_THAT(told(to_router), ElementsAre(Pair("tampering", kOdd)));
}

TEST_P(Marks, Q16_AndAnyIcmpThatAnswersNothing) {
  Routers& forged = chain(routed);
  on_last_link([&](const Datagram& datagram) {
    forged.deliver(kLastLink, error_about(datagram, 3, 8, 0));
    forged.deliver(kLastLink, datagram);
  });
  EXPECT_THAT(told(to_router), ElementsAre(Pair("tampering", kOdd)));
}

TEST_P(Marks, Q16_AChainThatWatchesOneWayDoubtsATraceroutesErrorAndLabelsTheOthers) {
  Routers& one_way = chain(routed, true);
  on_last_link([&](const Datagram& datagram) {
    for (const uint8_t type : {3, 11}) one_way.deliver(kLastLink, error_about(datagram, 3, type, 0));
    one_way.deliver(kLastLink, datagram);
  });
  EXPECT_THAT(told(to_router), ElementsAre(Pair("minor", kOdd)));
}

TEST_P(Marks, V914_ASwitchedLinkMayResetWhatItRefuses) {
  Routers& refusing = chain(switched);
  on_last_link([&](const Datagram& datagram) { refusing.deliver(kLastLink, reset_of(datagram, 3)); });
  EXPECT_THAT(told(as_tcp), testing::Not(testing::Contains(testing::Key("tampering"))));
}

TEST_P(Marks, V914_ButNotWhatItPasses) {
  Routers& forged = chain(switched);
  on_last_link([&](const Datagram& datagram) {
    for (const Datagram& each : {reset_of(datagram, 3), datagram}) forged.deliver(kLastLink, each);
  });
  EXPECT_THAT(told(as_tcp), ElementsAre(Pair("tampering", kOdd)));
}

TEST_P(Marks, V914_NorMayAPlainLink) {
  Routers& forged = chain();
  on_last_link([&](const Datagram& datagram) { forged.deliver(kLastLink, reset_of(datagram, 3)); });
  EXPECT_THAT(told(as_tcp), deeds("tampering"));
}

TEST_P(Marks, Open_V915_ALinkMayChangeAnUrgentPointerThatMeansNothing) {
  Routers& merging = chain();
  on_last_link([&, nth = 0](const Datagram& datagram) mutable {
    merging.deliver(kLastLink, with_urgent(datagram, ++nth % 2 * 9));
  });
  const auto counts =
      told([nth = 0](const Datagram& datagram) mutable { return with_urgent(as_tcp(datagram), ++nth % 3); });
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(counts, IsEmpty()), "tampering");
}

TEST_P(Marks, N8070_N8075_AnUrgentPointerHidesNoDetour) {
  Routers& led = chain();
  led.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == 0) led.deliver(kLastLink, to(3, with_urgent(datagram, 1)));
    return hop == 0;
  };
  EXPECT_THAT(told(as_tcp), deeds("tampering"));
}

TEST_P(Marks, V915_ButMayNotAddSuchACopy) {
  Routers& copying = chain();
  on_last_link([&](const Datagram& datagram) {
    for (const Datagram& each : {with_urgent(datagram, 9), datagram}) copying.deliver(kLastLink, each);
  });
  EXPECT_THAT(told(as_tcp), ElementsAre(Pair("tampering", kOdd)));
}

TEST_P(Marks, Open_V907_N8074_ARouterMayRecordItsAddress) {
  Routers& recording = chain(routed);
  constexpr size_t kOptionAt = kIpAt + packet::kIpv4Size;
  on_last_link([&](const Datagram& datagram) {
    recording.deliver(kLastLink, edited(datagram, [](Frame& bytes) {
                        bytes[kOptionAt + 2] += 4;
                        packet::store_be32(&bytes[kOptionAt + 3], 0xcb007105);
                      }));
  });
  const auto with_route = [](const Datagram& datagram) {
    return to_router(edited(datagram, [](Frame& bytes) {
      bytes.insert(bytes.begin() + kOptionAt, {7, 7, 4, 0, 0, 0, 0, 0});
      bytes[kIpAt] += 2;
      packet::store_be16(&bytes[kIpAt + 2], bytes.size() - kIpAt);
    }));
  };
  const auto counts = told(with_route);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(counts, IsEmpty()), "tampering");
}

// No point has a `mac`, so ARP is logged.
TEST_P(Marks, V908_V913_ALinkMayMakeAndAbsorbArp) {
  Routers& bridged = chain(without_macs);
  const auto arp = [](Datagram datagram, uint8_t operation) {
    datagram.resize(packet::kVxlanSize + 60);
    std::ranges::copy(std::array<uint8_t, 10>{8, 6, 0, 1, 8, 0, 6, 4, 0, operation},
                      &datagram[packet::kVxlanSize + 12]);
    return datagram;
  };
  bridged.play = [&](size_t hop, const Datagram& datagram) {
    const bool is_question = hop == 0 && ends_of(datagram).family == 0;
    if (is_question) bridged.deliver(kLastLink, arp(datagram, 2));
    return is_question;
  };
  EXPECT_THAT(told([&](const Datagram& datagram) { return to(kEveryone, arp(datagram, 1)); }), IsEmpty());
  if (GetParam() != Path::kFull) return;
  EXPECT_THAT(bridged.doubts(), IsEmpty());
  uint64_t link_talk = 0;
  for (const Verdict& verdict : bridged.saved().verdicts) link_talk += verdict.link_talk;
  EXPECT_EQ(link_talk, 2 * kOdd);
}

TEST_P(Marks, N8072_AKeptArpOrMulticastBuysNoError) {
  Routers& forged = chain(without_macs);
  forged.play = [&, nth = 1000U](size_t hop, const Datagram& datagram) mutable {
    if (hop != 0 || host_of(datagram) != kEveryone) return false;
    forged.deliver(kLastLink, error_about(PlayedChain::packet(++nth, 4789), 3));
    return true;
  };
  const auto arp_or_multicast = [nth = 0](Datagram datagram) mutable {
    if (++nth % 2 == 0) return to(kEveryone, multicast(datagram));
    datagram.resize(packet::kVxlanSize + 60);
    std::ranges::copy(std::array<uint8_t, 10>{8, 6, 0, 1, 8, 0, 6, 4, 0, 1},
                      &datagram[packet::kVxlanSize + 12]);
    return to(kEveryone, std::move(datagram));
  };
  EXPECT_THAT(told(arp_or_multicast), ElementsAre(Pair("minor", kOdd / 2), Pair("tampering", kOdd)));
}

TEST_P(Marks, N8073_ARouterMayAnswerAPingFromAnotherAddress) {
  Routers& router = chain(routed);
  on_last_link([&](const Datagram& datagram) {
    Connection ends{};
    ends.family = 6;
    ends.proto = packet::kIcmp6;
    ends.src = {0x20, 0x01, 0x0d, 0xb8, 1};
    ends.dest = {0x20, 0x01, 0x0d, 0xb8, 2};
    const Frame ping = build_frame({.connection = ends, .payload = Bytes(datagram).last(48)});
    const Frame reply = rewritten(ping, [](Frame& bytes) { bytes[kIpAt + packet::kIpv6Size] = 129; });
    router.deliver(kLastLink, addressed(3, datagram, reply));
  });
  EXPECT_THAT(told(to_router), ElementsAre(Pair("drop", kOdd)));
}

TEST_P(Marks, N8076_AChainThatWatchesOneWayLabelsAnExpiryOfTcp) {
  Routers& one_way = chain(routed, true);
  on_last_link([&](const Datagram& datagram) {
    for (const Datagram& each : {error_about(datagram, 3, 11, 0), datagram}) one_way.deliver(kLastLink, each);
  });
  EXPECT_THAT(told(as_tcp), ElementsAre(Pair("minor", kOdd)));
}

TEST(MarkedAnswers, Open_N8250_AForgedExpiryOfUdpIsToldOnAChainThatWatchesOneWay) {
  Routers chain([](pb::Chain& settings) { settings.set_exit_routed(true); });
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    if (hop == kLastLink) chain.deliver(hop, error_about(datagram, 3, 11, 0));
    return false;
  };
  chain.run(to_router);
  const auto findings = chain.findings();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(findings, testing::Not(IsEmpty())), "findings");
}

TEST(MarkedAnswers, Q16_AnErrorNeedsALossOfItsOwnConnection) {
  Routers chain;
  chain.odd = [&](size_t hop, const Datagram&) {
    if (hop == kLastLink) chain.deliver(hop, error_about(PlayedChain::packet(1, 53), 3));
    return hop == kLastLink;
  };
  chain.run(to_router);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 10), Pair("inject dpi>exit", 10)));
}

TEST(MarkedAnswers, V107_AWitnessesRestartMakesNoErrorAnInjection) {
  for (const Edition edition : {kPreviousEdition, kEdition}) {
    Routers chain([&](pb::Chain& settings) {
      settings.set_edition(edition);
      settings.mutable_functions(1)->set_routed(true);
    });
    chain.odd = [&](size_t hop, const Datagram& datagram) {
      if (hop == 2) chain.deliver(hop, error_about(datagram, 2, 3, 1));
      return hop == 2;
    };
    chain.every(3700 * kMillisecond, 24 * kSecond, [&] { chain.tap(2).restart(); });
    for (uint32_t round = 0; round < 6; ++round) {
      chain.run(
          [&](const Datagram& datagram) {
            return to_router(with(
                datagram, [&](Connection& ends) { ends.src_port = PlayedChain::serial(datagram) + round; }));
          },
          20);
    }
    EXPECT_THAT(chain.findings(), testing::Each(testing::Key(testing::HasSubstr("drop firewall>ids"))))
        << edition;
  }
}

// Each tap is down for half a second, beside a steady stream of one connection.
struct Restart {
  size_t place = 0;
  Nanos gap = 0;  // Between packets.
  bool has_copies = false;
  bool moves = false;  // The chain, 2 s later.

  // Every 50th packet is odd.
  PlayedChain::Counts play(const std::function<bool(Routers&, size_t hop, const Datagram&)>& odd) const {
    Routers chain([](pb::Chain& settings) {
      for (const char* point : {"a:rx", "b:rx"}) settings.mutable_tagger()->add_points(point);
      settings.set_exit_routed(true);
    });
    uint32_t nth = 0;
    chain.odd = [&](size_t hop, const Datagram& datagram) { return odd(chain, hop, datagram); };
    chain.world.after(4 * kSecond, [&] { chain.tap(place).kill(); });
    chain.world.after(4500 * kMillisecond, [&] { chain.tap(place).start(); });
    if (moves) chain.world.after(6500 * kMillisecond, [&] { chain.verifier->restart(); });
    chain.send(
        [&](uint32_t) { return to_router(PlayedChain::packet(has_copies ? ++nth % 7 : ++nth, kOddPort)); },
        gap, 10 * kSecond);
    return chain.findings();
  }
};

TEST(MarkedAnswers, N8077_AWitnessesRestartHidesNoForgedError) {
  for (const size_t place : {1, 2}) {
    for (const Nanos gap : {20 * kMillisecond, kMillisecond / 2}) {
      uint64_t forged = 0;
      const auto forge = [&](Routers& chain, size_t hop, const Datagram& datagram) {
        // The link does not know which packets pass the witness unlogged, so it may name any.
        if (hop != kLastLink || PlayedChain::serial(datagram) % 10 != 0) return false;
        chain.deliver(hop, error_about(datagram, 3));
        return ++forged, false;
      };
      const auto told = Restart{place, gap}.play(forge);
      EXPECT_THAT(told, ElementsAre(Pair("inject dpi>exit", forged))) << place << " " << gap;
    }
  }
}

// The link loses every tenth packet, and the error comes out of the last link.
TEST(MarkedAnswers, N8077_NorDoesItAccuseAnHonestOne) {
  for (size_t place = 0; place <= PlayedChain::kExit; ++place) {
    for (const size_t lossy : {0, 2, 4, 6}) {
      for (const Restart restart : {Restart{place, 20 * kMillisecond},
                                    {place, kMillisecond},
                                    {place, 5 * kMillisecond, true},
                                    {place, kMillisecond, false, true}}) {
        uint32_t nth = 0;
        const auto answer = [&](Routers& chain, size_t hop, const Datagram& datagram) {
          if (hop != lossy || ++nth % 10 != 0) return false;
          const Datagram quoted = PlayedChain::packet(nth, kOddPort);
          chain.deliver(kLastLink, error_about(restart.has_copies ? quoted : datagram, 3, 3, 1),
                        (place + lossy / 2) % 2 * 2900 * kMillisecond);
          return true;
        };
        EXPECT_THAT(restart.play(answer), testing::Each(testing::Key(testing::HasSubstr("drop"))))
            << place << " " << lossy << " " << restart.gap << " " << restart.has_copies << restart.moves;
      }
    }
  }
}

// A tagger that is blind marks nothing.
TEST(MarkedGroups, V107_ARestartOfTheSendersTapMakesNoCopyAnInjection) {
  Routers chain([](pb::Chain& settings) { settings.mutable_tagger()->add_points("a:rx"); });
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    for (const size_t link : hop == 0 ? std::vector<size_t>{4, kLastLink} : std::vector<size_t>())
      chain.deliver(link, datagram);
    return false;
  };
  chain.world.after(kSecond, [&] { chain.tap(0).kill(); });
  chain.world.after(3 * kSecond, [&] { chain.tap(0).start(); });
  chain.run(multicast, 20);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST(MarkedGroups, N8071_AMulticastHidesNoForgeryOnAChainOfEdition5) {
  Routers chain([](pb::Chain& settings) { settings.set_edition(kPreviousEdition); });
  uint32_t forged = 300'000'000;
  chain.odd = [&](size_t hop, const Datagram&) {
    if (hop == 0) chain.deliver(kLastLink, to(3, multicast(PlayedChain::packet(forged++))));
    return false;
  };
  chain.run(multicast);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject dpi>exit", 10)));
}

TEST(MarkedGroups, AChainOfEdition5DoubtsWhatCouldHaveBorneAMark) {
  Routers chain([](pb::Chain& settings) { settings.set_edition(kPreviousEdition); });
  chain.odd = [&](size_t hop, const Datagram& datagram) {
    for (const size_t link : hop == 0 ? std::vector<size_t>{4, kLastLink} : std::vector<size_t>())
      chain.deliver(link, datagram);
    return false;
  };
  chain.run(multicast, 1000);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_THAT(chain.doubts(), testing::Each(testing::Key(testing::StartsWith("misaddressed"))));
}

}  // namespace
}  // namespace cw::lab::marks_test

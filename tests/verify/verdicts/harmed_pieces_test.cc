
#include "base/verdict_text.h"
#include "tests/verify/verdicts/played_chain.h"
#include "tests/verify/verdicts/stock_firewall.h"

// Whose block is told, where the firewall changes packets or drops some by policy.
namespace cw::lab::harmed_pieces_test {
namespace {

using Datagram = PlayedChain::Datagram;
using Counts = PlayedChain::Counts;

constexpr uint16_t kPort = 443;
constexpr size_t kLinkAfter = PlayedChain::kFirewall + 1;
constexpr Nanos kGap = 10 * kMillisecond;

Datagram segment(uint32_t from, uint32_t to, uint16_t port = kPort) {
  Frame data;
  for (uint32_t at = from; at < to; ++at) data.push_back(at * at / 3);
  const Connection ends = make_connection(packet::kTcp, "10.0.0.5", 40000, "198.51.100.9", port);
  return wrapped(build_frame({.connection = ends, .payload = data, .tcp_seq = from}));
}

Datagram altered(const Datagram& datagram) {
  return wrapped(with_last_byte_flipped({datagram.begin() + packet::kVxlanSize, datagram.end()}));
}

packet::Shape shape_of(const Datagram& datagram) {
  return packet::Shape(packet::parse(Bytes(datagram).subspan(packet::kVxlanSize)));
}

// One connection sends 100 bytes every 10 ms, for 6 s. Returns when each was sent.
std::vector<Nanos> send_stream(PlayedChain& chain) {
  std::vector<Nanos> sent;
  chain.send(
      [&](uint32_t nth) {
        sent.push_back(chain.tap(0).steady_wall());
        return segment(100 * nth, 100 * nth + 100);
      },
      kGap, 6 * kSecond);
  return sent;
}

// The last packet of a block, in a run of the same seed where nothing happens.
uint32_t last_of_a_block(const std::vector<std::string>& allowed) {
  PlayedChain chain(1, allowed);
  const std::vector<Nanos> sent = send_stream(chain);
  chain.findings();
  uint32_t nth = 300;
  while (chain.block_of(kPort, sent[nth]) == chain.block_of(kPort, sent[nth + 1])) ++nth;
  return nth;
}

bool is_vouched_for(const Verdict& verdict) { return verdict.outcome == Outcome::kClean || verdict.intact; }

TEST(HarmedPieces, EachIsToldInTheBlockOfThePacketThatItWasCutFrom) {
  const uint32_t nth = last_of_a_block({"normalize"});
  for (const size_t link : {kLinkAfter, PlayedChain::kLastLink}) {
    for (const uint32_t pieces : {1, 2}) {
      for (const bool alters : {false, true}) {
        PlayedChain chain(1, {"normalize"});
        chain.play = [&](size_t hop, const Datagram& datagram) {
          const packet::Shape shape = shape_of(datagram);
          if (shape.seq / 100 != nth) return false;
          // The next block's first packet overtakes them.
          for (uint32_t from = shape.seq; hop == PlayedChain::kFirewall && from < shape.seq + 100; from += 25)
            chain.deliver(hop, segment(from, from + 25), 3 * kGap / 2);
          const bool is_harmed = hop == link && shape.seq % 100 < 25 * pieces;
          if (is_harmed && alters) chain.deliver(hop, altered(datagram));
          return is_harmed || hop == PlayedChain::kFirewall;
        };
        const std::vector<Nanos> sent = send_stream(chain);
        const std::string where = link == kLinkAfter ? "firewall>ids" : "dpi>exit";
        EXPECT_EQ(chain.findings(), (Counts{{(alters ? "modify " : "drop ") + where, pieces}}));
        EXPECT_EQ(chain.block_of(kPort, sent[nth]).outcome, Outcome::kTampered);
        EXPECT_EQ(chain.block_of(kPort, sent[nth + 1]).outcome, Outcome::kClean);
      }
    }
  }
}

// The block of a connection's first segment, of 400 bytes, where the firewall lets these out in its place.
Verdict block_of_first_segment(const std::vector<Datagram>& leaving,
                               const std::vector<std::string>& allowed = {"nat", "normalize"}) {
  constexpr uint16_t kNewPort = 8080;
  PlayedChain chain(1, allowed);
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kFirewall || shape_of(datagram).ends.dest_port != kNewPort) return false;
    for (const Datagram& each : leaving) chain.deliver(hop, each);
    return true;
  };
  Nanos sent = 0;
  chain.world.after(3 * kSecond + kGap / 2, [&] {
    sent = chain.tap(0).steady_wall();
    chain.send(segment(0, 400, kNewPort));
  });
  send_stream(chain);
  EXPECT_THAT(chain.findings(), testing::Not(testing::IsEmpty()));
  return chain.block_of(kNewPort, sent);
}

TEST(HarmedPieces, AnAlteredOneSpoilsItsBlockBeforeItsTranslationIsKnown) {
  EXPECT_FALSE(is_vouched_for(block_of_first_segment({altered(segment(0, 200, 81)), segment(200, 400, 81)})));
  EXPECT_FALSE(is_vouched_for(block_of_first_segment({altered(segment(200, 400, 81)), segment(0, 200, 81)})));
  EXPECT_FALSE(is_vouched_for(block_of_first_segment({altered(segment(0, 500, 81))})));
}

// Its addresses and nearly all its bytes are new.
TEST(HarmedPieces, ARewrittenFirstSegmentSpoilsItsBlock) {
  const Frame data(400, 0x55);
  const Connection ends = shape_of(segment(0, 1, 81)).ends;
  const Verdict block = block_of_first_segment({wrapped(build_frame({.connection = ends, .payload = data}))});
  EXPECT_FALSE(is_vouched_for(block));
}

TEST(HarmedPieces, OneThatIsTooShortToNameSpoilsItsBlock) {
  EXPECT_FALSE(is_vouched_for(block_of_first_segment({altered(segment(0, 1, 81))})));
}

// A fragment has no ports, so it is not of its datagram's connection.
TEST(HarmedPieces, ARewrittenFragmentSpoilsItsBlock) {
  const Frame data(400, 0x55);
  const Connection ends = shape_of(segment(0, 1)).ends;
  const Frame fragment = build_fragments({.connection = ends, .payload = data, .ip_id = 7}, 200)[1];
  EXPECT_FALSE(is_vouched_for(block_of_first_segment({wrapped(fragment)}, {"normalize"})));
}

TEST(HarmedPieces, N5701_AFunctionCannotSpoilAnyOfThemWhileTheChainIsCounted) {
  constexpr size_t kChecksum = packet::kVxlanSize + 50;
  for (const uint32_t spoilt : {0, 25, 75, 100}) {
    PlayedChain chain(1, {"normalize"});
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != PlayedChain::kFirewall || shape_of(datagram).seq != 95'000) return false;
      for (uint32_t at = 0; at < 100; at += 25) {
        Datagram piece = segment(95'000 + at, 95'025 + at);
        if (at == spoilt) piece[kChecksum] ^= 0x55;
        chain.deliver(hop, piece);
      }
      return true;
    };
    verify::VerifierService& service = chain.verifier->program<SimVerifier>()->service;
    chain.verifier->after(7500 * kMillisecond, [&] { service.give_up_backlog(1); });
    chain.verifier->after(11 * kSecond, [&] { EXPECT_EQ(service.stats().chains_coarse, 1); });
    chain.send([](uint32_t nth) { return segment(100 * nth, 100 * nth + 100); }, kGap, 20 * kSecond);
    EXPECT_EQ(chain.findings(),
              (spoilt < 100 ? PlayedChain::Counts{{"inject firewall", 1}} : PlayedChain::Counts()))
        << spoilt;
  }
}

TEST(HarmedPieces, AFunctionCannotSpoilAnyOfThem) {
  constexpr size_t kChecksum = packet::kVxlanSize + 50;
  for (const uint32_t spoilt : {0, 25, 75}) {
    PlayedChain chain(1, {"normalize"});
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != PlayedChain::kFirewall || shape_of(datagram).seq != 30'000) return false;
      for (uint32_t at = 0; at < 100; at += 25) {
        Datagram piece = segment(30'000 + at, 30'025 + at);
        if (at == spoilt) piece[kChecksum] ^= 0x55;
        chain.deliver(hop, piece);
      }
      return true;
    };
    const std::vector<Nanos> sent = send_stream(chain);
    EXPECT_FALSE(chain.findings().empty()) << spoilt;
    EXPECT_EQ(chain.block_of(kPort, sent[300]).outcome, Outcome::kTampered) << spoilt;
  }
}

TEST(HarmedPieces, TheWholePacketCannotFollowSomeOfThem) {
  for (const Nanos later : {kMillisecond, 5 * kSecond}) {
    PlayedChain chain(1, {"normalize"});
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != PlayedChain::kFirewall || shape_of(datagram).seq != 30'000) return false;
      for (uint32_t at = 30'000; at < 30'099; ++at) chain.deliver(hop, segment(at, at + 1));
      chain.deliver(hop, datagram, later);
      return true;
    };
    const std::vector<Nanos> sent = send_stream(chain);
    EXPECT_EQ(chain.findings(), (Counts{{later < kSecond ? "modify firewall" : "inject firewall", 1}}));
    EXPECT_TRUE(later > kSecond || chain.block_of(kPort, sent[300]).outcome == Outcome::kTampered);
  }
}

TEST(HarmedPieces, ThoseOfOnePacketAreOnePolicyDrop) {
  PlayedChain chain(1, {"normalize"},
                    [](pb::Chain& settings) { settings.mutable_functions(1)->set_may_drop(true); });
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (shape_of(datagram).seq / 100 != 300) return false;
    for (uint32_t at = 30'000; hop == PlayedChain::kFirewall && at < 30'100; at += 25)
      chain.deliver(hop, segment(at, at + 25));
    return hop != kLinkAfter && hop != 0;
  };
  const std::vector<Nanos> sent = send_stream(chain);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  EXPECT_EQ(chain.block_of(kPort, sent[300]).policy_drops, 1);
}

TEST(HarmedPieces, AJoinedPacketIsToldOnceAndSpoilsEachBlockThatItHoldsBytesOf) {
  const uint32_t nth = last_of_a_block({"normalize"});
  for (const uint32_t cut_at : {200, 150}) {
    PlayedChain chain(1, {"normalize"});
    chain.play = [&](size_t hop, const Datagram& datagram) {
      const uint32_t seq = shape_of(datagram).seq;
      if (hop == PlayedChain::kFirewall && seq == 100 * nth + 100) {
        chain.deliver(hop, segment(100 * nth, 100 * nth + cut_at));
        if (cut_at < 200) chain.deliver(hop, segment(100 * nth + cut_at, 100 * nth + 200));
        return true;
      }
      return seq == 100 * nth && (hop == PlayedChain::kFirewall || hop == PlayedChain::kLastLink);
    };
    const std::vector<Nanos> sent = send_stream(chain);
    EXPECT_EQ(chain.findings(), (Counts{{"drop dpi>exit", 1}}));
    const std::array blocks{chain.block_of(kPort, sent[nth]), chain.block_of(kPort, sent[nth + 1])};
    EXPECT_EQ(std::ranges::count(blocks, Outcome::kTampered, &Verdict::outcome), 1);
    EXPECT_TRUE(std::ranges::none_of(blocks, is_vouched_for));
  }
}

TEST(AlteredOrBlocked, ASlowFirewallsDeedIsToldInItsOwnBlock) {
  const uint32_t nth = last_of_a_block({});
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kFirewall) return false;
    chain.deliver(hop, shape_of(datagram).seq == 100 * nth ? altered(datagram) : datagram,
                  400 * kMillisecond);
    return true;
  };
  const std::vector<Nanos> sent = send_stream(chain);
  EXPECT_EQ(chain.findings(), (Counts{{"modify firewall", 1}}));
  EXPECT_EQ(chain.block_of(kPort, sent[nth]).outcome, Outcome::kTampered);
}

TEST(AlteredOrBlocked, NeitherBlockIsCleanIfEitherPacketMayBeTheAlteredOne) {
  const uint32_t nth = last_of_a_block({});
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const uint32_t number = shape_of(datagram).seq / 100;
    if (hop == PlayedChain::kFirewall && number == nth + 1) chain.deliver(hop, altered(datagram));
    return hop == PlayedChain::kFirewall && (number == nth || number == nth + 1);
  };
  const std::vector<Nanos> sent = send_stream(chain);
  EXPECT_EQ(chain.findings(), (Counts{{"modify firewall", 1}}));
  EXPECT_EQ(chain.block_of(kPort, sent[nth]).blocks_after, 1);
  EXPECT_FALSE(is_vouched_for(chain.block_of(kPort, sent[nth + 1])));
}

// The witness of a function without permissions begins to keep copies at the first forgery.
TEST(AlteredOrBlocked, AForgeryMakesNoAcknowledgementThatWasInsideLookChanged) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kFirewall) return false;
    chain.deliver(hop, datagram, 200 * kMillisecond);
    if (shape_of(datagram).seq == 300) chain.deliver(hop, segment(0, 50, 9));
    return true;
  };
  chain.send([](uint32_t nth) { return segment(nth, nth); }, kGap, 6 * kSecond);
  EXPECT_EQ(chain.findings(), (Counts{{"inject firewall", 1}}));
}

void add_one_miss(PlayedChain& chain, tap::Side side = tap::Side::kIn) {
  const Nanos now = chain.tap(1).now();
  chain.tap(1).program<SimTap>()->tap().add_lapse({tap::Lapse::Kind::kUnlogged, side, now, now, 1, 1});
}

// The firewall's witness says that it missed one packet, and so many deeds are done at that moment.
Counts findings_beside_one_miss(const char* permission, size_t hop, uint32_t deeds) {
  PlayedChain chain(1, {permission});
  chain.play = [&](size_t at, const Datagram& datagram) {
    if (at != hop || shape_of(datagram).seq != 30'000) return false;
    add_one_miss(chain);
    for (uint32_t each = 0; each < deeds; ++each) chain.deliver(hop, segment(0, 50, 1000 + each));
    return false;
  };
  send_stream(chain);
  return chain.findings();
}

TEST(MissAtAWitness, ExcusesOnePacketAtANatAndNoneOnTheNextLink) {
  EXPECT_EQ(findings_beside_one_miss("nat", PlayedChain::kFirewall, 20), (Counts{{"inject firewall", 19}}));
  EXPECT_EQ(findings_beside_one_miss("normalize", kLinkAfter, 20), (Counts{{"inject firewall>ids", 20}}));
}

// The missed packet may be known by two connections, since a later fragment has no ports.
TEST(MissAtAWitness, ExcusesOnlyOneConnectionsPacketsAtANormalizer) {
  EXPECT_EQ(findings_beside_one_miss("normalize", PlayedChain::kFirewall, 20),
            (Counts{{"inject firewall", 18}}));
}

TEST(MissAtAWitness, ExcusesAllThePiecesOfTheMissedPacket) {
  PlayedChain chain(1, {"normalize"});
  chain.world.after(3 * kSecond, [&] {
    add_one_miss(chain);
    for (uint32_t at = 0; at < 500; ++at) chain.deliver(PlayedChain::kFirewall, segment(at, at + 1, 1000));
  });
  send_stream(chain);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
}

// The NAT's witness misses a packet on each side, just after `deed` has dealt with another at that hop.
Counts findings_beside_a_nats_misses(size_t where,
                                     const std::function<void(PlayedChain&, const Datagram&)>& deed) {
  PlayedChain chain(1, {"nat"});
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const uint32_t nth = shape_of(datagram).seq / 100;
    const bool is_missed = (nth == 301 && hop == 0) || (nth == 302 && hop == PlayedChain::kFirewall);
    if (nth == 300 && hop == where) {
      deed(chain, datagram);
    } else if (is_missed || hop == PlayedChain::kFirewall) {
      if (is_missed) add_one_miss(chain, hop == 0 ? tap::Side::kIn : tap::Side::kOut);
      chain.deliver(hop + is_missed,
                    wrapped(masqueraded({datagram.begin() + packet::kVxlanSize, datagram.end()})));
    } else {
      return false;
    }
    return true;
  };
  send_stream(chain);
  return chain.findings();
}

TEST(MissAtAWitness, AModificationBehindTheNatIsToldOnce) {
  const auto alter = [](PlayedChain& chain, const Datagram& datagram) {
    chain.deliver(kLinkAfter, altered(datagram));
  };
  EXPECT_EQ(findings_beside_a_nats_misses(kLinkAfter, alter), (Counts{{"modify firewall>ids", 1}}));
}

TEST(MissAtAWitness, N162_ARerouteRoundTheNatIsToldOnce) {
  const auto lead_round = [](PlayedChain& chain, const Datagram& datagram) {
    chain.deliver(kLinkAfter, datagram);
  };
  const Counts findings = findings_beside_a_nats_misses(0, lead_round);
  EXPECT_FALSE(findings.empty());
  EXPECT_EQ(findings, (Counts{{"reroute firewall", 1}}));
}

TEST(Vlans, F64_AFlowOfTwoIsNamedAfterNeither) {
  PlayedChain chain;
  const Connection ends = make_connection(packet::kUdp, "10.0.0.5", 500, "198.51.100.9", 500);
  chain.send(
      [&](uint32_t nth) {
        return wrapped(build_frame({.connection = ends,
                                    .ip_id = static_cast<uint16_t>(nth),
                                    .vlan = static_cast<uint16_t>(10 + nth % 2)}));
      },
      kGap, 6 * kSecond);
  ASSERT_THAT(chain.findings(), testing::IsEmpty());
  const auto named = std::ranges::count_if(chain.saved().verdicts, [](const Verdict& each) {
    return format_line("", each, false).find("flow is") != std::string::npos && each.packets > 1;
  });
  EXPECT_EQ(named, 0);
  EXPECT_THAT(chain.saved().verdicts, testing::Contains(testing::Field(&Verdict::mixed, true)));
}

}  // namespace
}  // namespace cw::lab::harmed_pieces_test

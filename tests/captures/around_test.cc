// What functions and links do around the IP packet: tags, trailers, tunnels and neighbours' frames.

#include "base/text.h"
#include "lab/traffic/rewrite.h"
#include "tests/captures/changes.h"

namespace cw::test {
namespace {

using lab::kIpAt;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

// Each frame in a packet of this protocol, after a header and less its first bytes.
Change carried(uint8_t proto, uint16_t port, const std::string& header, size_t less = 0) {
  return each([=](const Frame& frame) {
    return lab::build_frame({lab::make_connection(proto, "203.0.113.8", 50000, "203.0.113.9", port),
                             splice(frame, 0, less, hex(header))});
  });
}

// Each frame in ERSPAN, with its place in the trace for a sequence number, and one more from `skip_at` on.
Change mirrored(uint16_t session, size_t skip_at = SIZE_MAX) {
  return [=](Trace trace) {
    for (size_t i = 0; i < trace.size(); ++i) {
      const std::string head =
          fmt::format("100088be{:08x}1000{:04x}00000000", i + (i >= skip_at ? 1 : 0), session);
      trace[i] = carried(47, 0, head)({trace[i]})[0];
    }
    return trace;
  };
}

// The call's traffic, in which one frame in so many is of another kind. kVictim is among those.
Trace with_others(size_t one_in, const std::function<Frame(size_t)>& other) {
  Trace trace = call_traffic();
  for (size_t i = kVictim % one_in; i < trace.size(); i += one_in)
    trace[i].bytes = lab::with_ip_id(other(i), i);
  return trace;
}

Frame own_erspan(size_t number) { return lab::wrap(made_up(0, number).bytes, lab::Wrapping::kErspan); }

Change setting(size_t at) {
  return each([=](const Frame& frame) {
    return lab::rewritten(frame, [&](Frame& bytes) { bytes[kIpAt + at] = 1; });
  });
}

auto is_not_vouched_for() { return testing::AnyOf("tampered", "unknown"); }

class Around : public Captured {
 protected:
  Verified through(const Trace& in, const Trace& out) const { return verify(out, {{"box", in, out}}); }
};

TEST_F(Around, H804_N2710_AFunctionKeepsEachConnectionInOneVlan) {
  const Trace sent = tag(header(12, 0, "8100001e")(call_traffic()));
  verify_options_.allow = {"box=retag"};
  for (const Change& move : {header(12, 4, "81000028"), header(12, 4, ""), header(12, 2, "88a8")}) {
    EXPECT_EQ(through(sent, with_one(sent, move)).of(sent[kVictim].block), "unknown");
    EXPECT_EQ(through(sent, move(sent)).exit_code, 0);
  }
}

TEST_F(Around, N1051_AFunctionsOwnTrailerNeedsThePermission) {
  const Change append = each([](const Frame& frame) { return resized(frame, frame.size() + 20, 7); });
  const Trace sent = tag(call_traffic());
  for (const Trace& out : {with_one(sent, append), append(sent)}) {
    verify_options_.allow = {};
    EXPECT_EQ(through(sent, out).of(sent[kVictim].block), "unknown");
    verify_options_.allow = {"box=nat"};
    EXPECT_EQ(through(sent, each(lab::masqueraded)(out)).of(sent[kVictim].block), "unknown");
    verify_options_.allow = {"box=trailer"};
    EXPECT_EQ(through(sent, out).exit_code, 0);
  }
  verify_options_.allow = {};
  EXPECT_EQ(through(append(sent), append(sent)).exit_code, 0) << "The link before it adds them.";
  EXPECT_EQ(verify(sent, {{"box", sent, append(sent)}}).exit_code, 0) << "One capture does.";
}

TEST_F(Around, H832_TheHeadersOfATenantsOwnMirrorAreCovered) {
  const Trace sent = tag(wrapped(lab::Wrapping::kErspan)(call_traffic()));
  constexpr size_t kSession = 31;
  for (const Change& deed : {setting(5), setting(8), setting(kSession), header(kIpAt + 10, 2, "7a7a")})
    EXPECT_THAT(through(sent, with_one(sent, deed)).findings(), ElementsAre(Pair("modify at box", 1)));
  const Verified two_sessions = verify(setting(kSession)(sent));
  EXPECT_EQ(two_sessions.exit_code, 0);
  EXPECT_THAT(two_sessions.excuses, testing::Not(IsEmpty()));
}

TEST_F(Around, H812_AServiceIndexMayBeLoweredInAnyTunnel) {
  using Carrier = std::tuple<uint8_t, uint16_t, std::string>;
  for (const Carrier& carrier : {Carrier(packet::kUdp, 6081, "0000894f00000900"),
                                 {packet::kUdp, 4790, "0c00000400000900"},
                                 {packet::kUdp, 4789, "0800000000000900020000000001020000000002894f"},
                                 {47, 0, "0000894f"}}) {
    const auto at = [&](const char* path_and_index) {
      const auto& [proto, port, header] = carrier;
      return carried(proto, port, header + "0a020201" + path_and_index, kIpAt)(call_traffic());
    };
    const Trace sent = tag(at("0004d207"));
    Trace out = at("0004d206");
    for (size_t i = 0; i < out.size(); ++i) out[i].time = sent[i].time;
    EXPECT_EQ(through(sent, out).exit_code, 0);
    out[kVictim].bytes = at("0004d306")[kVictim].bytes;
    EXPECT_EQ(through(sent, out).of(sent[kVictim].block), "tampered");
  }
}

TEST_F(Around, H820_ANatMayTranslateAClientsOwnTunnel) {
  for (const size_t one_in : {100, 10}) {
    Trace input = call_traffic();
    for (size_t i = kVictim % one_in; i < input.size(); i += one_in)
      input[i].bytes = lab::wrap(frame_of(v6(packet::kUdp), 1 + i / one_in), lab::Wrapping::kVxlan);
    const Trace sent = tag(input);
    const Trace out = each(lab::masqueraded)(sent);
    verify_options_.allow = {"box=nat"};
    EXPECT_EQ(through(sent, out).exit_code, 0);
    for (const Change& deed : {each(lab::masqueraded), header(kIpAt + 33, 1, "77")})
      EXPECT_THAT(through(sent, with_one(out, deed)).of(sent[kVictim].block),
                  testing::AnyOf("tampered", "unknown"));
  }
}

TEST_F(Around, H815_H816_ArpIsPutDownToWhoeverMadeIt) {
  const Trace sent = tag(call_traffic());
  Trace out = sent;
  out.insert(out.begin() + kVictim, {sent[kVictim].time, arp()});
  EXPECT_THAT(through(sent, out).findings(), ElementsAre(Pair("inject at box", 1)));
  verify_options_.allow = {"box=link_talk"};
  EXPECT_EQ(through(sent, out).exit_code, 0);
  verify_options_.allow = {};
  EXPECT_THAT(through(out, out).findings(), ElementsAre(Pair("inject at tagger>box", 1)));
  verify_options_.may_send = {"box"};
  EXPECT_EQ(through(sent, out).exit_code, 0);
}

TEST_F(Around, H813_AWrappingThatIsNotReadIsRefused) {
  const Trace sent = tag(call_traffic());
  for (const Change& wrap : {carried(packet::kUdp, 37008, "0100000101"),
                             carried(packet::kUdp, 2152, "30ff000000000001", kIpAt), carried(97, 0, "3000")})
    EXPECT_THAT(verify(wrap(sent)).error, HasSubstr("capture both alike"));
}

TEST_F(Around, H811_AProtocolThatIsBlockedOrInjectedIsNoWrapping) {
  for (const Change& other : {header(12, 2, "88f7"), carried(4, 0, "", kIpAt)}) {
    Trace input = call_traffic();
    for (size_t i = 1; i < input.size(); i += 3) input[i] = other({made_up(input[i].time, i)})[0];
    const auto without = [](const Trace& all) {
      Trace rest;
      for (size_t i = 0; i < all.size(); ++i) {
        if (i % 3 != 1) rest.push_back(all[i]);
      }
      return rest;
    };
    const Trace sent = tag(input);
    verify_options_.may_drop = {"box"};
    EXPECT_EQ(through(sent, without(sent)).exit_code, 0);
    EXPECT_EQ(through(tag(without(input)), input).exit_code, 1);
  }
}

TEST_F(Around, N772_ASecondNextHopMustBeNamed) {
  for (const size_t hosts : {7, 100}) {
    Trace input;
    for (size_t i = 0; i < 2000; ++i) {
      Connection ends = lab::make_connection(packet::kUdp, "192.0.2.1", 2000 + i % 100, "198.51.100.0", 53);
      ends.dest[3] = i % 100 % hosts;
      input.push_back({kStart + static_cast<Nanos>(i) * 2 * kMillisecond,
                       lab::build_frame({ends, numbered_bytes(40 * i, 40)})});
    }
    const Trace sent = tag(input);
    Trace exit = header(0, 6, "0200000000aa")(sent);
    for (size_t i = 0; i < exit.size(); ++i) exit[i].bytes[5] = i % 100 < 20 ? 0xbb : 0xaa;
    for (const bool has_entry : {true, false}) {
      const std::string entry = std::exchange(verify_options_.entry, has_entry ? verify_options_.entry : "");
      verify_options_.receivers = {};
      EXPECT_EQ(verify(exit).of(sent[kVictim].block), "unknown");
      verify_options_.receivers = {"02:00:00:00:00:aa"};
      EXPECT_EQ(verify(exit).of(sent[kVictim].block), "unknown");
      verify_options_.receivers.emplace_back("02:00:00:00:00:bb");
      EXPECT_EQ(verify(exit).of(sent[kVictim].block), "clean");
      verify_options_.entry = entry;
    }
  }
}

TEST_F(Around, N2703_WithoutRetagNoFrameMayLeaveItsVlan) {
  const Trace sent = tag(header(12, 0, "8100001e")(call_traffic()));
  Trace out = header(12, 4, "81000028")(sent);
  EXPECT_THAT(through(sent, out).blocks(Outcome::kClean), IsEmpty());
  std::copy(sent.begin() + 200, sent.end(), out.begin() + 200);
  const Verified verified = through(sent, out);
  for (size_t i = 0; i < 200; ++i) EXPECT_EQ(verified.of(sent[i].block), "unknown");
  EXPECT_EQ(verified.of(sent[500].block), "clean");
}

TEST_F(Around, N2702_ABridgeBehindARouterKeepsAPairOfAddressesInOneVlan) {
  const Trace sent =
      tag(header(12, 0, "8100001e")(with_others(100, [](size_t i) { return made_up(0, i).bytes; })));
  const Trace in = then(header(0, 12, "02005e10001202005e100011"), each([](const Frame& frame) {
                          return lab::rewritten(frame, [](Frame& bytes) { --bytes[kIpAt + 4 + 8]; });
                        }))(sent);
  Trace out = in;
  for (size_t i = kVictim % 100; i < out.size(); i += 100) out[i].bytes[15] = 40;
  EXPECT_EQ(through(in, out).of(sent[kVictim].block), "unknown");
  verify_options_.allow = {"box=retag"};
  EXPECT_EQ(through(in, out).of(sent[kVictim].block), "unknown");
  EXPECT_EQ(through(in, in).exit_code, 0);
}

TEST_F(Around, N2705_ArpOnBothSidesOfAFunctionThatMayTalkIsInDoubt) {
  const Trace sent = tag(call_traffic());
  Trace heard = sent;
  heard.insert(heard.begin() + kVictim, {sent[kVictim].time, arp()});
  for (const bool may_send : {false, true}) {
    verify_options_.allow.assign(may_send ? 0 : 1, "box=link_talk");
    verify_options_.may_send.assign(may_send ? 1 : 0, "box");
    for (const Verified& verified :
         {through(heard, heard),
          verify(heard, {{"first", heard, heard}, {"box", heard, heard}, {"last", heard, heard}})}) {
      EXPECT_THAT(verified.findings(), IsEmpty());
      EXPECT_EQ(verified.exit_code, 3) << may_send;
      EXPECT_EQ(verified.of(sent[0].block), "clean");
    }
  }
}

TEST_F(Around, N2707_ANatMayTranslateErspanAndATunnelThatHoldsArp) {
  const std::function in_vxlan = [](size_t i) {
    return lab::wrap(splice(arp(), 41, 1, {static_cast<uint8_t>(i % 3)}), lab::Wrapping::kVxlan);
  };
  for (const auto& other : {std::function(own_erspan), in_vxlan}) {
    const Trace sent = tag(with_others(100, other));
    const Trace out = each(lab::masqueraded)(sent);
    verify_options_.allow = {"box=nat"};
    EXPECT_EQ(through(sent, out).exit_code, 0);
    for (const size_t harmed : {8, 19, 33}) {
      const Verified verified = through(sent, with_one(out, setting(harmed)));
      EXPECT_THAT(verified.of(sent[kVictim].block), is_not_vouched_for()) << harmed;
      EXPECT_THAT(verified.findings(), testing::Each(Pair("modify at box", 1))) << harmed;
      EXPECT_THAT(verify(with_one(out, setting(harmed)), {{"box", sent, out}}).of(sent[kVictim].block),
                  is_not_vouched_for())
          << harmed;
    }
  }
}

TEST_F(Around, N2700_ANatMayNotRedirectOnePacketOfATunnel) {
  Trace input = carried(47, 0, "00000800", kIpAt)(bulk(v4(packet::kUdp), 30)());
  for (size_t i = 0; i < input.size(); ++i) input[i].bytes = lab::with_ip_id(input[i].bytes, i + 1);
  const Trace sent = tag(input);
  verify_options_.allow = {"box=nat"};
  const Verified verified = through(sent, with_one(sent, setting(19)));
  EXPECT_EQ(verified.of(sent[kVictim].block), "tampered");
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("modify at box", 1)));
}

TEST_F(Around, N2708_ALoneErspanPacketThatIsKilledIsNotVouchedFor) {
  const Trace sent = tag(with_others(10'000, own_erspan));
  EXPECT_THAT(through(sent, with_one(sent, then(setting(8), setting(5)))).of(sent[kVictim].block),
              is_not_vouched_for());
}

TEST_F(Around, N2706_TwoSessionsOfAMirrorAreNoFinding) {
  for (const auto& [traffic, session] :
       {std::pair(with_others(3, own_erspan), mirrored(9)), {call_traffic(), mirrored(7, 450)}}) {
    const Verified verified = verify(then(header(0, kIpAt + 36, ""), session)(tag(mirrored(7)(traffic))));
    EXPECT_EQ(verified.error, "");
    EXPECT_THAT(verified.findings(), IsEmpty());
  }
}

TEST_F(Around, N2701_AProtocolThatIsRejectedIsNoWrapping) {
  const Trace sent =
      tag(with_others(3, [](size_t i) { return lab::build_frame({v4(50), numbered_bytes(80 * i, 80)}); }));
  Trace out = sent;
  for (size_t i = kVictim % 3; i < out.size(); i += 3)
    out[i].bytes = lab::icmp_error(out[i].bytes, "203.0.113.5");
  verify_options_.may_drop = {"box"};
  verify_options_.allow = {"box=reject"};
  EXPECT_EQ(through(sent, out).exit_code, 0);
}

TEST_F(Around, N2709_ANamedReceiverLetsNoStrangerPass) {
  Trace input = bulk(v4(packet::kUdp), 40)();
  for (size_t i = 0; i < input.size(); ++i)
    input[i].bytes = lab::rewritten(input[i].bytes, [&](Frame& bytes) { bytes[kIpAt + 19] = 1 + i % 20; });
  const Trace sent = tag(input);
  Trace exit = then(header(0, 12, "02005e10001202005e100011"), each(routed))(sent);
  for (size_t i = 0; i < exit.size(); i += 20) exit[i].bytes[5] = 0xee;
  verify_options_.receivers = {"02:00:5e:10:00:12"};
  EXPECT_EQ(verify(exit).of(sent[400].block), "unknown");
}

TEST_F(Around, K10_WhatALinkDoesToAllPacketsMustBeDeclared) {
  const auto adding = [](size_t at, int more) {
    return each([=](const Frame& frame) {
      return lab::rewritten(frame, [&](Frame& bytes) { bytes[kIpAt + at] += more; });
    });
  };
  const Trace sent = tag(call_traffic());
  for (const std::string& entry : {path("tagged"), std::string()}) {
    verify_options_.entry = entry;
    for (const auto& [change, name] : {std::pair<Change, std::string>(adding(1, 4), "marks"),
                                       {adding(1, 3), "marks"},
                                       {adding(8, -8), "ttl"},
                                       {header(12, 0, "81000028"), "tags"},
                                       {header(12, 0, "81002000"), "tags"},
                                       {wrapped(lab::Wrapping::kMpls), "tags"}}) {
      verify_options_.link_changes = {name == "tags" ? "marks,ttl" : "tags"};
      const Verified undeclared = verify(change(sent));
      EXPECT_EQ(undeclared.exit_code, 3);
      EXPECT_THAT(undeclared.blocks(Outcome::kClean), IsEmpty());
      EXPECT_THAT(undeclared.excuses, testing::Contains(HasSubstr("--link-changes " + name)));
      verify_options_.link_changes = {name};
      EXPECT_EQ(verify(change(sent)).of(sent[kVictim].block), "clean");
    }
    verify_options_.link_changes = {};
    EXPECT_EQ(verify(header(0, 6, "0200000000aa")(adding(8, -7)(sent))).of(sent[kVictim].block), "clean");
  }
  verify_options_.link_changes = {"dscp"};
  EXPECT_THAT(verify(sent).error, HasSubstr("is not marks, tags, trailers or ttl"));
}

TEST_F(Around, K10_NorMayItAddATrailerOrFillThePadding) {
  const auto ending = [](uint8_t with, size_t more) {
    return each([=](const Frame& frame) {
      const size_t end = kIpAt + packet::parse(frame).body.size();
      return resized(resized(frame, end, 0), std::max<size_t>(end, 60) + more, with);
    });
  };
  const Trace sent = tag(ending(0, 0)(bulk(v4(packet::kUdp), 8)()));
  for (const std::string& entry : {path("tagged"), std::string()}) {
    verify_options_.entry = entry;
    for (const Change& change : {ending(7, 0), ending(0, 20), ending(7, 4), ending(7, 100)}) {
      for (const Change& way : {Change(unchanged), mirrored(7)}) {
        if (entry.empty() && way(sent)[0].bytes != sent[0].bytes) continue;
        verify_options_.link_changes = {"marks,tags,ttl"};
        const Verified undeclared = verify(way(change(sent)));
        EXPECT_THAT(undeclared.blocks(Outcome::kClean), IsEmpty());
        EXPECT_EQ(undeclared.exit_code, 3);
      }
      verify_options_.link_changes = {"trailers"};
      EXPECT_EQ(verify(change(sent)).of(sent[kVictim].block), "clean");
    }
  }
}

TEST_F(Around, N3041_LabelsAreComparedHoweverTheFrameWasCaptured) {
  const Change vlan = header(12, 0, "8100001e");
  const Change mpls = header(12, 2, "884700028140");
  const Trace plain = bulk(v4(packet::kTcp))();
  verify_options_.link_changes = {};
  for (const auto& [before, after] :
       std::vector<std::pair<Change, Change>>{{unchanged, mirrored(7)},
                                              {unchanged, wrapped(lab::Wrapping::kVxlan)},
                                              {merged(3), unchanged},
                                              {merged(3), mirrored(7)}}) {
    for (const Change& label : {vlan, mpls}) {
      Trace sent = tag(label(plain));
      const Trace labelled = sent;
      for (size_t i = 0; i < sent.size(); ++i) sent[i].bytes = plain[i].bytes;
      const Trace exit = after(label(before(sent)));
      EXPECT_THAT(verify(exit).of(labelled[kVictim].block), testing::AnyOf("clean", "intact"));
      sent = tag(plain);
      EXPECT_EQ(verify(after(label(before(sent)))).of(sent[kVictim].block), "unknown");
    }
  }
}

TEST_F(Around, N3320_ALinkThatChangesEveryServicePathMustDeclareIt) {
  const auto on_path = [](const std::string& ttl, const std::string& path) {
    return header(12, 2, "894f" + ttl + "020201" + path + "07");
  };
  const Trace sent = tag(on_path("0a", "0004d2")(call_traffic()));
  const auto moved = [&](const std::string& ttl, const std::string& path) {
    return verify(on_path(ttl, path)(header(12, 10, "0800")(sent))).of(sent[kVictim].block);
  };
  EXPECT_EQ(moved("0a", "0004d3"), "clean");
  verify_options_.link_changes = {};
  EXPECT_EQ(moved("0a", "0004d3"), "unknown");
  EXPECT_EQ(moved("09", "0004d2"), "clean");
}

TEST_F(Around, N3044_AFunctionKeepsTheVlanInsideATaggedTunnelOrAMirror) {
  const Trace sent = tag(header(12, 0, "8100001e")(call_traffic()));
  for (const Change& way : {then(wrapped(lab::Wrapping::kVxlan), header(12, 0, "81000063")), mirrored(7)}) {
    for (const Change& move : {header(12, 4, "81000028"), header(12, 4, ""), header(12, 2, "88a8")})
      EXPECT_EQ(verify(sent, {{"box", way(sent), way(with_one(sent, move))}}).of(sent[kVictim].block),
                "unknown");
    EXPECT_EQ(verify(sent, {{"box", way(sent), way(sent)}}).exit_code, 0);
  }
}

}  // namespace
}  // namespace cw::test

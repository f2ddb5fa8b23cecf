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

class Around : public Captured {
 protected:
  Verified through(const Trace& in, const Trace& out) const { return verify(out, {{"box", in, out}}); }
};

TEST_F(Around, H804_AFunctionKeepsEachConnectionInOneVlan) {
  const Trace sent = tag(header(12, 0, "8100001e")(call_traffic()));
  for (const Change& move : {header(12, 4, "81000028"), header(12, 4, "")}) {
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
  const auto setting = [](size_t at) {
    return each([=](const Frame& frame) {
      return lab::rewritten(frame, [&](Frame& bytes) { bytes[kIpAt + at] = 1; });
    });
  };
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
  EXPECT_THAT(through(out, out).findings(), ElementsAre(Pair("inject at tagger>box", 1)));
  verify_options_.allow = {};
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

}  // namespace
}  // namespace cw::test

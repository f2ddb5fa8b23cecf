#include "packet/layers.h"

#include <gtest/gtest.h>

#include "packet/digester.h"
#include "tests/packet/frames.h"

namespace cw::test {
namespace {

using namespace packet;
using enum lab::Wrapping;
using lab::wrap;

struct Row {
  const char* name;
  Frame frame;
  Connection named;
};

std::vector<Row> rows() {
  const Frame udp = frame_of(v4(kUdp));
  const Frame tcp6 = frame_of(v6(kTcp));
  const auto tagged = [](const Frame& frame, std::string_view tag) { return splice(frame, 12, 0, hex(tag)); };
  const auto gre = [](std::string_view header, const Frame& frame) {
    return lab::build_frame({.connection = v6(kGre), .payload = splice(frame, 0, 0, hex(header))});
  };
  const auto to_port = [](uint16_t port) {
    return lab::make_connection(kUdp, "192.0.2.1", 53, "192.0.2.2", port);
  };
  const Frame geneve = splice(udp, 0, 0, hex("0200655800002a000102030100000007"));
  return {
      {"MPLS", wrap(udp, kMpls), v4(kUdp)},
      {"two labels", splice(wrap(tcp6, kMpls), kIp, 0, hex("003e8040")), v6(kTcp)},
      {"MPLS over a packet that ends in zeros", wrap(frame_of(v4(kTcp), 0), kMpls), v4(kTcp)},
      {"pseudowire", splice(udp, 0, 0, hex("0200000000020200000000018847003e914000000000")), v4(kUdp)},
      {"PPPoE", wrap(tcp6, kPppoe), v6(kTcp)},
      {"PPPoE in a VLAN", tagged(wrap(udp, kPppoe), "81000007"), in_vlans(v4(kUdp), {7})},
      {"VXLAN", wrap(udp, kVxlan), v4(kUdp)},
      {"VLAN in VXLAN in a VLAN", tagged(wrap(tagged(udp, "81000007"), kVxlan), "81000009"),
       in_vlans(v4(kUdp), {7})},
      {"Geneve in VXLAN", wrap(wrap(tcp6, kGeneve), kVxlan), v6(kTcp)},
      {"Geneve with an option", lab::build_frame({.connection = to_port(kGenevePort), .payload = geneve}),
       v4(kUdp)},
      {"ERSPAN I", gre("000088be", udp), v4(kUdp)},
      {"ERSPAN II", wrap(udp, kErspan), v4(kUdp)},
      {"ERSPAN III", gre("100022eb00000001200000010000000000000000", udp), v4(kUdp)},
      {"GRE with a key", gre("2000080000000005", splice(udp, 0, kIp, {})), v4(kUdp)},
      {"VN-Tag", tagged(udp, "892600010002"), v4(kUdp)},
      {"Arista's time", tagged(udp, "d28b000100100102030405060708"), v4(kUdp)},
      {"Arista's short time", tagged(udp, "d28b00010020010203040506"), v4(kUdp)},
      {"a reply that comes to VXLAN's port", frame_of(to_port(kVxlanPort), 100), to_port(kVxlanPort)},
  };
}

TEST(Layers, TheInnermostConnectionIsNamed) {
  const Digester digester{Key()};
  for (const Row& row : rows()) {
    const Digested digested = digester.digest(row.frame);
    EXPECT_EQ(format_connection(digested.connection), format_connection(row.named)) << row.name;
    EXPECT_EQ(digested.tag, digester.tag(row.named)) << row.name;
    EXPECT_FALSE(layers_of(parse(row.frame)).back().cut) << row.name;
  }
}

TEST(Layers, TheDigestStillCoversTheWrapping) {
  const Digester digester{Key()};
  const Frame udp = frame_of(v4(kUdp));
  for (const lab::Wrapping wrapping : {kMpls, kPppoe, kVxlan, kGeneve})
    EXPECT_NE(digester.digest(wrap(udp, wrapping, 1)).digest, digester.digest(wrap(udp, wrapping, 2)).digest);
}

TEST(Layers, StayInsideAFrameCutAtAnyLength) {
  for (const Row& row : rows()) {
    for (size_t size = 0; size <= row.frame.size(); ++size) {
      const Frame cut(row.frame.begin(), row.frame.begin() + size);
      for (const Parsed& layer : layers_of(parse(cut)))
        EXPECT_LE(layer.body.data() + layer.body.size(), cut.data() + size) << row.name;
    }
  }
}

TEST(Chatter, Table) {
  const auto typed = [](const Connection& connection, uint8_t ttl, uint8_t type) {
    Frame frame = lab::build_frame({.connection = connection, .payload = payload(16), .ttl = ttl});
    frame[kIp + parse(frame).transport] = type;
    return frame;
  };
  const std::tuple<const char*, Frame, Chatter> table[] = {
      {"LLDP", hex("0180c200000e02000000000188cc020704"), Chatter::kOneLink},
      {"spanning tree", hex("0180c20000000200000000010007424203000000ff"), Chatter::kOneLink},
      {"ARP", arp(), Chatter::kOneSubnet},
      {"IGMP", typed(v4(2), 1, 0x16), Chatter::kOneSubnet},
      {"neighbour solicitation", typed(v6(kIcmp6), 255, 135), Chatter::kOneSubnet},
      {"MLD", with_extension(typed(v6(kIcmp6), 1, 143), 0, Frame(8)), Chatter::kOneSubnet},
      {"IGMP that can be routed", typed(v4(2), 64, 0x16), Chatter::kNone},
      {"ping", typed(v6(kIcmp6), 255, 128), Chatter::kNone},
      {"UDP", typed(v4(kUdp), 1, 0), Chatter::kNone},
      {"ARP in a tunnel", wrap(arp(), kVxlan), Chatter::kNone},
  };
  for (const auto& [name, frame, chatter] : table)
    EXPECT_EQ(Digester(Key()).digest(frame).chatter, chatter) << name;
}

}  // namespace
}  // namespace cw::test

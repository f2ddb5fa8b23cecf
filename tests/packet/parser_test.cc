#include <gtest/gtest.h>

#include "packet/vxlan.h"
#include "tests/packet/frames.h"

namespace cw::test::parser_test {
namespace {

using namespace packet;

struct Row {
  const char* name;
  Frame frame;
  Connection connection;
  size_t body_size;
  Link link = Link::kEthernet;
};

std::vector<Row> rows() {
  const Frame udp = frame_of(v4(kUdp));
  const Frame udp6 = frame_of(v6(kUdp));
  const auto pieces = lab::build_fragments({.connection = v4(kUdp), .payload = payload(40)}, 24);
  const auto pieces6 = lab::build_fragments({.connection = v6(kUdp), .payload = payload(40)}, 24);
  return {
      {"UDP", udp, v4(kUdp), 38},
      {"TCP", frame_of(v4(kTcp)), v4(kTcp), 50},
      {"ICMP", frame_of(v4(kIcmp)), without_ports(v4(kIcmp)), 38},
      {"UDP on IPv6", udp6, v6(kUdp), 58},
      {"padded", resized(udp, 60, 0xee), v4(kUdp), 38},
      {"cut short", resized(udp, kIp + 24), v4(kUdp), 24},
      {"cut before the ports", resized(udp, kIp + 23), without_ports(v4(kUdp)), 23},
      {"length left to offload", splice(udp, kIp + 2, 2, hex("0000")), v4(kUdp), 38},
      {"IPv4 options", splice(splice(udp, kIp + 20, 0, hex("01010101")), kIp, 4, hex("4600002a")), v4(kUdp),
       42},
      {"VLAN", splice(udp, 12, 0, hex("8100e007")), in_vlans(v4(kUdp), {7}), 38},
      {"priority tag", splice(udp, 12, 0, hex("8100e000")), v4(kUdp), 38},
      {"QinQ", splice(udp, 12, 0, hex("88a8000581000007")), in_vlans(v4(kUdp), {5, 7}), 38},
      {"SLL", splice(udp, 0, 12, Frame(14)), v4(kUdp), 38, Link::kSll},
      {"SLL2", splice(udp, 0, 14, resized(hex("0800"), 20)), v4(kUdp), 38, Link::kSll2},
      {"raw IPv4", splice(udp, 0, 14, {}), v4(kUdp), 38, Link::kRawIp},
      {"raw IPv6", splice(udp6, 0, 14, {}), v6(kUdp), 58, Link::kRawIp},
      {"loopback", splice(udp, 0, 14, hex("02000000")), v4(kUdp), 38, Link::kLoopback},
      {"unknown link", udp, {}, 52, Link::kUnknown},
      {"first fragment", pieces[0], without_ports(v4(kUdp)), 44},
      {"last fragment", pieces[1], without_ports(v4(kUdp)), 44},
      {"first IPv6 fragment", pieces6[0], without_ports(v6(kUdp)), 72},
      {"last IPv6 fragment", pieces6[1], without_ports(v6(kUdp)), 72},
      {"two extensions", with_extension(with_extension(udp6, 60, Frame(8)), 0, Frame(8)), v6(kUdp), 74},
      {"extension past the end", with_extension(udp6, 60, resized(hex("00ff"), 8)), without_ports(v6(60)),
       66},
      {"padded ARP", resized(arp(), 60, 0xee), {}, 28},
      {"padded 802.3", resized(hex("0180c20000000200000000010003424203"), 60, 0xee), {}, 3},
      {"header length too small", splice(udp, kIp, 1, hex("44")), {}, 38},
      {"stated length too small", splice(udp, kIp + 2, 2, hex("0013")), {}, 38},
      {"wrong IP version", splice(udp, kIp, 1, hex("55")), {}, 38},
      {"half an Ethernet header", hex("010203"), {}, 3},
      {"empty", {}, {}, 0},
  };
}

TEST(Parser, FindsTheConnectionAndBody) {
  for (const Row& row : rows()) {
    const Parsed parsed = parse(row.frame, row.link);
    EXPECT_EQ(format_connection(parsed.connection), format_connection(row.connection)) << row.name;
    EXPECT_EQ(parsed.body.size(), row.body_size) << row.name;
  }
}

TEST(Parser, StaysInsideAFrameCutAtAnyLength) {
  for (const Row& row : rows()) {
    for (size_t size = 0; size <= row.frame.size(); ++size) {
      const Frame cut(row.frame.begin(), row.frame.begin() + size);
      const Parsed parsed = parse(cut, row.link);
      EXPECT_LE(parsed.body.data() + parsed.body.size(), cut.data() + size) << row.name;
      EXPECT_LE(parsed.payload, parsed.body.size()) << row.name;
    }
  }
}

TEST(Vxlan, WritesAndReadsTheVni) {
  Frame header(kVxlanSize);
  write_vxlan(header.data(), 0xabcdef);
  EXPECT_EQ(header, hex("08000000abcdef00"));
  EXPECT_EQ(read_vxlan(header), 0xabcdef);
}

TEST(Vxlan, RefusesAShortOrUnflaggedHeader) {
  EXPECT_FALSE(read_vxlan(hex("08000000abcdef")));
  EXPECT_FALSE(read_vxlan(hex("00000000abcdef00")));
}

}  // namespace
}  // namespace cw::test::parser_test

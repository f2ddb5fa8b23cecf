#include "tap/link_talk.h"

#include <gtest/gtest.h>

#include "base/text.h"
#include "lab/traffic/packet_builder.h"

namespace cw::tap {
namespace {

using Frame = std::vector<uint8_t>;

Frame not_ip(std::string_view start, size_t size = 60) {
  const std::string bytes = *parse_hex(start);
  Frame frame(bytes.begin(), bytes.end());
  frame.resize(size, 1);
  return frame;
}

Frame typed(uint8_t proto, const char* to, uint8_t ttl, uint8_t type, size_t size = 24) {
  const char* from = proto == packet::kIcmp6 ? "fe80::1" : "192.0.2.1";
  Frame frame = lab::build_frame(
      {.connection = lab::make_connection(proto, from, 0, to, 0), .payload = Frame(size), .ttl = ttl});
  frame[packet::kEthernetSize + packet::parse(frame).transport] = type;
  return frame;
}

// A letter for each kind of chain that leaves it out: with VXLAN points, plain ones, and those of routers.
std::string skipped_by(const Frame& frame) {
  std::string letters;
  for (const auto& [letter, point] :
       {std::pair('v', "a:rx:4789 from 192.0.2.1 to 192.0.2.2 mac 02:00:00:00:00:02"), std::pair('p', "a:tx"),
        std::pair('r', "a:tx mac 02:00:00:00:00:02")}) {
    pb::Chain settings;
    settings.mutable_exit()->add_points(point);
    if (LinkTalk(settings).has(frame, packet::parse(frame))) letters += letter;
  }
  return letters;
}

TEST(LinkTalk, IsOnlyWhatALinkCannotUseAgainstTheTenant) {
  using packet::kIcmp6;
  constexpr uint8_t kIgmp = 2;
  const std::tuple<const char*, Frame, const char*> table[] = {
      {"LLDP", not_ip("0180c200000e02000000000188cc"), "pr"},
      {"its type, to a host", not_ip("02000000000202000000000188cc"), ""},
      {"IGMP", typed(kIgmp, "224.0.0.22", 1, 0x22), "pr"},
      {"IGMP whose TTL may fall", typed(kIgmp, "224.0.0.22", 2, 0x22), "pr"},
      {"its protocol, to a host", typed(kIgmp, "192.0.2.2", 64, 0x22), ""},
      {"MLD", typed(kIcmp6, "ff02::16", 1, 143), "pr"},
      {"its type, to a host", typed(kIcmp6, "2001:db8::2", 64, 143), ""},
      {"ARP", not_ip("ffffffffffff0200000000010806"), "r"},
      {"P5: RARP, after a migration", not_ip("ffffffffffff0200000000018035"), "r"},
      {"RARP with a load", not_ip("ffffffffffff0200000000018035", 200), ""},
      {"ARP with a load", not_ip("ffffffffffff0200000000010806", 200), ""},
      {"neighbour solicitation", typed(kIcmp6, "ff02::1:ff00:2", 255, 135), "r"},
      {"neighbour advertisement", typed(kIcmp6, "2001:db8::2", 255, 136), "r"},
      {"one that has been routed", typed(kIcmp6, "2001:db8::2", 254, 136), ""},
      {"one with a load", typed(kIcmp6, "2001:db8::2", 255, 136, 200), ""},
      {"router advertisement", typed(kIcmp6, "ff02::1", 255, 134), ""},
      {"redirect", typed(kIcmp6, "2001:db8::2", 255, 137), ""},
  };
  for (const auto& [name, frame, letters] : table) EXPECT_EQ(skipped_by(frame), letters) << name;
}

}  // namespace
}  // namespace cw::tap

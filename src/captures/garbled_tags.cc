#include "captures/garbled_tags.h"

#include <algorithm>

#include "captures/vitals.h"
#include "packet/bytes.h"

namespace cw::verify {
namespace {

// It must be sound in more than its first byte, since any data may begin so.
bool begins_packet(Bytes bytes) {
  constexpr uint8_t kArpForEthernet[] = {0, 1, 8, 0, 6, 4};
  constexpr size_t kMostAfter = 10;  // Padding and a check sequence.
  if (bytes.size() < packet::kIpv4Size) return false;
  if (std::ranges::equal(bytes.first(sizeof kArpForEthernet), kArpForEthernet)) return true;
  if (const packet::Parsed ip = packet::parse_body(bytes, packet::kEtherIpv4); ip.connection.family != 0)
    return Vitals::of(ip).checksums[Vitals::kHeader] != Checksum::kWrong;
  const packet::Parsed ip = packet::parse_body(bytes, packet::kEtherIpv6);
  return ip.connection.family != 0 && bytes.size() - ip.body.size() <= kMostAfter;
}

bool is_tag_type(uint16_t type) { return type == packet::kEtherVlan || type == 0x88a8; }

bool names_packet(uint16_t type) {
  return type == packet::kEtherIpv4 || type == packet::kEtherIpv6 || type == packet::kEtherArp;
}

}  // namespace

bool has_garbled_tags(Bytes frame, packet::Link link) {
  using packet::Link;
  if (link != Link::kSll && link != Link::kSll2) return false;
  const size_t header = link == Link::kSll ? 16 : 20;
  const packet::Parsed parsed = packet::parse(frame, link);
  if (frame.size() < header + packet::kIpv4Size || parsed.connection.family != 0) return false;
  if (parsed.ether_type == packet::kEtherArp && begins_packet(parsed.body)) return false;

  const Bytes body = frame.subspan(header);
  const uint16_t type = packet::load_be16(&frame[link == Link::kSll ? 14 : 0]);
  if (is_tag_type(type) && (begins_packet(body) || begins_packet(body.subspan(2)))) return true;
  const bool has_tag_in_address = link == Link::kSll && is_tag_type(packet::load_be16(&frame[12]));
  return (names_packet(parsed.ether_type) || has_tag_in_address) &&
         std::ranges::any_of(std::array{4, 8, 12},
                             [&](size_t at) { return begins_packet(body.subspan(at)); });
}

}  // namespace cw::verify

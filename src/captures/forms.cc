#include "captures/forms.h"

#include <algorithm>

#include "packet/bytes.h"

namespace cw::verify {
namespace {

using packet::Parsed;

constexpr uint8_t kIpInIp = 4;
constexpr uint8_t kIpv6InIp = 41;
constexpr uint8_t kRouting = 43;
constexpr size_t kLongestTag = 32;
constexpr std::array kPlainProtocols{packet::kTcp, packet::kUdp, packet::kIcmp, packet::kIcmp6,
                                     packet::kSctp};

bool holds_ip(const Parsed& packet) {
  return packet.connection.proto == kIpInIp || packet.connection.proto == kIpv6InIp;
}

std::optional<Parsed> ip_at(Bytes bytes) {
  for (const uint16_t type : {packet::kEtherIpv4, packet::kEtherIpv6}) {
    const Parsed packet = packet::parse_body(bytes, type);
    if (packet.connection.family != 0 && Vitals::of(packet).checksums[Vitals::kHeader] != Checksum::kWrong)
      return packet::layers_of(packet).back();
  }
  return std::nullopt;
}

// The IP packet that ends with this datagram, but for padding and a check sequence.
std::optional<Parsed> ip_in_udp(const Parsed& packet) {
  constexpr size_t kLongestHeaders = 96;
  constexpr size_t kMostAfter = 30;
  if (packet.connection.proto != packet::kUdp || packet.fragment) return std::nullopt;
  const size_t end = stated_size(packet);
  for (size_t at = packet.payload;
       at <= packet.payload + kLongestHeaders && at + packet::kIpv4Size <= packet.body.size(); ++at) {
    const Bytes ip = packet.body.subspan(at);
    // IPv6 has no checksum, so it must fit more exactly.
    const bool fits = ip[0] >> 4 == 4
                          ? end - at - packet::load_be16(&ip[2]) <= kMostAfter
                          : ip[0] >> 4 == 6 && end - at == packet::kIpv6Size + packet::load_be16(&ip[4]);
    if (const std::optional<Parsed> inner = fits ? ip_at(ip) : std::nullopt) return inner;
  }
  return std::nullopt;
}

}  // namespace

Form form_of(const Dissected& frame) {
  const Parsed& packet = frame.inner;
  if (frame.chatter != packet::Chatter::kNone || frame.opaque) return {};
  if (packet.connection.family == 0)
    return {hash_of(packet.ether_type), "frames that are not IP, such as those with an unknown tag"};
  if (packet.connection.family == 6 && packet.body[6] == kRouting && packet.transport > packet::kIpv6Size)
    return {hash_of(kRouting, packet.body[packet::kIpv6Size + 3]), "packets at one segment of an IPv6 route"};
  if (holds_ip(packet)) return {hash_of(kIpInIp, kIpInIp, packet.connection.proto), "IP-in-IP packets"};
  if (ip_in_udp(packet))
    return {hash_of(0, packet::kUdp), "IP packets in a kind of UDP that is not read, such as TZSP or GTP-U"};
  if (const uint8_t proto = packet.connection.proto; std::ranges::count(kPlainProtocols, proto) == 0)
    return {hash_of(0, proto), "packets of an IP protocol that is not read, such as ESP or L2TP"};
  return {};
}

Core::Core(const Dissected& frame) : packet_(frame.inner) {
  for (size_t tag = 0; packet_.connection.family == 0 && tag <= std::min(kLongestTag, packet_.body.size());
       ++tag)
    packet_ = ip_at(packet_.body.subspan(tag)).value_or(packet_);
  if (holds_ip(packet_)) packet_ = ip_at(packet_.body.subspan(packet_.transport)).value_or(packet_);
  packet_ = ip_in_udp(packet_).value_or(packet_);
}

// A route changes the destination.
uint64_t Core::key() const {
  const Connection& ends = packet_.connection;
  const uint16_t id = ends.family == 4 ? packet::load_be16(&packet_.body[4]) : 0;
  return hash_of(ends.src, ends.proto, ends.src_port, ends.dest_port, id);
}

bool Core::has_the_payload_of(const Core& other) const {
  if (packet_.connection.family == 0 || other.packet_.connection.family == 0) return false;
  const Bytes ours = packet_.body.subspan(packet_.payload);
  const Bytes theirs = other.packet_.body.subspan(other.packet_.payload);
  const size_t both = std::min(ours.size(), theirs.size());
  return stated_size(packet_) - packet_.payload == stated_size(other.packet_) - other.packet_.payload &&
         std::ranges::equal(ours.first(both), theirs.first(both));
}

}  // namespace cw::verify

#include "packet/layers.h"

#include <algorithm>
#include <bit>

#include "packet/bytes.h"
#include "packet/chatter.h"
#include "packet/vxlan.h"

namespace cw::packet {
namespace {

constexpr uint16_t kEtherArista = 0xd28b;
constexpr uint16_t kEtherBridged = 0x6558;  // An Ethernet frame follows.
constexpr uint16_t kErspan2 = 0x88be;       // Also type I, which has no header and no sequence number.
constexpr uint16_t kErspan3 = 0x22eb;

// A tag that stands in the place of the type. `size` bytes follow its own type, the last two being the next.
struct SwitchTag {
  uint16_t ether_type;
  uint8_t size;
};

constexpr SwitchTag kSwitchTags[] = {
    {0x8899, 8},   // Realtek
    {0x88e7, 18},  // 802.1ah, with the customer's addresses
    {0x8909, 8},   // Cisco MetaData
    {0x8926, 6},   // VN-Tag
    {0x892f, 6},   // HSR
    {0x893f, 8},   // 802.1BR
    {0x9200, 4},   // QinQ before 802.1ad
    {0xdada, 8},   // Marvell EDSA
    {0xf1c1, 6},   // 802.1CB
    {kEtherArista, 14},
};

const SwitchTag* find_switch_tag(uint16_t ether_type) {
  const SwitchTag* found = std::ranges::find(kSwitchTags, ether_type, &SwitchTag::ether_type);
  return found == std::end(kSwitchTags) ? nullptr : found;
}

std::optional<Parsed> after(Bytes bytes, size_t header, uint16_t ether_type) {
  if (bytes.size() <= header) return std::nullopt;
  bytes = bytes.subspan(header);
  if (ether_type != kEtherBridged) return parse_body(bytes, ether_type);
  return bytes.size() < kEthernetSize ? std::nullopt : std::optional(parse(bytes));
}

// MPLS does not say what it carries. A first digit of 0 is a pseudowire's control word (RFC 4385).
std::optional<Parsed> inside_mpls(Bytes stack) {
  size_t size = 4;
  while (size < stack.size() && (stack[size - 2] & 1) == 0) size += 4;
  if (size >= stack.size()) return std::nullopt;
  const int digit = stack[size] >> 4;
  const std::optional<Parsed> inner = digit == 0 ? after(stack, size + 4, kEtherBridged)
                                                 : after(stack, size, digit == 6 ? kEtherIpv6 : kEtherIpv4);
  return inner && inner->connection.family != 0 ? inner : std::nullopt;
}

std::optional<Parsed> inside_pppoe(Bytes session) {
  constexpr uint16_t kPppIpv4 = 0x21;
  constexpr uint16_t kPppIpv6 = 0x57;
  const uint16_t protocol = session.size() < 8 ? 0 : load_be16(&session[6]);
  if (protocol != kPppIpv4 && protocol != kPppIpv6) return std::nullopt;
  return after(session, 8, protocol == kPppIpv4 ? kEtherIpv4 : kEtherIpv6);
}

std::optional<Parsed> inside_link(const Parsed& outer) {
  const Bytes body(outer.body.data(), outer.body.size() + outer.zeros);
  if (outer.ether_type == kEtherPppoe) return inside_pppoe(body);
  const SwitchTag* tag = find_switch_tag(outer.ether_type);
  if (tag == nullptr) return inside_mpls(body);
  const bool short_time = tag->ether_type == kEtherArista && body.size() > 3 && (body[3] & 0x20) != 0;
  const size_t size = tag->size - (short_time ? 2 : 0);
  return body.size() < size ? std::nullopt : after(body, size, load_be16(&body[size - 2]));
}

std::optional<Parsed> inside_gre(Bytes gre) {
  constexpr uint8_t kOptionalWords = 0xb0;  // Checksum, key and sequence number.
  constexpr uint8_t kHasSequence = 0x10;
  size_t size = 4 + 4 * std::popcount<uint8_t>(gre[0] & kOptionalWords);
  const uint16_t type = load_be16(&gre[2]);
  if (type == kErspan2 && (gre[0] & kHasSequence) != 0) size += 8;
  if (type == kErspan3) size += gre.size() >= size + 12 && (gre[size + 11] & 1) != 0 ? 20 : 12;
  return after(gre, size, type == kErspan2 || type == kErspan3 ? kEtherBridged : type);
}

}  // namespace

std::optional<Parsed> inside_tunnel(const Parsed& outer) {
  const Bytes tunnel = outer.body.subspan(outer.payload);
  if (tunnel.size() < kVxlanSize) return std::nullopt;
  if (outer.connection.proto == kGre) return inside_gre(tunnel);
  if (outer.connection.dest_port != kGenevePort) return after(tunnel, kVxlanSize, kEtherBridged);
  return after(tunnel, 8 + 4 * (tunnel[0] & 0x3f), load_be16(&tunnel[2]));
}

Wrap wrap_of(const Parsed& packet) {
  if (!may_wrap(packet) || packet.fragment) return Wrap::kNone;
  const Connection& connection = packet.connection;
  if (connection.family == 0) {
    const uint16_t type = packet.ether_type;
    const bool known = type == kEtherMpls || type == kEtherMplsMulticast || type == kEtherPppoe ||
                       find_switch_tag(type) != nullptr;
    return known ? Wrap::kLink : Wrap::kNone;
  }
  const Bytes header = packet.body.subspan(packet.payload);
  if (connection.proto == kGre) {
    if (header.size() < 4) return Wrap::kTunnel;
    if ((load_be16(header.data()) & 0x4007) != 0) return Wrap::kNone;  // Source routing, or PPTP.
    const uint16_t type = load_be16(&header[2]);
    return type == kErspan2 || type == kErspan3 ? Wrap::kMirror : Wrap::kTunnel;
  }
  if (connection.proto != kUdp) return Wrap::kNone;
  if (header.empty()) return Wrap::kTunnel;
  const bool fits =
      connection.dest_port == kGenevePort ? header[0] >> 6 == 0 : (header[0] & kVxlanHasVni) != 0;
  return fits ? Wrap::kTunnel : Wrap::kNone;
}

std::optional<Parsed> look_inside(const Parsed& outer) {
  const Wrap wrap = wrap_of(outer);
  if (wrap == Wrap::kNone) return std::nullopt;
  std::optional<Parsed> inner = wrap == Wrap::kLink ? inside_link(outer) : inside_tunnel(outer);
  if (!inner) return std::nullopt;
  if (wrap == Wrap::kLink) {
    if (inner->link_source == nullptr) inner->link_source = outer.link_source;
    if (inner->connection.vlans == Vlans{}) inner->connection.vlans = outer.connection.vlans;
    return inner;
  }
  // Any reply may come to a tunnel's port by chance, so what is inside must be known for a packet.
  const bool known = inner->connection.family != 0 || wrap_of(*inner) != Wrap::kNone;
  return known || outer.connection.proto == kGre || chatter_of(*inner) != Chatter::kNone ? inner
                                                                                         : std::nullopt;
}

Layers layers_of(const Parsed& outermost) {
  Layers layers{outermost};
  while (layers.size() < Layers::capacity()) {
    const std::optional<Parsed> inner = look_inside(layers.back());
    if (!inner) break;
    layers.push_back(*inner);
  }
  return layers;
}

std::optional<Parsed> search_inside(const Parsed& outer) {
  constexpr size_t kLongestHeaders = 320;  // Geneve with all its options, and Ethernet.
  if (outer.connection.family == 0 || outer.connection.proto == kTcp || outer.fragment) return std::nullopt;
  const Bytes payload = outer.body.subspan(outer.payload);
  for (size_t at = 0; at <= kLongestHeaders && at + kIpv4Size <= payload.size(); at += 2) {
    const Bytes ip = payload.subspan(at);
    const bool ipv4 = ip[0] >> 4 == 4;
    if (ip.size() != (ipv4 ? load_be16(&ip[2]) : kIpv6Size + load_be16(&ip[4]))) continue;
    const Parsed inner = parse_body(ip, ipv4 ? kEtherIpv4 : kEtherIpv6);
    if (inner.connection.family != 0) return inner;
  }
  return std::nullopt;
}

}  // namespace cw::packet

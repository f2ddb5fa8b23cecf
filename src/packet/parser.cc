#include "packet/parser.h"

#include <emmintrin.h>

#include <algorithm>

#include "packet/bytes.h"

namespace cw::packet {
namespace {

constexpr uint16_t kNflogPayload = 9;
constexpr size_t kMinEthernetBody = 46;  // Shorter ones get padded.

constexpr uint8_t kHopByHop = 0;
constexpr uint8_t kRouting = 43;
constexpr uint8_t kFragment = 44;
constexpr uint8_t kDestinationOptions = 60;

bool is_vlan(uint16_t ether_type) {
  return ether_type == kEtherVlan || ether_type == 0x88a8 || ether_type == 0x9100;
}

void strip_typed_header(Parsed& out, size_t size, size_t type_at, size_t source_at = 0) {
  if (out.body.size() < size) return;
  if (source_at != 0) out.link_source = &out.body[source_at];
  out.ether_type = load_be16(&out.body[type_at]);
  out.body = out.body.subspan(size);
}

void strip_untyped_header(Parsed& out, size_t size) {
  if (out.body.size() <= size) return;
  out.body = out.body.subspan(size);
  out.ether_type = out.body[0] >> 4 == 6 ? kEtherIpv6 : kEtherIpv4;
}

void limit_body(Parsed& out, size_t size) { out.body = out.body.first(std::min(size, out.body.size())); }

// Hooks of the bridge and netdev families give the packet's type. Those of IP may leave it 0.
void strip_nflog(Parsed& out) {
  const Bytes header = nflog_attribute(out.body, kNflogHeader);
  out.body = nflog_attribute(out.body, kNflogPayload);
  strip_untyped_header(out, 0);
  if (header.size() >= 2 && load_be16(header.data()) != 0) out.ether_type = load_be16(header.data());
}

void strip_link(Parsed& out, Link link) {
  if (link == Link::kEthernet) [[likely]] {
    strip_typed_header(out, kEthernetSize, 12, 6);
  } else if (link == Link::kSll) {
    strip_typed_header(out, 16, 14, 6);
  } else if (link == Link::kSll2) {
    strip_typed_header(out, 20, 0, 12);
  } else if (link == Link::kShortDsa || link == Link::kLongDsa) {
    const size_t tag = link == Link::kShortDsa ? 4 : 8;
    strip_typed_header(out, kEthernetSize + tag, 12 + tag, 6);
  } else if (link == Link::kNflog) {
    strip_nflog(out);
  } else if (link != Link::kUnknown) {
    strip_untyped_header(out, link == Link::kLoopback ? 4 : 0);
  }
}

// A tag of VLAN 0 gives only a priority.
void strip_vlans(Parsed& out) {
  Vlans& vlans = out.connection.vlans;
  while (is_vlan(out.ether_type) && out.body.size() >= 4) {
    const uint16_t id = load_be16(out.body.data()) & 0xfff;
    if (id != 0) vlans[vlans[0] == 0 ? 0 : 1] = id;
    strip_typed_header(out, 4, 2);
  }
}

// For a body that is not IP. Where it states no length, padding can only be told by its zeros.
void strip_padding(Parsed& out, Link link) {
  if (link == Link::kEthernet && out.ether_type != 0 && out.ether_type <= kMaxEtherLength) {
    if (out.ether_type > out.body.size())
      return;  // No receiver takes it, so it must not pass for one that fits.
    limit_body(out, out.ether_type);
    out.ether_type = kEtherLlc;
  } else if (out.ether_type == kEtherArp && out.body.size() >= 8) {
    limit_body(out, 8 + 2 * (out.body[4] + out.body[5]));
  } else if (out.body.size() <= kMinEthernetBody) {
    for (; !out.body.empty() && out.body.back() == 0; ++out.zeros) limit_body(out, out.body.size() - 1);
  }
}

void apply_stated_length(Parsed& out, size_t stated) {
  out.cut = stated > out.body.size();
  limit_body(out, stated);
}

bool parse_ipv4(Parsed& out) {
  const Bytes ip = out.body;
  if (ip.size() < kIpv4Size || ip[0] >> 4 != 4) return false;
  const size_t header = (ip[0] & 0xf) * 4;
  size_t stated = load_be16(&ip[2]);
  if (stated == 0) stated = ip.size();  // Segmentation offload leaves the length for the card to fill in.
  if (header < kIpv4Size || header > std::min(stated, ip.size())) return false;

  apply_stated_length(out, stated);
  out.connection.family = 4;
  out.connection.proto = ip[9];
  // Stored whole, since the CPU stalls when it copies what was just written in pieces.
  store(out.connection.src.data(), _mm_cvtsi32_si128(load<int32_t>(&ip[12])));
  store(out.connection.dest.data(), _mm_cvtsi32_si128(load<int32_t>(&ip[16])));
  out.ttl = ip[8];
  out.fragment = (load_be16(&ip[6]) & 0x3fff) != 0;
  out.transport = header;
  out.final_dest = 16;
  return true;
}

// A routing header with hops left names the real destination: first in a segment list, else last.
void find_final_dest(Parsed& out, size_t size) {
  constexpr uint8_t kSegmentRouting = 4;
  const uint8_t* header = &out.body[out.transport];
  if (header[3] == 0 || size < 24) return;
  out.final_dest = out.transport + (header[2] == kSegmentRouting ? 8 : size - 16);
}

bool is_extension(uint8_t type) {
  return type == kHopByHop || type == kRouting || type == kFragment || type == kDestinationOptions;
}

void skip_extensions(Parsed& out) {
  uint8_t& next = out.connection.proto;
  while (!out.fragment && is_extension(next)) {
    const Bytes rest = out.body.subspan(out.transport);
    if (rest.size() < 8) return;
    const size_t size = next == kFragment ? 8 : 8 + 8 * rest[1];
    if (size > rest.size()) return;
    if (next == kRouting) find_final_dest(out, size);
    if (next == kFragment) out.fragment = (load_be16(&rest[2]) & 0xfff9) != 0;
    next = rest[0];
    out.transport += size;
  }
}

bool parse_ipv6(Parsed& out) {
  const Bytes ip = out.body;
  if (ip.size() < kIpv6Size || ip[0] >> 4 != 6) return false;
  const size_t length = load_be16(&ip[4]);
  const bool jumbo = length == 0 && ip.size() > kMinEthernetBody;

  apply_stated_length(out, jumbo ? ip.size() : kIpv6Size + length);
  out.connection.family = 6;
  out.connection.proto = ip[6];
  std::memcpy(out.connection.src.data(), &ip[8], 16);
  std::memcpy(out.connection.dest.data(), &ip[24], 16);
  out.ttl = ip[7];
  out.transport = kIpv6Size;
  out.final_dest = 24;
  skip_extensions(out);
  return true;
}

void parse_transport(Parsed& out) {
  out.payload = out.transport;
  const Bytes segment = out.body.subspan(out.transport);
  if (out.fragment || segment.size() < 4) return;

  const uint8_t proto = out.connection.proto;
  if (proto == kUdp || proto == kTcp || proto == kSctp) {
    out.connection.src_port = load_be16(&segment[0]);
    out.connection.dest_port = load_be16(&segment[2]);
  }
  if (proto == kUdp && segment.size() >= 8) {
    out.payload += 8;
    if (out.cut || load_be16(&segment[4]) == segment.size()) out.checksum = out.transport + 6;
  } else if (proto == kTcp && segment.size() >= 18) {
    out.payload += std::min<size_t>(std::max(20, (segment[12] >> 4) * 4), segment.size());
    out.checksum = out.transport + 16;
  } else if (proto == (out.connection.family == 4 ? kIcmp : kIcmp6)) {
    out.checksum = out.transport + 2;
  }
}

void parse_after_link(Parsed& out, Link link) {
  strip_vlans(out);
  if ((out.ether_type == kEtherIpv4 && parse_ipv4(out)) ||
      (out.ether_type == kEtherIpv6 && parse_ipv6(out))) {
    parse_transport(out);
  } else {
    strip_padding(out, link);
  }
}

}  // namespace

[[gnu::flatten]] Parsed parse(Bytes frame, Link link) {
  Parsed out;
  out.body = frame;
  strip_link(out, link);
  parse_after_link(out, link);
  return out;
}

Fragment fragment_of(const Parsed& packet) {
  if (packet.connection.family == 4) {
    const uint16_t field = load_be16(&packet.body[6]);
    return {load_be16(&packet.body[4]), 8U * (field & 0x1fff), (field & 0x2000) != 0, (field & 0x4000) != 0,
            (field & 0x8000) != 0};
  }
  if (!packet.fragment) return {};
  const uint8_t* header = &packet.body[packet.transport - 8];
  const uint16_t field = load_be16(header + 2);
  return {load_be32(header + 4), field & 0xfff8U, (field & 1) != 0, false,
          (field & 6) != 0 || header[1] != 0};
}

bool ends_in_extensions(const Parsed& packet) {
  if (packet.connection.family != 6 || !packet.cut || packet.body.size() == kIpv6Size) return false;
  return (!packet.fragment && is_extension(packet.connection.proto)) ||
         (packet.transport > kIpv6Size && packet.body.size() < packet.transport + kUdpSize);
}

// Lengths and types are in the byte order of the machine that logged. The first type is under 256.
Bytes nflog_attribute(Bytes frame, uint16_t type) {
  const bool big_endian = frame.size() >= 8 && frame[6] == 0;
  const auto field = [&](size_t at) {
    return big_endian ? load_be16(&frame[at]) : load<uint16_t>(&frame[at]);
  };
  for (size_t at = 4; at + 4 <= frame.size();) {
    const size_t size = field(at);
    if (size < 4) break;
    if (field(at + 2) == type) return frame.subspan(at + 4, std::min(size, frame.size() - at) - 4);
    at += (size + 3) / 4 * 4;
  }
  return {};
}

Parsed parse_body(Bytes body, uint16_t ether_type) {
  Parsed out{.body = body, .ether_type = ether_type};
  parse_after_link(out, Link::kEthernet);
  return out;
}

}  // namespace cw::packet

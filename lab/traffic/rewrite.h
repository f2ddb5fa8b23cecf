#pragma once

#include "lab/traffic/packet_builder.h"
#include "packet/bytes.h"
#include "permit/change.h"

// What real functions do to untagged Ethernet frames.
namespace cw::lab {

inline constexpr size_t kIpAt = packet::kEthernetSize;

inline void set_ends(uint8_t* ip, const Connection& ends) {
  const size_t size = ends.address_size();
  uint8_t* addresses = ip + (ends.family == 4 ? 12 : 8);
  std::memcpy(addresses, ends.src.data(), size);
  std::memcpy(addresses + size, ends.dest.data(), size);
  if (ends.proto != packet::kTcp && ends.proto != packet::kUdp) return;
  packet::store_be16(addresses + 2 * size, ends.src_port);
  packet::store_be16(addresses + 2 * size + 2, ends.dest_port);
}

inline Frame rewritten(Frame frame, const auto& edit) {
  edit(frame);
  fix_checksums(frame);
  return frame;
}

inline Frame with_ends(const Frame& frame, const Connection& ends) {
  return rewritten(frame, [&](Frame& bytes) { set_ends(&bytes[kIpAt], ends); });
}

inline Frame with_ip_id(const Frame& frame, uint16_t id) {
  return rewritten(frame, [&](Frame& bytes) { packet::store_be16(&bytes[kIpAt + 4], id); });
}

inline Frame with_last_byte_flipped(const Frame& frame) {
  return rewritten(frame, [](Frame& bytes) { bytes.back() ^= 1; });
}

// It comes from one public address, and from a port that the old one decides.
inline Frame masqueraded(const Frame& frame) {
  Connection ends = packet::parse(frame).connection;
  ends.src_port ^= 0x1234 + ends.src[3];
  ends.src = {203, 0, 113, 77};
  return with_ends(frame, ends);
}

// "Port unreachable" from `router`, quoting so much of an IPv4 packet.
inline Frame icmp_error(const Frame& about, std::string_view router, size_t quoted = SIZE_MAX) {
  const packet::Parsed packet = packet::parse(about);
  Connection ends = make_connection(packet::kIcmp, router, 0, router, 0);
  ends.dest = packet.connection.src;
  const Bytes quote = packet.body.first(std::min(quoted, packet.body.size()));
  return rewritten(build_frame({.connection = ends, .payload = quote}), [](Frame& bytes) {
    packet::store_be32(&bytes[kIpAt + packet::kIpv4Size], 0x03030000);
    packet::store_be32(&bytes[kIpAt + packet::kIpv4Size + 4], 0);
  });
}

}  // namespace cw::lab

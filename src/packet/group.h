#pragma once

#include <bit>

#include "packet/bytes.h"
#include "packet/parser.h"

namespace cw::packet {

inline bool is_group(uint8_t first_of_ethernet_address) { return (first_of_ethernet_address & 1) != 0; }

// Whether it is IP to a multicast address, or to IPv4's broadcast address.
inline bool is_for_group(const Connection& connection) {
  return connection.family == 4 ? connection.dest[0] >= 224
                                : connection.family == 6 && connection.dest[0] == 0xff;
}
inline bool is_for_group(const Parsed& packet) { return is_for_group(packet.connection); }

// The same, or to the broadcast address of some subnet of the sender's. Nothing says which it is in.
inline bool may_be_for_group(const Connection& connection) {
  if (is_for_group(connection)) return true;
  if (connection.family != 4 || connection.proto == kTcp) return false;
  const uint32_t to = load_be32(connection.dest.data());
  const int host_bits = std::countr_one(to);
  return host_bits >= 2 && (load_be32(connection.src.data()) ^ to) >> host_bits == 0;
}

}  // namespace cw::packet

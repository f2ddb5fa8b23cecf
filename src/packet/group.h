#pragma once

#include "packet/parser.h"

namespace cw::packet {

// Whether it is an IP packet to a multicast address, or to IPv4's broadcast address.
inline bool is_for_group(const Parsed& packet) {
  const Connection& connection = packet.connection;
  return connection.family == 4 ? connection.dest[0] >= 224
                                : connection.family == 6 && connection.dest[0] == 0xff;
}

}  // namespace cw::packet

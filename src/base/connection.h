#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "base/wire.h"

namespace cw {

// The ids of the outermost and innermost VLAN tags. The second is 0 with one tag, and both with none.
using Vlans = std::array<uint16_t, 2>;

// One direction of a connection. Fragments and protocols without ports have ports of 0.
struct Connection {
  std::array<uint8_t, 16> src{};  // IPv4 uses the first four bytes.
  std::array<uint8_t, 16> dest{};
  uint16_t src_port = 0;
  uint16_t dest_port = 0;
  uint8_t proto = 0;
  uint8_t family = 0;  // 4, 6, or 0 for a frame that is not IP.
  Vlans vlans{};

  auto operator<=>(const Connection&) const = default;

  size_t address_size() const { return family == 4 ? 4 : family == 6 ? 16 : 0; }
};

// Set in the written family if VLAN ids follow it.
inline constexpr uint8_t kHasVlans = 0x80;

inline void write(Writer& out, const Connection& connection) {
  const bool has_vlans = connection.vlans != Vlans{};
  out.fixed(connection.family | (has_vlans ? kHasVlans : 0), 1);
  if (has_vlans) out.raw(connection.vlans.data(), sizeof connection.vlans);
  out.fixed(connection.proto, 1);
  out.raw(connection.src.data(), connection.address_size());
  out.raw(connection.dest.data(), connection.address_size());
  out.fixed(connection.src_port, 2);
  out.fixed(connection.dest_port, 2);
}

inline Connection read_connection(Reader& in) {
  Connection connection;
  const uint8_t family = in.fixed(1);
  connection.family = family & ~kHasVlans;
  if ((family & kHasVlans) != 0) in.raw(connection.vlans.data(), sizeof connection.vlans);
  connection.proto = in.fixed(1);
  in.raw(connection.src.data(), connection.address_size());
  in.raw(connection.dest.data(), connection.address_size());
  connection.src_port = in.fixed(2);
  connection.dest_port = in.fixed(2);
  return connection;
}

}  // namespace cw

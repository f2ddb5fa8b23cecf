#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "base/wire.h"

namespace cw {

// One direction of a connection. Fragments and protocols without ports have ports of 0.
struct Connection {
  std::array<uint8_t, 16> src{};  // IPv4 uses the first four bytes.
  std::array<uint8_t, 16> dest{};
  uint16_t src_port = 0;
  uint16_t dest_port = 0;
  uint8_t proto = 0;
  uint8_t family = 0;  // 4, 6, or 0 for a frame that is not IP.

  auto operator<=>(const Connection&) const = default;

  size_t address_size() const { return family == 4 ? 4 : family == 6 ? 16 : 0; }
};

inline void write(Writer& out, const Connection& connection) {
  out.fixed(connection.family, 1);
  out.fixed(connection.proto, 1);
  out.raw(connection.src.data(), connection.address_size());
  out.raw(connection.dest.data(), connection.address_size());
  out.fixed(connection.src_port, 2);
  out.fixed(connection.dest_port, 2);
}

inline Connection read_connection(Reader& in) {
  Connection connection;
  connection.family = in.fixed(1);
  connection.proto = in.fixed(1);
  in.raw(connection.src.data(), connection.address_size());
  in.raw(connection.dest.data(), connection.address_size());
  connection.src_port = in.fixed(2);
  connection.dest_port = in.fixed(2);
  return connection;
}

}  // namespace cw

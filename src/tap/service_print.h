#pragma once

#include <algorithm>

#include "base/connection.h"

namespace cw::tap {

// A short hash, never 0, of what a firewall's rule would name: the protocol, and the address and port of the
// end with the lower port. If both ports are high ones, as a call's are, it is of the two addresses.
// The ledger stores these, so the hash must not change.
inline uint16_t service_print(const Connection& connection) {
  constexpr uint16_t kLeastHighPort = 10'000;
  uint32_t hash = 2166136261;  // FNV-1a
  const auto add = [&](uint32_t value) { hash = (hash ^ value) * 16777619; };
  const uint16_t port = std::min({connection.src_port, connection.dest_port, kLeastHighPort});
  add(connection.proto);
  add(port);
  if (port == kLeastHighPort || port == connection.src_port) std::ranges::for_each(connection.src, add);
  if (port == kLeastHighPort || port == connection.dest_port) std::ranges::for_each(connection.dest, add);
  return static_cast<uint16_t>(hash % UINT16_MAX + 1);
}

}  // namespace cw::tap

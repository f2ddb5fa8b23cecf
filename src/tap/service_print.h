#pragma once

#include <array>

#include "base/connection.h"

namespace cw::tap {

// A short hash, never 0, of what a firewall's rule would name: the protocol, and the address and port of the
// end with the lower port. If both ports are high ones, as a call's are, it is of the two addresses.
// The ledger stores these, so the hash must not change.
uint16_t service_print(const Connection& connection);

// Names the service of a pool's block. A port that keeps going to new servers, as a browser's does, is one
// service whatever the address.
class PoolServices {
 public:
  static constexpr size_t kSampled = 16;  // Only so many of a block's first packets need be shown.

  uint16_t print(Connection connection);

 private:
  std::array<uint16_t, 2 * kSampled> services_{};  // The latest different ones,
  std::array<uint16_t, 2 * kSampled> ports_{};     // and their prints without the addresses.
  size_t next_ = 0;
};

}  // namespace cw::tap

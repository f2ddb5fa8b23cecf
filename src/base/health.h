#pragma once

#include <cstdint>

namespace cw {

// The state of the fields that a packet's digest leaves out, from best to worst.
enum class Health : uint8_t {
  kHealthy,
  kWeak,    // A TTL of 2 to 8, or a checksum that a cut-off capture does not let us check.
  kDead,    // A TTL of 0 or 1.
  kSpoilt,  // A wrong checksum, whatever the TTL.
};

// Whether one hop that does this has modified the packet. Honest routers can take a weak packet to dead.
constexpr bool is_harm(Health before, Health after) {
  return after == Health::kSpoilt ? before != after : after == Health::kDead && before == Health::kHealthy;
}

constexpr bool is_mending(Health before, Health after) { return before >= Health::kDead && after < before; }

}  // namespace cw

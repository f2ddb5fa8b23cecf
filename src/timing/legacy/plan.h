#pragma once

#include <cstdint>

// The timing code of manifests 1 to 3, as src/timing/legacy/README.md gives it. Only `verify` meets it.
namespace cw::timing::legacy {

// How one MAC is carried. The tagger chooses it and the manifest records it.
struct Plan {
  uint32_t period_us = 0;  // 0 if the MAC is not carried at all.
  uint32_t noise_us = 0;   // The jitter planned for.
  uint32_t carriers = 0;   // How many the tagger means to send.
  uint8_t thinning = 0;    // One packet in 2^thinning, picked by digest, is a candidate carrier.

  // If not 0, the carriers are marks (marks.h) until the fallback, and `period_us` is how long each is held.
  uint8_t mark_bits = 0;

  // Only in a manifest file before version 3, whose tagger let other connections pass a carrier.
  bool overtaken = false;

  // Only in a manifest file of version 1, whose tagger moved each carrier a fixed share of the way to its
  // phase.
  bool pulled = false;

  // The fallback for a lane that turns out slower than planned. From `patience_ms` after the lane's first
  // packet, every packet is a candidate and the period is `slow_period_us`. Both are 0 if there is none.
  uint32_t patience_ms = 0;
  uint32_t slow_period_us = 0;

  bool operator==(const Plan&) const = default;
};

// The evidence that confirms a MAC on an own lane, which has 1/16 of a block's odds of a false match.
constexpr double own_lane_bits(uint32_t mac_bits) { return mac_bits + 4.0; }

}  // namespace cw::timing::legacy

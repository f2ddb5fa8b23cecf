#pragma once

#include <cstdint>

#include "base/time.h"

namespace cw::timing {

// The default and the least for a chain. An altered block is clean with odds of at most 2^-bits.
inline constexpr uint32_t kLeastMacBits = 32;

// Those odds are shared out: 7/8 to the round's MAC, 1/16 to an own lane's, and 1/16 to digests or sums that
// agree by chance. These give the evidence that confirms each MAC.
constexpr double round_bits(uint32_t mac_bits) { return mac_bits + 0.1927; }  // Over log2(8/7).
constexpr double own_lane_bits(uint32_t mac_bits) { return mac_bits + 4.0; }

// Carriers count only if they leave the tagger this soon after the last packet that their MAC covers. It is
// a little longer than a block, so that a slow chain's next round does not outlast it.
inline constexpr Nanos kCarryLimit = 1650 * kMillisecond;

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

}  // namespace cw::timing

#pragma once

#include <vector>

#include "lab/traffic/mix.h"

namespace cw::lab {

// Chooses packets that their senders repeat byte for byte, as real ones do: DNS retries, bursts of duplicate
// ACKs, keepalives, and now and then a fast identical stream.
class Repeater {
 public:
  // `share` of the packets are repeated, on average about eight times.
  Repeater(double share, uint64_t seed) : share_(share), random_(seed) {}

  // Call it once for each new packet. Returns how long after it each copy follows, in rising order.
  std::vector<Nanos> copies_of(const Offer& offer);

 private:
  double share_;
  Random random_;
};

}  // namespace cw::lab

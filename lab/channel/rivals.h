#pragma once

#include "lab/channel/simulation.h"

// Other ways to carry a 32-bit MAC in the timing of one steady flow, kept for comparison.
namespace cw::lab::channel {

enum class Rival : uint8_t {
  kNaive,  // One hard bit in each of 32 gaps. Any wrong bit flags the block.
  kBch,    // 59 gaps of a shortened BCH(63,36) code, which corrects any 5 wrong bits.
};

// Sends `macs` MACs, one after another, on a flow of `rate` packets a second. Returns the share that were not
// confirmed in time. The path loses nothing, since a loss would break the hard codes' count of the gaps.
double failure_share(Rival rival, const Scenario& scenario, double rate, uint64_t macs, uint64_t seed);

// The 59 bits that kBch sends for a MAC.
uint64_t bch_encode(uint32_t mac);

}  // namespace cw::lab::channel

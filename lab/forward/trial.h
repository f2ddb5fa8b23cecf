#pragma once

#include "lab/forward/forward_chain.h"

namespace cw::lab {

struct TrialSettings {
  std::function<MadeChain(const ForwardWiring&)> make_chain;
  uint64_t seed = 1;
  Nanos duration = kSecond;
  size_t batch = 256;               // Packets offered in each turn of the chain.
  double link_bits_per_second = 0;  // 0 makes the trial CPU-bound.
  bool veths = false;               // Or loopback.
};

struct TrialResult {
  // CPU-bound: for each second of the CPU that the chain used, in the kernel too. Link-bound: for each
  // second that passed.
  double packets_per_second = 0;
  uint64_t packets = 0;
  uint64_t vouched = 0;  // With a good trailer, or in a clean block.
  uint64_t side_bytes = 0;
};

// Drives a new chain as fast as it will go. Fails if a packet is lost, altered, repeated or out of order.
Result<TrialResult> run_trial(const TrialSettings& settings);

}  // namespace cw::lab

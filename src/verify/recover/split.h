#pragma once

#include <optional>
#include <span>
#include <vector>

#include "decide/input.h"
#include "verify/recover/trace.h"

namespace cw::recover {

// Where packets go two ways, each way keeps its order and one overtakes the other. So a run at or above the
// fork is the next few packets of each, and its sum says how many.
struct SplitRun {
  const decide::Routes& fork;
  size_t count = 0;
  tap::Sum sum = 0;
  bool at_tagger = false;  // The sum is of tap::mac_term(), and otherwise of the digests.
  bool interleaves =
      false;  // The two ways' traces are in no common order, so their exit times must give one.
};

// The indices in `below` of the run's packets, in their likeliest order. None are Trace::kTaken.
std::optional<std::vector<uint32_t>> find_split(const SplitRun& run, std::span<const Trace> below);

}  // namespace cw::recover

#pragma once

#include <algorithm>
#include <cassert>
#include <vector>

#include "base/time.h"

// Each tagger dates its blocks by its own wall clock, but the ledger makes a chain's incidents and coverage
// by one. That is the chain's clock. Clocks are given as offsets from the timeline.
namespace cw::verify {

// The tagger's that is nearest to the median of all, with the verifier's own. So one wrong clock among
// several dates nothing, and a lone tagger's is its chain's.
inline Nanos chains_clock(const std::vector<Nanos>& taggers, Nanos verifiers) {
  assert(!taggers.empty());
  std::vector<Nanos> all = taggers;
  all.push_back(verifiers);
  std::ranges::sort(all);
  const Nanos median = all[(all.size() - 1) / 2] / 2 + all[all.size() / 2] / 2;
  return std::ranges::min(taggers, {}, [&](Nanos each) { return std::abs(each / 2 - median / 2); });
}

// As in Verdict. Clocks that agree have none, and the noise of their placing seldom changes it.
inline int64_t skew_ms(Nanos clock, Nanos chains) {
  constexpr int64_t kLeastMs = 100;
  constexpr int64_t kGrainMs = 10;
  const int64_t ms = clock / kMillisecond - chains / kMillisecond;
  return std::abs(ms) < kLeastMs ? 0 : ms / kGrainMs * kGrainMs;
}

}  // namespace cw::verify

#pragma once

#include "ledger/protocol.h"

namespace cw::ledger {

// Counts a verdict's packets in the head's totals.
void count_coverage(const Verdict& verdict, pb::ChainHead& head);
void count_coverage(const Verdict& verdict, pb::Coverage& coverage);
void add_coverage(const pb::Coverage& part, pb::Coverage& sum);

// The chain's traffic of the one to two minutes before `time`, by the tagger's clock.
pb::Coverage recent_coverage(const pb::ChainHead& head, Nanos time);

inline uint64_t packets_of(const pb::Coverage& coverage) {
  return coverage.clean() + coverage.tampered() + coverage.unverifiable();
}

// From 0 to 1.
inline double share(uint64_t part, uint64_t whole) {
  return part == 0 ? 0 : static_cast<double>(part) / static_cast<double>(std::max(part, whole));
}

inline double drop_rate(const pb::Coverage& coverage) {
  return share(coverage.dropped(), packets_of(coverage));
}

}  // namespace cw::ledger

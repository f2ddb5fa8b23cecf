#pragma once

#include "ledger/protocol.h"

namespace cw::ledger {

// Counts a verdict's packets in the head's totals.
void count_coverage(const Verdict& verdict, pb::ChainHead& head);

// The chain's last one to two minutes of traffic, by the tagger's clock.
pb::Coverage recent_coverage(const pb::ChainHead& head);

inline uint64_t packets_of(const pb::Coverage& coverage) {
  return coverage.clean() + coverage.tampered() + coverage.unverifiable();
}

}  // namespace cw::ledger

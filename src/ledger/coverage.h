#pragma once

#include "ledger/protocol.h"

namespace cw::ledger {

// Counts a verdict's packets in the head's totals.
void count_coverage(const Verdict& verdict, pb::ChainHead& head);
void count_coverage(const Verdict& verdict, pb::Coverage& coverage);

// Nobody counted the packets of its time. While only another tap is blind, the tagger's blocks do.
bool tells_of_blind_tagger(const Verdict& verdict);

// An open-ended record's dates span any step of its tagger's clock, so the ledger's clock bounds its length.
// Its chain has been behind for `behind_for`, and was both complete and growing `at_most` ago.
void redate_outage(Verdict& record, Nanos behind_for, Nanos at_most);

// Counts a verdict's time in the head's totals and its open hour, and returns how much it adds to the
// unwatched time. Time is unwatched where a record says that any tagger may have missed packets, and
// otherwise watched while blocks have some. Idle time is neither, so it cannot dilute an outage.
Nanos count_time(const Verdict& verdict, pb::ChainHead& head);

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

// Of the packets that were counted, those that are clean or tampered.
inline double covered_share(const pb::Coverage& coverage) {
  return share(coverage.clean() + coverage.tampered(), packets_of(coverage));
}

inline double watched_share(const pb::Coverage& coverage) {
  return 1 - share(coverage.unwatched_ms(), coverage.unwatched_ms() + coverage.watched_ms());
}

// The covered share of all packets, taking unwatched time to be as busy as watched time. It is the product of
// the two shares, but that a packet which was counted in unwatched time is not also taken as missed.
double overall_share(const pb::Coverage& coverage);

inline double drop_rate(const pb::Coverage& coverage) {
  return share(coverage.dropped(), packets_of(coverage));
}

}  // namespace cw::ledger

#pragma once

#include "ledger/protocol.h"

namespace cw::ledger {

inline constexpr Nanos kMinute = 60 * kSecond;

// Counts a verdict's packets in the head's totals. With `sets_time` the chain has got to its date.
void count_coverage(const Verdict& verdict, bool sets_time, pb::ChainHead& head);
void count_coverage(const Verdict& verdict, pb::Coverage& coverage);

void turn_minute(Nanos time, pb::ChainHead& head);

bool is_stray_of_tagger(const Verdict& verdict);

// Nobody counted the packets of its time. While only another tap is blind, the tagger's blocks do.
bool tells_of_blind_tagger(const Verdict& verdict);

// An open-ended record's dates span any step of its tagger's clock, so the ledger's clock bounds its length.
// Its chain has been behind for `behind_for`, and was both complete and growing `at_most` ago.
void redate_outage(Verdict& record, Nanos behind_for, Nanos at_most);

void add_coverage(const pb::Coverage& part, pb::Coverage& sum);

// The few figures that each verdict may add to under rules 3. They are named as in a Coverage.
struct TimedCoverage {
  int64_t only_counted = 0;
  int64_t missed = 0;
  uint64_t timed_packets = 0;
  uint64_t outage_ms = 0;
  uint64_t spanned_ms = 0;
};

// A server's verdicts may hold any numbers at all.
inline int64_t wrapping_sum(int64_t one, int64_t other) {
  return static_cast<int64_t>(static_cast<uint64_t>(one) + static_cast<uint64_t>(other));
}

inline void add_coverage(const TimedCoverage& part, pb::Coverage& sum) {
  sum.set_only_counted(wrapping_sum(sum.only_counted(), part.only_counted));
  sum.set_missed(wrapping_sum(sum.missed(), part.missed));
  sum.set_timed_packets(sum.timed_packets() + part.timed_packets);
  sum.set_outage_ms(sum.outage_ms() + part.outage_ms);
  sum.set_spanned_ms(sum.spanned_ms() + part.spanned_ms);
}

// `rest` is what an outage of length `whole` adds. Takes the time and the estimate of a part of it off that.
pb::Coverage take_portion(Nanos part, Nanos whole, pb::Coverage& rest);

// The head's two minutes take what lies in them of an outage between those dates.
void add_to_minutes(pb::Coverage outage, Nanos first, Nanos last, pb::ChainHead& head);

// The chain's traffic of the one to two minutes before `time`, by the chain's clock.
pb::Coverage recent_coverage(const pb::ChainHead& head, Nanos time);

// Those that verdicts have.
inline uint64_t packets_of(const pb::Coverage& coverage) {
  return coverage.clean() + coverage.tampered() + coverage.unverifiable();
}

inline uint64_t only_counted(const pb::Coverage& coverage) {
  return std::max<int64_t>(coverage.only_counted(), 0);
}
inline uint64_t counted_packets(const pb::Coverage& coverage) {
  return packets_of(coverage) + only_counted(coverage);
}

// In whole numbers, so that replicas agree. `part` is at most `whole`, which is not 0.
template <typename Number>
Number portion(Number amount, __int128_t part, __int128_t whole) {
  return static_cast<Number>(amount * part / whole);
}

// From 0 to 1.
inline double share(uint64_t part, uint64_t whole) {
  return part == 0 ? 0 : static_cast<double>(part) / static_cast<double>(std::max(part, whole));
}

// Every figure of coverage that a reader gets. One that is unknown is absent, as are all but the first for
// packets that a release before 0.7.0 saved.
struct Shares {
  std::optional<double> of_counted;  // The counted packets that are clean or tampered.
  std::optional<double> overall;  // The same share of all packets, with an estimate of those never counted.
  std::optional<double> watched;  // The time in which all taggers are known to have watched.
  double not_yet_known = 0;       // The time for which the chain is behind.
};

// For coverage that a read has completed: read_coverage.h.
Shares shares_of(const pb::Coverage& coverage);

inline double drop_rate(const pb::Coverage& coverage) {
  return share(coverage.dropped(), counted_packets(coverage));
}

}  // namespace cw::ledger

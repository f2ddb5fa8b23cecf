#pragma once

#include "ledger/protocol.h"

// What the period of a VerdictFilter or an IncidentFilter means for one chain. Its verdicts are dated by its
// tagger's clock, which may be wrong.
namespace cw::ledger {

// A smaller difference may be no more than the time that a query took to arrive.
inline constexpr Nanos kLeastSkew = kSecond;

// How far a tagger's clock is ahead of an asker's. Either is 0 if it is unknown.
inline Nanos skew_of(Nanos clock, Nanos wall) {
  return clock <= 0 || wall <= 0 || std::abs(clock - wall) < kLeastSkew ? 0 : clock - wall;
}

// The same filter, with its durations counted back on the tagger's clock.
template <typename Filter>
Filter on_taggers_clock(Filter filter, Nanos skew) {
  if (filter.durations().since()) filter.set_since(filter.since() + skew);
  if (filter.durations().until()) filter.set_until(filter.until() + skew);
  filter.clear_durations();
  return filter;
}

// Whether retention may have erased verdicts of the period.
template <typename Filter>
bool has_expired(const pb::ChainHead& head, const Filter& filter) {
  return head.oldest_sequence() > 0 && (!head.has_expired_until() || filter.since() <= head.expired_until());
}

// Whether a restore may have lost some.
template <typename Filter>
bool has_lost(const pb::ChainHead& head, const Filter& filter) {
  return head.has_lost_until() && filter.since() <= head.lost_until();
}

}  // namespace cw::ledger

#pragma once

#include <set>

#include "base/restore_stamp.h"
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

// What moves each end of a period from the asker's clock to the tagger's. They differ if that has stepped, or
// is not known for certain. Then the period is the widest that may have been meant.
struct Skew {
  Nanos since = 0;
  Nanos until = 0;
  pb::Exempt exempt;

  bool exempts() const { return exempt.has_from_sequence() || exempt.before_sequence() != 0; }
  bool is_none() const { return since == 0 && until == 0 && !exempts(); }
};

inline Skew skew_of(const pb::VerdictSlice& slice) {
  return {slice.skew(), slice.skew() + slice.widening(), slice.exempt()};
}

inline Skew skew_of(const pb::IncidentList& list, ChainId chain) {
  const auto in = [&](const auto& map) { return map.contains(chain) ? map.at(chain) : 0; };
  return {in(list.skews()), in(list.skews()) + in(list.widenings()),
          list.exempt().contains(chain) ? list.exempt().at(chain) : pb::Exempt()};
}

// What is saved once a stream has read to the end is news, whatever date a stepping clock gave it.
template <typename Filter>
Filter for_news(Filter filter) {
  if (!filter.durations().since()) return filter;
  filter.clear_since();
  filter.mutable_durations()->set_since(false);
  if (!filter.durations().until()) filter.clear_durations();
  return filter;
}

template <typename Filter>
void name_retired(const std::set<ChainId>& chains, Filter& filter) {
  if (filter.has_durations())
    filter.mutable_durations()->mutable_retired()->Assign(chains.begin(), chains.end());
}

// The same filter, with its durations counted back on the tagger's clock.
template <typename Filter>
Filter on_taggers_clock(Filter filter, const Skew& skew) {
  if (filter.durations().since()) filter.set_since(filter.since() + skew.since);
  if (filter.durations().until()) filter.set_until(filter.until() + skew.until);
  if (skew.exempts()) *filter.mutable_exempt() = skew.exempt;
  filter.clear_durations();
  return filter;
}

// Whether any verdict before that one is exempt from the period's start.
inline bool exempts_any_before(const pb::Exempt& exempt, uint64_t end) {
  return exempt.has_from_sequence() && exempt.from_sequence() < end;
}

// Whether retention may have erased verdicts of the period.
template <typename Filter>
bool has_expired(const pb::ChainHead& head, const Filter& filter) {
  return head.oldest_sequence() > 0 && (!head.has_expired_until() || filter.since() <= head.expired_until() ||
                                        exempts_any_before(filter.exempt(), head.oldest_sequence()));
}

// Release 0.3.0 noted a restore only by the numbers that it skipped. The chain's assignment then became the
// restore's stamp, as did its sequence number and incident position, and has since risen by one with each
// move.
inline bool has_unnoted_loss(const pb::ChainHead& head) {
  return head.skipped() != 0 && head.loss_end() == 0;
}

// No verdict that a restore has lost had this number or a later one. The list ends at `end`.
inline uint64_t loss_end_of(const pb::ChainHead& head, uint64_t end) {
  return has_unnoted_loss(head) ? std::min(head.assignment() + 1, end) : head.loss_end();
}

// The same for incidents' positions.
inline uint64_t lost_incident_of(const pb::ChainHead& head) {
  return has_unnoted_loss(head) ? std::min(head.assignment() + 1, head.last_incident())
                                : head.lost_incident();
}

// Whether a restore may have lost some. Until the tagger is heard from, nothing says when the loss ended.
template <typename Filter>
bool has_lost(const pb::ChainHead& head, const Filter& filter, Age age) {
  if (head.loss_open() && is_behind(moment_of(age, 0), 0)) return true;
  if (exempts_any_before(filter.exempt(), loss_end_of(head, UINT64_MAX))) return true;
  if (has_unnoted_loss(head))
    return filter.since() <= time_of_stamp(head.assignment()) + std::max<Nanos>(head.clock().skew(), 0);
  return std::ranges::any_of(head.lost(), [&](const auto& span) { return filter.since() <= span.last(); });
}

inline bool overlaps_loss(const pb::ChainHead& head, const pb::VerdictFilter& filter) {
  return std::ranges::any_of(head.lost(), [&](const auto& span) {
    return filter.since() <= span.last() && (!filter.has_until() || span.first() <= filter.until());
  });
}

}  // namespace cw::ledger

#pragma once

#include "ledger/machine.h"

// What the `since` and `until` of a read stand for.
//
// A block happened after its chain was last complete without it, and before its verdict arrived. Both are
// times on the ledger's own clock. So a period is a range of each list: from the first verdict that arrived
// in it, to where the list was first complete past its end. No wall clock bears on that.
//
// An end that is given as a date is placed by the calendar. Such a period also holds whatever its tagger
// dated within it, and what the asker's clock would have, so one right clock of the three is enough. Verdicts
// of earlier releases have only those dates.
namespace cw::ledger {

class Period {
 public:
  Period() = default;  // All time.

  // `query` is of verdicts or incidents. `now` is on the leader's steady clock.
  template <typename Query>
  Period(const Machine& machine, const Query& query, Nanos now) {
    const auto& filter = query.filter();
    const pb::Durations& steady = filter.durations();
    if (filter.has_since()) since_.date = filter.since();
    if (filter.has_until()) until_.date = filter.until();
    if (steady.has_since()) since_.ago = bounded(query.now()) - bounded(steady.since());
    if (steady.has_until()) until_.ago = bounded(query.now()) - bounded(steady.until());
    if (filter.has_since() || filter.has_until())
      place(machine, now, query.has_wall() ? std::optional(bounded(query.wall())) : std::nullopt);
  }

  // Its ends as dates. A duration spans every date that the leaders' wall clocks showed in it.
  Calendar::Span dates(const Machine& machine, Nanos now) const;

  // Where the chain's list was first complete past its end, or UINT64_MAX.
  uint64_t end_in(const ChainList& chain, Rows& rows) const;

  // `list_end` gives end_in() of the incident's chain. It is needed only for one that began at an unknown
  // age.
  bool holds(const pb::Incident& incident, const pb::ChainHead& head,
             const std::function<uint64_t()>& list_end) const;

  // Whether it may hold that incident, or one of its chain with an earlier position.
  bool reaches(const pb::Incident& incident, const pb::ChainHead& head) const;

  // Whether it may hold any of the chain's incidents of these types, given as bits or as 0 for all.
  bool reaches_incidents(const pb::ChainHead& head, uint32_t types) const;

  // Whether retention may have erased verdicts from after its start.
  bool reaches_expired(const pb::ChainHead& head) const;

  // Whether a restore may have lost some, by the chain's record of that.
  bool reaches_loss(const pb::ChainHead& head, Age age) const;

  // Whether it is known to begin before the group was last restored.
  bool reaches_restore(const pb::LedgerMeta& meta) const;

 private:
  friend class ListPeriod;

  struct End {
    Nanos date;                // For a duration, by the asker's wall clock.
    Nanos clock = date;        // On the ledger's.
    std::optional<Nanos> ago;  // If it is a duration.
  };

  // What is known of some verdicts.
  struct Known {
    bool indexed = false;  // If not, the next two say nothing.
    bool after_start = false;
    bool before_end = true;
    Nanos first_date = kLongAgo;
    Nanos last_date = kLongAgo;
  };

  void place(const Machine& machine, Nanos now, std::optional<Nanos> askers_wall);
  bool holds(const Known& known, const pb::ChainHead& head) const;

  // For verdicts of which the last arrived then, if it is indexed, and none is dated after `date`.
  bool begins_by(std::optional<Nanos> arrived, Nanos date, const pb::ChainHead& head) const;

  End since_{kLongAgo};
  End until_{kForever};
  bool precedes_index_ = false;  // It ends before the calendar begins.
  bool follows_old_ = false;     // It is a duration that begins after the calendar does.
};

// A period's part of one chain's list.
class ListPeriod {
 public:
  ListPeriod(const Period& period, const ChainList& chain, Rows& rows);

  // Whether it may hold any of the verdicts in [from, end), which are dated from `first` to `last`. It is
  // exact for one verdict.
  bool overlaps(uint64_t from, uint64_t end, Nanos first, Nanos last) const;

  // Whether it overlaps the very time that a restore has lost.
  bool overlaps_loss() const;

 private:
  const Period& period_;
  const pb::ChainHead& head_;
  uint64_t from_ = 0;
  uint64_t to_;
};

}  // namespace cw::ledger

#pragma once

#include <optional>

#include "ledger/protocol.h"

namespace cw::ledger {

// What a group's leaders' wall clocks showed at each time of the ledger's own clock.
//
// The ledger's clock never runs ahead of real time, but stands still while the group has no leader. So the
// two differ by an offset, which changes at each outage and each step. A stretch is a time with one offset.
//
// The change is the outage's length only if the new leader's steady clock bore it out. Any other change of
// leader is a break, which may have lasted any time.
class Calendar {
 public:
  static constexpr Nanos kTolerance = 250 * kMillisecond;  // A smaller change begins no stretch.
  static constexpr int kMostStretches = 1024;              // Past it, the two most alike are joined.

  struct Span {
    Nanos first = 0;
    Nanos last = 0;
  };

  explicit Calendar(pb::Calendar saved = {}) : saved_(std::move(saved)) {}

  const pb::Calendar& saved() const { return saved_; }
  bool empty() const { return saved_.stretches().empty(); }

  // Whether the last stretch has that offset: a wall clock less the ledger's.
  bool fits(Nanos offset) const;

  // Begins a stretch at `clock`, which is in the last one, unless that fits and there was no break. Returns
  // whether it did. `is_step` says that the leader is the same.
  bool note(Nanos clock, Nanos offset, bool after_break = false, bool is_step = false);

  // The rest need a calendar that is not empty.

  Nanos date_of_present(Nanos clock) const;
  Nanos date_of(Nanos clock) const;  // The first that it had.

  // How much of `clock` had dates in [dates.first, dates.last).
  Nanos time_dated(Span clock, Span dates) const;

  // From the first time that was dated in [since, until] to the last. A clock that has stepped since may have
  // been put right, so each time also has the date that it would have had. Dates that were skipped, as in an
  // outage, lie where that happened. Nothing if they are from before the calendar began.
  // `dissent` is how far another's wall clock is ahead of the leader's. It counts as a step yet to come.
  std::optional<Span> times_of(Nanos since, Nanos until, Nanos dissent = 0) const;

  // The latest that the ledger's clock may have shown `ago` before it showed `present`: each step forward
  // may have been an outage, and a break may hide one of any length. Nothing if that is before the
  // calendar began.
  std::optional<Nanos> latest_time(Nanos present, Nanos ago) const;

 private:
  void join_most_alike();

  pb::Calendar saved_;
};

}  // namespace cw::ledger

#pragma once

#include <vector>

#include "ledger/protocol.h"

namespace cw::ledger {

// A gateway's readings of one group's leader's clock, by which it dates what that leader says.
//
// A leader's clock may stand still unawares, and all its followers' with it. So it is trusted only to run no
// faster than time: a moment is dated forward from a reading that was taken before it, and never back from a
// later one. A standstill then makes what came before it look as old as it is. No date depends on an earlier
// date, so errors do not add up.
//
// A report from before the first reading cannot be dated so. The leader gives this gateway no age from one.
class LeaderWatch {
 public:
  // For a query.
  pb::ClockWatch question() const;

  // Takes the reading in an answer. The first of a new leader only names it, since that call has also spent
  // time on finding it. Ask again at once if this returns true.
  bool take(const pb::ClockWatch& reading, Nanos asked_at, Nanos now);

  // The age in an answer whose reading has been taken, counted from `asked_at`. It is never less than the
  // leader's word.
  Age checked(Age age, const pb::ClockWatch& reading, Nanos asked_at) const;

  // Whether verifiers that are well may still have been unknown to that answer.
  bool was_too_early(const pb::ClockWatch& reading) const;

  Nanos heard_at() const { return heard_at_; }

 private:
  // The leader's clock showed `shown` no earlier than ours showed `asked_at`.
  struct Reading {
    Nanos shown = 0;
    Nanos asked_at = 0;

    Nanos date(Nanos moment) const;
  };

  bool covers(const pb::ClockWatch& reading) const;
  void thin_out();

  uint64_t clock_ = 0;
  std::vector<Reading> readings_;  // In order. Each gives later dates than those before it.
  Nanos heard_at_ = kLongAgo;
};

}  // namespace cw::ledger

#pragma once

#include <array>
#include <span>
#include <vector>

#include "decide/archive.h"
#include "decide/limits.h"

namespace cw::decide {

// Tells from the packets that came out of a queue which earlier ones are overdue.
class Overtakers {
 public:
  // A packet unlike the others here has come out. It entered no earlier than `entered`.
  void add(Nanos entered, Nanos left);
  // Ends a tick. No exit that is yet to be read came before `bound`.
  void advance(Nanos bound);
  // A packet that entered before this time is overdue.
  Nanos passed() const { return passed_; }

  void transfer(Archive& archive);

 private:
  struct Limit {
    Nanos entered = 0;  // What entered before this...
    Nanos due = 0;      // ...must come out by this.
  };

  std::array<Nanos, kOvertakers> newest_{kLongAgo, kLongAgo, kLongAgo};  // In order.
  Nanos last_left_ = kLongAgo;                                           // Of this tick.
  std::vector<Limit> limits_;
  Nanos passed_ = kLongAgo;
};

// The time after a source's gap in which any exit of the hop below may be a packet that entered unlogged.
//
// That is the gap and kStallLimit, unless the unlogged packets are shown to be overdue sooner. If there were
// n, then of n + 3 different later packets that come out at most n are their twins, and so three have
// overtaken them all.
//
// With no count, or a great one, that proves nothing in time. No accusation may then rest on the shadow's
// end. But vouching starts again once so many have come out in a row, with no stranger between, that they are
// hardly all twins. If they are, a packet that is vouched for has at worst had its place taken by its own
// twin.
class Shadow {
 public:
  static constexpr int64_t kMostTwinsInRow = 13;

  void add(const Gap& gap);
  // A packet unlike any other has come out. `counts` if it must have overtaken all that entered before it.
  void add_overtaker(Nanos entered, Nanos left, bool counts);
  void add_stranger();

  Nanos until() const { return until_; }
  Nanos unbounded_until() const { return std::min(unbounded_until_, until_); }
  Nanos unvouched_until() const { return std::min(unvouched_until_, until_); }
  Nanos gap_end() const { return gap_end_; }
  Cause cause() const { return cause_; }

  void transfer(Archive& archive);

 private:
  Nanos until_ = kLongAgo;
  Nanos unbounded_until_ = kLongAgo;
  Nanos unvouched_until_ = kLongAgo;
  Nanos gap_end_ = kLongAgo;
  int64_t unlogged_ = 0;
  int64_t overtakers_ = 0;
  int64_t in_row_ = 0;
  Cause cause_ = 0;
};

// The deadlines of the packets that one source sends into a hop. Overtaking counts only on the way to one
// instance, and a packet that is inside may be on its way to any.
class Lane {
 public:
  explicit Lane(Source source = {}) : source_(source) {}

  Source source() const { return source_; }

  // It is `proven` if it cannot be a copy that entered unlogged.
  void add_overtaker(uint8_t to, Nanos entered, Nanos left, bool proven);
  // Ends a tick. `instances` are those at which a packet may yet come out.
  void advance(Nanos bound, std::span<const uint8_t> instances);

  // A packet whose `hi` is before this has been overtaken for too long.
  Nanos overdue() const { return overdue_; }
  // One before this is hardly worth waiting for. Only a fate may rest on that, and never an accusation.
  Nanos likely_overdue() const { return likely_overdue_; }

  void transfer(Archive& archive);

  Shadow shadow;

 private:
  struct Way {
    uint8_t to = 0;
    Overtakers proven;
    Overtakers likely;
  };

  Source source_;
  std::vector<Way> ways_;
  Nanos overdue_ = kLongAgo;
  Nanos likely_overdue_ = kLongAgo;
};

}  // namespace cw::decide

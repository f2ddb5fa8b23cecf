#pragma once

#include <vector>

#include "decide/deadlines.h"

// What a hop keeps of the gaps at its ends, besides their shadows.
namespace cw::decide {

// The gaps in which packets may have left a hop unlogged, or were never sent into it. Each excuses only those
// that can have passed its source.
class ExitGaps {
 public:
  // Those of some packets that entered by `until` can have met a gap.
  struct Reach {
    Nanos until = kLongAgo;
    Nanos unbounded_until = kLongAgo;  // One with no count.
    Cause cause = 0;

    void cover(const Reach& other);
  };

  void add(const Gap& gap, Nanos now);
  // Of any packet.
  const Reach& widest() const { return widest_; }
  // Of those that entered `hop` from that source, the last of them by `entered`.
  Reach of(int hop, Source from, Nanos entered, Barred barred) const;

  // The packets that the gaps have counted are numbered, and a class may take each for one of its own. This
  // takes the first from `next` on that an entry with this `lo` can be, and returns false if there is none.
  bool take(uint64_t& next, Nanos lo) const;

  // Format 2 did not say whose gaps they were.
  void add_unplaced(const Reach& reach);
  void transfer(Archive& archive);

 private:
  struct Placed : Reach {
    Source source;
    Nanos listed = kLongAgo;
  };

  struct Counted {
    Nanos until = kLongAgo;  // Never falls along the list.
    uint64_t first = 0;      // The number of its first packet.
  };
  static constexpr size_t kMostCounted = 8;

  void count(const Gap& gap, Nanos now);

  std::vector<Counted> counted_;
  uint64_t packets_ = 0;
  Nanos uncounted_until_ = kLongAgo;  // Of the gaps whose counts are forgotten.
  std::vector<Placed> placed_;
  Reach unplaced_;  // Those that are long over.
  Reach widest_;
};

// How many packets that entered a hop unlogged may yet come out of a function that may drop.
class Unlogged {
 public:
  void add(const Gap& gap);
  void keep_until(Nanos time) { until_ = std::max(until_, time); }
  Nanos until() const { return until_; }

  bool empty() const { return count_ == 0; }
  void take();

  void transfer(Archive& archive);

 private:
  uint32_t count_ = 0;
  Nanos until_ = kLongAgo;
};

}  // namespace cw::decide

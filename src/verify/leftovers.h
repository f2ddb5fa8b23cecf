#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "verify/hop_ends.h"

namespace cw::verify {

// Reads off the stream below a hop: it drops the traces that runs have taken, and lists the rest as extra.
class Leftovers {
 public:
  Leftovers(const HopEnds& ends, Differences& differences) : ends_(ends), differences_(differences) {}

  // Lists at most `room`, and lowers it.
  bool list(size_t& room);

  void pass_taken(uint64_t end);
  void trust_old_before(uint64_t place) { surely_old_before_ = place; }  // See Hop::begin().
  void note_spare(uint64_t place) { spare_.push(place); }                // Rising. See Extra::spare.
  void note_returned(uint64_t place) { returned_.push(place); }          // Likewise.

  // No run that is still to be matched has an earlier packet, and no extra one to come an earlier `seen`.
  Nanos listed_through() const;

  // A packet of a run that began at `sent` had crossed the hop by `arrived`.
  void note_crossing(Nanos sent, Nanos arrived);

  // A packet that left the upper end sooner would be past a limit if it arrived between these times.
  Nanos earliest_sent(Nanos arrived, Nanos seen) const;

 private:
  struct Crossing {
    Nanos sent;
    Nanos arrived;
  };

  struct Passed {
    Digest digest = 0;
    Nanos seen = kLongAgo;  // For the last time.
  };

  void list_head(const Segment& segment, const std::vector<tap::Detail>* details);

  const HopEnds& ends_;
  Differences& differences_;
  uint64_t passed_ = 0;                  // The traces that were taken, of all that have been read.
  std::optional<Trace> last_delivered_;  // Of those.
  std::array<Passed, 8> last_passed_{};  // By their place among those.
  Fifo<Crossing> crossings_;
  Fifo<uint64_t> spare_;
  Fifo<uint64_t> returned_;
  uint64_t surely_old_before_ = 0;

  // The packets of the last run that had extra ones.
  std::optional<RunId> indexed_run_;
  boost::unordered_flat_map<Digest, uint32_t> detail_index_;
};

}  // namespace cw::verify

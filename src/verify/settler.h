#pragma once

#include <map>
#include <span>

#include "verify/excuses.h"
#include "verify/recent_losses.h"

namespace cw::verify {

// Says what a hop did to the packets that do not match up, and writes the hop's output in order.
//
// A trace below that no run has taken is a ghost only once the runs that could hold it have all been
// matched. Matched runs are therefore held until the traces among theirs are settled. A ghost then goes
// into the output after the packet that it followed, or is paired with a lost one as its altered form.
class Settler {
 public:
  // A moment at which nothing was half done, from which the hop can be replayed.
  struct Sync {
    uint64_t above = 0;  // The indexes of the next traces to write and to read.
    uint64_t below = 0;
    RunId run;
    Nanos time = kLongAgo;  // No packet still to be read below passed `up` before this.
  };

  explicit Settler(HopEnds& ends) : ends_(ends) {}

  // True if no run is held, so that a run which matches as a whole can be written straight out.
  bool empty() const { return held_.empty(); }

  bool just_lost() const { return !held_.empty() && held_.back().has_loss; }

  // Takes the traces of a matched run. Those not found were due by `due`.
  void hold(const Segment& segment, std::span<const Match> matches, Nanos due);

  // The trace of a packet that went no further.
  Trace lose(const Match& match, const Segment& segment, Nanos due);

  // Settles and writes all that it can.
  void settle();

  // A run has been written out. `any_found` says whether any of its packets went on.
  void written(const Segment& segment, bool any_found);

  // Records a sync here, if this is one.
  void note_sync(Nanos time);

  // Nothing that is still to be read precedes `time`. If the hop has been idle, its last sync is that recent.
  void renew_sync(Nanos time);

  // The last sync at or before an index of the output. Earlier ones are forgotten.
  const Sync& sync_before(uint64_t index);

  Nanos held_from() const;
  RunId next_run() const { return held_.empty() ? ends_.up.cursor() : held_.front().segment.run; }
  RecentLosses& losses() { return losses_; }

  void prefetch() const {
    syncs_.prefetch(0);
    blocked_.prefetch(0);
  }

 private:
  struct Ghost {
    size_t before;  // The index in the run of the packet that it precedes.
    Trace trace;
    Segment segment;
  };

  struct Held {
    Segment segment;
    Nanos earliest = 0;   // Its ghosts' times included.
    uint64_t serial = 0;  // Of its first packet. Packets are numbered from 1 as they are held.
    uint64_t reach = 0;   // The index after the last trace that it took.
    std::vector<Trace> traces;
    std::vector<Ghost> ghosts;
    bool has_loss = false;
    Nanos due = 0;  // Of the packets that were not found.

    uint64_t end_serial() const { return serial + traces.size(); }
    // How many places an altered packet may have moved.
    uint64_t slack() const { return 2 + traces.size() / 128; }
  };

  struct Lost {
    uint64_t serial;
    uint64_t after;  // The serial of the last packet before it that was found.
  };

  Trace take(const Match& match);

  bool settle_head();
  bool settle_new_ghost(Trace ghost, const Segment& segment);
  bool beside_overflowed_run(const Segment& segment) const;
  void pass_ghost(Trace ghost, const Segment& segment);
  bool pair_with_lost(const Trace& ghost, const Segment& segment);
  Trace& copy_in_ghosts_place(const Lost& lost);
  void place(const Trace& ghost, const Segment& segment);

  bool releasable(const Held& held) const;
  void release_ready();
  void write_ghost(const Trace& ghost, const Segment& segment);
  void close_ghosts();
  void close_ghost_segment();
  Held* holder_of(uint64_t serial);

  HopEnds& ends_;
  Excuses excuses_{ends_};
  Fifo<Held> held_;
  uint64_t next_serial_ = 1;
  uint64_t last_found_ = 0;
  uint64_t last_taker_ = 0;  // Of the taken traces that the head of `below` has passed.
  uint64_t highest_taker_ = 0;
  uint64_t touched_through_ = 0;  // The serial of the last held run that a trace it did not take has changed.
  std::multimap<Tag, Lost> lost_;  // In held runs, unexcused and unpaired.
  Fifo<Digest> blocked_;           // The latest policy drops.
  RecentLosses losses_;
  std::optional<Segment> open_ghosts_;
  Fifo<Sync> syncs_;
};

}  // namespace cw::verify

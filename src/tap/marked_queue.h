#pragma once

#include <deque>

#include "tap/packed_packets.h"

namespace cw::tap {

// Keeps each Marked of one log from when its frame is named until that frame's run is closed.
class MarkedQueue {
 public:
  // A frame that is not logged goes with the next run. Returns false if too many such wait.
  bool add(const Marked& frame, bool is_logged);

  // Those of a run that has these packets, or none, and ends at `last`. Runs come in their order.
  std::vector<Marked> take_for(const PackedPackets& run, Nanos first, Nanos last);

  Nanos oldest() const { return waiting_.empty() ? kForever : waiting_.front().frame.time; }

 private:
  struct Waiting {
    Marked frame;
    bool is_logged = true;
  };

  std::deque<Waiting> waiting_;
};

}  // namespace cw::tap

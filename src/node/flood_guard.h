#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "tap/tap.h"

namespace cw::node {

// A tap's chains share one socket, and when that is full the kernel drops the packets of all of them alike.
// Reading a packet costs far less than passing it on. So in a flood a tap reads on and sheds the packets of
// the chains that send most, which keeps the queue short for the rest.
//
// It is a flood only if the socket is half full and the tap, working steadily, does not gain on it. A backlog
// that a stall left is worked off whole.
class FloodGuard {
 public:
  // Call it now and then while packets come.
  void set_half_full(bool half_full) { half_full_ = half_full; }

  // Removes from a batch the datagrams to shed, and returns how many. `drained` says that no more waited.
  size_t shed(std::vector<tap::Arrival>& arrivals, bool drained, Nanos now);

  // While this holds, the tap has no time to sleep.
  bool flooded() const { return flooded_; }

 private:
  struct Share {
    double kept = 1;
    double credit = 0;
  };

  size_t thin(std::vector<tap::Arrival>& arrivals);
  void end_spell(Nanos wait);
  void begin_spell(Nanos wait, Nanos now);
  void share_out();

  bool half_full_ = false;
  bool flooded_ = false;
  Nanos last_batch_ = kLongAgo;
  double kept_ = 1;                                     // Of all packets.
  boost::unordered_flat_map<uint32_t, Share> thinned_;  // By VNI.

  // Each spell's shares are set by the one before.
  Nanos spell_began_ = 0;
  Nanos first_wait_ = 0;
  bool caught_up_ = false;
  boost::unordered_flat_map<uint32_t, uint32_t> counts_;
};

}  // namespace cw::node

#pragma once

#include <algorithm>
#include <span>

#include "os/udp.h"

namespace cw::io {

// Decides how a forwarding thread waits between turns. Waking costs as much as many packets do, so while
// packets or deadlines come faster than one a tick it sleeps from tick to tick. Otherwise it blocks for one.
// A tick is jitter, so it is only as long as it must be for the thread to sleep most of the time.
class Pacer {
 public:
  struct Ticks {
    Nanos shortest = 0;
    Nanos longest = 0;
    Nanos longest_under_strain = 0;  // For a thread that would otherwise be awake a fifth of the time.
  };

  explicit Pacer(const Ticks& ticks) : ticks_(ticks) {}

  Nanos tick() const;
  bool ticking() const;
  void limit_ticks(Nanos longest, Nanos longest_under_strain);

  // Call after a turn that took in `packets` and left none waiting. Returns within a tick of `deadline`, or
  // at once if `interrupt`, a descriptor or -1, can be read.
  void wait(size_t packets, Nanos deadline, std::span<const int> sockets, int interrupt = -1);

 private:
  Ticks ticks_;
  Nanos last_wake_ = monotonic_now();
  Nanos last_deadline_ = kForever;
  bool last_wait_was_short_ = false;
  double pressure_ = 0;  // The share of recent waits that work ended, or would have, within a tick.
  double work_ = 0;      // The mean time awake in a turn.
};

}  // namespace cw::io

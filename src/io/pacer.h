#pragma once

#include <algorithm>
#include <span>

#include "io/udp.h"

namespace cw::io {

// Decides how a forwarding thread waits between turns. Waking costs as much as many packets do, so while
// packets come faster than one a tick it sleeps from tick to tick. Otherwise it blocks until one comes.
class Pacer {
 public:
  explicit Pacer(Nanos tick) : tick_(tick) {}

  Nanos tick() const { return tick_; }
  void limit_tick(Nanos longest) { tick_ = std::min(tick_, longest); }

  // Call after a turn that took in `packets` and left none waiting. Returns within a tick of `deadline`, or
  // at once if `interrupt`, a descriptor or -1, can be read.
  void wait(size_t packets, Nanos deadline, std::span<const int> sockets, int interrupt = -1);

 private:
  Nanos tick_;
  Nanos last_wake_ = 0;
  bool last_wait_was_short_ = false;
  double pressure_ = 0;  // The share of recent waits that packets ended, or would have, within a tick.
};

}  // namespace cw::io

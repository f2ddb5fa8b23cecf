#pragma once

#include <span>
#include <vector>

#include "kernel/programs/gate_layout.h"
#include "os/clock.h"

namespace cw::kernel {

// Since when frames have been waiting in a tagger's queues. A verifier begins a packet's time limit once the
// log is complete past it, and must by then know of any stall that it met. So the log ends before the oldest
// frame that still waits.
class QueueWaits {
 public:
  // A queue may have lost its frames, so it holds the log back no longer than this.
  static constexpr Nanos kLongest = 1500 * kMillisecond;

  struct Stall {
    Nanos from = 0;  // Until the look that tells of it.
    uint32_t slot = kNoSlot;
    uint32_t other = kNoSlot;
    bool is_mixed = false;  // It may have had any slot's frames.
  };

  struct News {
    Nanos through = kForever;  // Each frame before this has left, and its stall is told.
    std::vector<Stall> stalls;
  };

  News look(std::span<Queue> queues, Nanos now);

 private:
  // For all the frames that a queue had at one look.
  struct Wait {
    enum class State : uint8_t { kOver, kOpen, kStalled, kGivenUp };

    State state = State::kOver;
    uint32_t ticket = 0;
    Nanos looked_at = kLongAgo;
    Stall stall;
  };

  std::vector<Wait> waits_;
};

}  // namespace cw::kernel

#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace cw::kernel {

// How long a holder takes to read a small frame and write it back, when it has many. That includes all that
// the kernel then does with the frame, so it differs from host to host.
class Pace {
 public:
  static constexpr Nanos kSlowest = 20 * kMicrosecond;

  Nanos per_frame() const { return per_frame_; }

  // A stall makes a turn look slow, and nothing makes one look fast. So the figure falls sooner than it
  // rises.
  void note_turn(Nanos took, size_t frames, size_t bytes) {
    if (frames < kFewestFrames || bytes > frames * kSmallFrame) return;
    const Nanos each = std::min(took / static_cast<Nanos>(frames), kSlowest);
    per_frame_ += (each - per_frame_) / (each < per_frame_ ? 8 : 32);
  }

 private:
  static constexpr size_t kFewestFrames = 16;
  static constexpr size_t kSmallFrame = 2048;

  Nanos per_frame_ = 5 * kMicrosecond;
};

}  // namespace cw::kernel

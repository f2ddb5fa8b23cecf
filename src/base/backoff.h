#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace cw {

// A time from 0 to `most`, so that nodes which met the same trouble do not all act together.
inline Nanos spread_over(Runtime& runtime, Nanos most) {
  return static_cast<Nanos>(runtime.random() % static_cast<uint64_t>(most + 1));
}

// The pauses between attempts at something that keeps failing. Each is an eighth to a quarter of the time
// that the trouble has lasted, so they grow geometrically, and add at most a quarter to any outage.
class Backoff {
 public:
  // Before they are jittered down by up to a half, pauses are kept within these bounds.
  Backoff(Nanos least, Nanos most) : least_(least), most_(most) {}

  // Notes a failure, and gives the pause before the next attempt.
  Nanos failed(Runtime& runtime) {
    since_ = std::min(since_, runtime.now());
    const Nanos longest = std::clamp((runtime.now() - since_) / 4, least_, most_);
    return longest - spread_over(runtime, longest / 2);
  }

  void succeeded() { since_ = kForever; }

  // When the present trouble began, or kForever.
  Nanos failing_since() const { return since_; }

 private:
  Nanos least_;
  Nanos most_;
  Nanos since_ = kForever;
};

}  // namespace cw

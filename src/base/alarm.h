#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace cw {

// A timer that keeps the earliest of the times that it is given. It must last until the runtime has stopped.
class Alarm {
 public:
  Alarm(Runtime& runtime, Runtime::Task ring) : runtime_(runtime), ring_(std::move(ring)) {}
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  // Rings at this time on the runtime's clock, unless it is to ring sooner. A ring forgets all later times.
  void ring_by(Nanos time) {
    if (time >= set_for_) return;
    set_for_ = time;
    runtime_.after(std::max(time, runtime_.now()) - runtime_.now(), [this, setting = ++settings_] {
      if (setting != settings_) return;
      set_for_ = kForever;
      ring_();
    });
  }

  void ring_within(Nanos delay) { ring_by(runtime_.now() + delay); }

 private:
  Runtime& runtime_;
  Runtime::Task ring_;
  Nanos set_for_ = kForever;
  uint64_t settings_ = 0;  // Only the last one's timer counts.
};

}  // namespace cw

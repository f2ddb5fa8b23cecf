#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "os/clock.h"

namespace cw::io {

// Notices that the machine has been suspended. CLOCK_BOOTTIME counts that time, and CLOCK_MONOTONIC does not.
class SleepWatch {
 public:
  // Times of monotonic_now(), before it and after it.
  struct Sleep {
    Nanos from;
    Nanos to;

    bool operator==(const Sleep&) const = default;
  };

  // Set if the machine has slept since the last look.
  std::optional<Sleep> look() {
    const Nanos before = monotonic_now();
    const Nanos awake = read_clock(CLOCK_MONOTONIC);
    return take(before, awake, monotonic_now());
  }

  // The same for a given reading of CLOCK_MONOTONIC, between two of CLOCK_BOOTTIME.
  std::optional<Sleep> take(Nanos before, Nanos awake, Nanos after) {
    const bool slept = before - awake - kLeastSleep > most_asleep_;
    most_asleep_ = slept ? after - awake : std::min(most_asleep_, after - awake);
    const Nanos from = std::exchange(looked_at_, before);
    return slept ? std::optional(Sleep{from, after}) : std::nullopt;
  }

  Nanos looked_at() const { return looked_at_; }

 private:
  static constexpr Nanos kLeastSleep = kMillisecond;

  Nanos most_asleep_ = kForever;  // In all, since the machine started.
  Nanos looked_at_ = 0;
};

}  // namespace cw::io

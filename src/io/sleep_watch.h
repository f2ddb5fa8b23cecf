#pragma once

#include <algorithm>
#include <ctime>
#include <optional>

#include "io/clock.h"

namespace cw::io {

// Notices that the machine has been suspended. CLOCK_BOOTTIME counts that time, and CLOCK_MONOTONIC does not.
class SleepWatch {
 public:
  // A time on the monotonic clock after the last sleep, if there has been one since the first look.
  std::optional<Nanos> look() {
    const Nanos before = monotonic_now();
    timespec boot{};
    clock_gettime(CLOCK_BOOTTIME, &boot);
    return take(before, boot.tv_sec * kSecond + boot.tv_nsec, monotonic_now());
  }

  // The same for a given reading of CLOCK_BOOTTIME, between two of the monotonic clock.
  std::optional<Nanos> take(Nanos before, Nanos boot, Nanos after) {
    const bool slept = boot - after - kLeastSleep > most_asleep_;
    most_asleep_ = slept ? boot - before : std::min(most_asleep_, boot - before);
    if (slept) woke_ = after;
    return woke_;
  }

 private:
  static constexpr Nanos kLeastSleep = kMillisecond;

  Nanos most_asleep_ = kForever;  // In all, since the machine started.
  std::optional<Nanos> woke_;
};

}  // namespace cw::io

#pragma once

#include <chrono>
#include <ctime>

#include "base/time.h"

namespace cw::io {

inline Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// It counts the time for which the machine was suspended, so that to a program a sleep is only a pause.
// std::chrono::steady_clock does not: give timers a delay, and never one of these times.
inline Nanos monotonic_now() { return read_clock(CLOCK_BOOTTIME); }

inline Nanos wall_now() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace cw::io

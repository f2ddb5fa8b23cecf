#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

// The limits that decide when a missing packet is a dropped one. docs/verdicts.md states them.
namespace cw::verify {

// How far apart two taps' times may be on the shared timeline.
inline constexpr Nanos kClockError = 100 * kMillisecond;

// A hop has dropped a packet once it has held it this long while a later one passed...
inline constexpr Nanos kOvertakenLimit = 400 * kMillisecond;
// ...or while this many others passed...
inline constexpr size_t kPassedLimit = 32'768;
// ...or this long in any case.
inline constexpr Nanos kStallLimit = 3 * kSecond;

// A dropped packet that turns up within this time is late. After it, it is injected.
inline constexpr Nanos kLateLimit = 30 * kSecond;

// Identical packets are told apart by time only when they are further apart than this.
inline constexpr Nanos kRepeatTolerance = 5 * kMillisecond;

}  // namespace cw::verify

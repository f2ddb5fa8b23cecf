#pragma once

#include "decide/limits.h"

// The limits that decide when a missing packet is a dropped one. docs/reference/verdicts.md states them.
namespace cw::verify {

// The most that two taps' times may be apart on the shared timeline. Each is within half of it.
inline constexpr Nanos kClockError = 100 * kMillisecond;

// Linux may measure a sleep by a clock that counts whole seconds, so earlier times may be this far out.
inline constexpr Nanos kSleepError = kSecond;

using decide::kLateLimit;
using decide::kOvertakenLimit;
using decide::kStallLimit;

// How long after a lapse or blindness it may still explain something.
inline constexpr Nanos kTroubleLingers = kStallLimit + 2 * kSecond;

}  // namespace cw::verify

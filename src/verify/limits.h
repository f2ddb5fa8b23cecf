#pragma once

#include "base/time.h"

// The limits that decide when a missing packet is a dropped one. docs/verdicts.md states them.
namespace cw::verify {

// The most that two taps' times may be apart on the shared timeline. Each is within half of it.
inline constexpr Nanos kClockError = 100 * kMillisecond;

// Linux may measure a sleep by a clock that counts whole seconds, so earlier times may be this far out.
inline constexpr Nanos kSleepError = kSecond;

// A hop has dropped a packet once it has held it this long while a later one passed...
inline constexpr Nanos kOvertakenLimit = 400 * kMillisecond;
// ...or this long in any case.
inline constexpr Nanos kStallLimit = 3 * kSecond;

// A dropped packet that turns up within this time is late. After it, it is injected.
inline constexpr Nanos kLateLimit = 30 * kSecond;

// How long after a lapse or blindness it may still explain something.
inline constexpr Nanos kTroubleLingers = kStallLimit + 2 * kSecond;

// A block waits this long to see whether a packet that its witness listed as blocked turns up further on.
inline constexpr Nanos kBlockedWait = 100 * kMillisecond;

// Packets that pass a point this close together may be logged, or forwarded, in either order.
inline constexpr Nanos kOrderTolerance = 5 * kMillisecond;

// Identical packets that follow one another through the chain for longer than this cannot be counted in time.
inline constexpr Nanos kLongestCopies = kSecond;

// A difference among such packets waits this long for them to pause. Then the count stands as it is.
inline constexpr Nanos kLongestCount = kStallLimit + kSecond;

}  // namespace cw::verify

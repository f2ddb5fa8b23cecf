#pragma once

#include <cstdint>
#include <limits>

namespace cw {

// A duration, or a moment on one named clock. Moments on different clocks do not compare.
using Nanos = int64_t;

inline constexpr Nanos kMicrosecond = 1'000;
inline constexpr Nanos kMillisecond = 1'000'000;
inline constexpr Nanos kSecond = 1'000'000'000;

// Beyond every real moment, with room to add or subtract any limit.
inline constexpr Nanos kForever = std::numeric_limits<Nanos>::max() / 4 * 3;
inline constexpr Nanos kLongAgo = -kForever;

}  // namespace cw

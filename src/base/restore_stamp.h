#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

// A restored cluster cannot know how far its counters had got. So each leaps to the restore's stamp: the time
// in microseconds since 1970. None of them rises by a million a second, so no number is used twice, even if
// one backup is restored again and again. Stamps stay under 2^53, and so are exact in any reader's JSON.
namespace cw {

inline uint64_t stamp_at(Nanos wall) { return wall / kMicrosecond; }
inline Nanos time_of_stamp(uint64_t stamp) { return static_cast<Nanos>(stamp) * kMicrosecond; }

// A chain's assignment rises by one with each move, and by more than this only in a restore.
inline constexpr uint64_t kLeastLeap = 1 << 20;

// The stamp for that time, unless the clock is behind a number that has been used.
inline uint64_t stamp_past(Nanos wall, uint64_t highest) {
  return std::max(stamp_at(wall), highest + 2 * kLeastLeap);
}

}  // namespace cw

#pragma once

#include "base/time.h"

// When neighbours end their rounds (neighbours.h), and so when their verifier has something to read.
namespace cw::tap {

// Two beats fit in a block. A slow carrier's guests need the time for its MAC.
inline constexpr Nanos kBeat = 720 * kMillisecond;
inline constexpr Nanos kShortBeat = 480 * kMillisecond;

// A calm verifier polls on the wall clock's multiples of this, and beats fall halfway between those. So a
// sweep can have its set place in each beat.
inline constexpr Nanos kPollGrid = 120 * kMillisecond;
inline constexpr Nanos kBeatOffGrid = kPollGrid / 2;

}  // namespace cw::tap

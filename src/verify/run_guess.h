#pragma once

#include "verify/hop_ends.h"

// The cheap way to learn what a run held: to see whether the next packets below add up to it.
namespace cw::verify {

// What a function did to every packet's envelope, undone.
struct Rewrite {
  std::optional<Envelope> header;
  uint8_t ttl_drop = 0;

  bool changes() const { return header || ttl_drop != 0; }

  Envelope undo(Envelope envelope) const {
    if (header) envelope = (envelope & ~kHeaderMask) | *header;
    const Envelope ttl = envelope & kTtlMask;
    return ttl == 0 || ttl == kTtlMask ? envelope : envelope + ttl_drop;
  }
};

// The free traces from `begin` to `end`.
struct Guess {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool all_free = true;
  Rewrite rewrite;
};

enum class Fit : uint8_t { kWhole, kDiffers, kWait };

// Tries the free traces from `guess.begin` on as the hop's run, and sets the rest of `guess`.
Fit guess_run(const HopEnds& ends, Guess& guess);

// Tries every start from `guess.begin` on, for a run that cannot be read in full.
Fit find_run(const HopEnds& ends, Guess& guess);

}  // namespace cw::verify

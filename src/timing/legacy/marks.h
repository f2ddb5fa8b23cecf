#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

// How a busy lane carries a MAC. The MAC marks one candidate in 2^bits, and the tagger holds each of those
// for the same time, which opens a gap ahead of it. So the evidence is in which packets follow the gaps.
namespace cw::timing::legacy {

// More would leave too few marks among the candidates that have occurrence numbers.
inline constexpr int kMostMarkBits = 7;

constexpr bool is_mark(uint32_t symbol, int bits) { return symbol >> (32 - bits) == 0; }

// Narrower gaps are never evidence for a mark.
constexpr bool is_wide(Nanos gap, Nanos hold) { return gap >= hold / 2; }

// Bets on whether each candidate is a mark, given the gap ahead of it. It learns which gaps the marks have on
// this path, and which the other candidates have, so it needs no model of the traffic or the noise.
class MarkBets {
 public:
  // Returns what one unit of wealth becomes. Whatever the gap, that averages 1 if the candidate is a mark
  // with odds of 2^-bits.
  float settle(Nanos gap, Nanos hold, int bits, bool mark);

 private:
  static constexpr size_t kKinds = 5;  // Of gap.

  // A MAC has fewer than 2^16 candidates.
  std::array<uint16_t, kKinds> marks_{};
  std::array<uint16_t, kKinds> others_{};
};

}  // namespace cw::timing::legacy

#include "timing/legacy/marks.h"

#include <algorithm>
#include <numeric>

namespace cw::timing::legacy {
namespace {

// Where each kind of wide gap but the first begins, in quarters of the hold.
constexpr std::array<Nanos, 3> kStarts = {3, 5, 8};

// The gaps expected before any is seen, as if they had been. The first kind is all that are not wide.
constexpr std::array<float, 5> kPriorMarks = {0.9, 0.8, 2.2, 1.5, 0.6};
constexpr std::array<float, 5> kPriorOthers = {2.9, 0.4, 0.3, 0.2, 0.1};

float share(const std::array<uint16_t, 5>& counts, const std::array<float, 5>& prior, size_t kind) {
  return (counts[kind] + prior[kind]) /
         (std::reduce(counts.begin(), counts.end(), 0) + std::accumulate(prior.begin(), prior.end(), 0.0F));
}

size_t kind_of(Nanos gap, Nanos hold) {
  if (!is_wide(gap, hold)) return 0;
  return 1 + std::ranges::count_if(kStarts, [&](Nanos start) { return gap >= start * hold / 4; });
}

}  // namespace

float MarkBets::settle(Nanos gap, Nanos hold, int bits, bool mark) {
  const size_t kind = kind_of(gap, hold);
  const float likelier = share(marks_, kPriorMarks, kind) / share(others_, kPriorOthers, kind);
  ++(mark ? marks_ : others_)[kind];

  // It bets only on what a hold does. Any other pattern might come from the order of the packets.
  const float ratio = kind == 0 ? std::min(likelier, 1.0F) : std::max(likelier, 1.0F);
  const float odds = 1.0F / static_cast<float>(1 << bits);
  return (mark ? ratio : 1) / (odds * ratio + 1 - odds);
}

}  // namespace cw::timing::legacy

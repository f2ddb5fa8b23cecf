#include "timing/overflow_watch.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "timing/harm_expiry.h"

namespace cw::timing {

static_assert(OverflowWatch::kSettling * kMicrosecond < HarmExpiry::kFirstRest);

OverflowWatch::Wealth OverflowWatch::wealth_of(int bits) {
  Wealth wealth;
  for (auto& of_sign : wealth) of_sign.fill(std::exp2(bits));
  return wealth;
}

// No wealth bets twice on one symbol, and the divisor is the mean of what it gets back.
bool OverflowWatch::bet(const OpenCell& cell, const std::array<Hops, kSigns>& signs) {
  if (signs[kAny] == 0) return false;
  const bool had_spell = schedule_.symbol(cell.start, cell.odds) == schedule_.plan.levels;
  const double odds = cell.odds * 0x1p-32 / schedule_.plan.levels;
  for (size_t sign = 0; sign < kSigns; ++sign) {
    for (Hops hops = signs[sign]; hops != 0; hops &= hops - 1) {
      auto found = wealth_.find(std::countr_zero(hops));
      if (found == wealth_.end())
        found = wealth_.emplace(std::countr_zero(hops), wealth_of(kFirstBits)).first;
      auto& wealth = found->second[sign];
      for (size_t i = 0; i < kRatios.size(); ++i)
        wealth[i] = std::max(1.0, wealth[i] * (had_spell ? kRatios[i] : 1) / (1 + odds * (kRatios[i] - 1)));
      if (std::ranges::max(wealth) < std::exp2(kBitsOfProof)) continue;
      found->second = wealth_of(kBitsAfterProof);
      return true;
    }
  }
  return false;
}

bool OverflowWatch::read(const Mac& mac, const Arrivals& arrivals, int64_t first, int64_t before,
                         std::span<const Loss> lost) {
  const Plan& plan = arrivals.plan;
  const int64_t hold = plan.hold(plan.levels);
  if (plan != schedule_.plan || mac != Mac{{schedule_.key0, schedule_.key1}}) skip();
  schedule_ = {.key0 = mac.words[0], .key1 = mac.words[1], .plan = plan};
  if (hold > harmless_ && first < proved_at_ + kSettling) return false;

  int64_t start = plan.cell_start(first);
  uint64_t place = 0;
  auto next = lost.begin();
  for (const Arrivals::Cell& cell : arrivals.cells) {
    start += int64_t{cell.step} << plan.cell_shift;
    Hops of_first = 0;
    Hops of_last = 0;
    Hops of_any = 0;
    for (; next != lost.end() && next->place < place + cell.packets; ++next) {
      const Hops hop = Hops{1} << next->hop % std::numeric_limits<Hops>::digits;
      of_any |= hop;
      if (next->place == place) of_first = hop;
      if (next->place + 1 == place + cell.packets) of_last = hop;
    }
    place += cell.packets;

    auto ended = open_.begin();
    for (; ended != open_.end() && ended->start + hold <= start; ++ended) {
      if (!bet(*ended, {last_, of_first, ended->lost | of_first})) continue;
      harmless_ = hold / 2;
      proved_at_ = first;
      skip();
      return true;
    }
    open_.erase(open_.begin(), ended);
    if (start > before) open_.push_back({start, plan.odds(start - plan.cell_start(before))});
    before = std::max(before, start);
    if (of_any != 0) std::ranges::for_each(open_, [&](OpenCell& open) { open.lost |= of_any; });
    last_ = of_last;
  }
  return false;
}

}  // namespace cw::timing

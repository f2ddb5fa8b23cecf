#include "timing/overflow_watch.h"

#include <algorithm>
#include <cmath>

namespace cw::timing {
namespace {

struct DrawnCell {
  int64_t start;
  uint32_t odds;
};

// What a stake of 1 returns if it is bet, at fair odds, that a packet of the last cell was held.
double bet_on_hold(const Schedule& schedule, std::span<const DrawnCell> cells) {
  const Plan& plan = schedule.plan;
  bool was_held = false;
  double open = 1;  // The odds that it was not.
  for (const DrawnCell& cell : cells) {
    const auto reaches = [&](uint32_t level) { return cell.start + plan.hold(level) > cells.back().start; };
    int reaching = 0;
    for (uint32_t level = 1; level <= plan.levels; ++level) reaching += reaches(level) ? 1 : 0;
    open *= 1 - cell.odds * 0x1p-32 * reaching / plan.levels;
    was_held |= reaches(schedule.symbol(cell.start, cell.odds));
  }
  return was_held ? 1 / (1 - open) : 0;
}

}  // namespace

// No symbol is in two bets, so a spell counts once.
bool OverflowWatch::read(const Mac& mac, const Arrivals& arrivals, int64_t first, int64_t before,
                         std::span<const uint32_t> lost) {
  const Plan& plan = arrivals.plan;
  const Schedule schedule{.key0 = mac.words[0], .key1 = mac.words[1], .plan = plan};
  std::vector<DrawnCell> cells;
  int64_t start = plan.cell_start(first);
  int64_t free_from = start;
  uint64_t packets = 0;
  auto next = lost.begin();
  for (auto cell = arrivals.cells.begin(); cell != arrivals.cells.end() && next != lost.end(); ++cell) {
    start += int64_t{cell->step} << plan.cell_shift;
    const bool is_drawn = start > before;
    if (is_drawn) cells.push_back({start, plan.odds(start - plan.cell_start(before))});
    before = std::max(before, start);
    packets += cell->packets;
    if (*next >= packets) continue;
    next = std::lower_bound(next, lost.end(), packets);
    if (!is_drawn || start < free_from) continue;

    const int64_t longest = plan.hold(plan.levels);
    const auto reaching = std::ranges::upper_bound(cells, start - longest, {}, &DrawnCell::start);
    const double returned = bet_on_hold(schedule, {reaching, cells.end()});
    for (size_t i = 0; i < kStakes.size(); ++i)
      bits_[i] = std::max(0.0, bits_[i] + std::log2(1 + kStakes[i] * (returned - 1)));
    free_from = start + longest;
  }
  if (std::ranges::max(bits_) < kBitsOfProof) return false;
  bits_ = {};
  return true;
}

}  // namespace cw::timing

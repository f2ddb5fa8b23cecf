#include "captures/doubles.h"

#include <algorithm>
#include <numeric>

namespace cw::verify {

void RepeatWindow::end_before(Nanos time) {
  for (; !order_.empty() && order_.front().first < time; order_.pop_front()) {
    const auto found = open_.find(order_.front().second);
    if (found == open_.end() || found->second.last >= time) continue;
    if (ended_) ended_(found->second);
    open_.erase(found);
  }
}

Repeats& RepeatWindow::add(const Dissected& frame) {
  end_before(frame.clock - kPause);
  order_.emplace_back(frame.clock, frame.digest);
  Repeats& repeats = open_[frame.digest];
  auto count = std::ranges::find(repeats.by_vantage, frame.vantage, &Repeats::Count::vantage);
  if (count == repeats.by_vantage.end()) count = repeats.by_vantage.insert(count, {frame.vantage});
  ++count->frames;
  ++repeats.frames;
  repeats.last = frame.clock;
  return repeats;
}

uint64_t Depths::Histogram::total() const { return std::reduce(counts.begin(), counts.end()); }

uint32_t Depths::Histogram::quantile(double share) const {
  const double wanted = share * total();
  uint32_t depth = 1;
  for (uint64_t below = counts[1]; depth < kMost && below < wanted; below += counts[depth]) ++depth;
  return depth;
}

void Depths::count(const Repeats& repeats) {
  frames_.add(repeats.frames);
  const uint64_t packets = std::ranges::max(repeats.by_vantage, {}, &Repeats::Count::frames).frames;
  const uint64_t depth = (repeats.frames + packets / 2) / packets;
  vantages_.add(depth);
  for (const Repeats::Count& count : repeats.by_vantage) by_vantage_[count.vantage].add(depth);
}

uint32_t Depths::at(uint64_t vantage) const {
  const auto found = by_vantage_.find(vantage);
  return (found == by_vantage_.end() ? vantages_ : found->second).quantile(0.5);
}

bool Depths::is_habit(uint64_t vantage) const {
  const auto found = by_vantage_.find(vantage);
  if (found == by_vantage_.end()) return false;
  const Histogram& depths = found->second;
  return depths.total() >= kHabit && nearly_all(depths.counts[at(vantage)], depths.total());
}

bool Depths::any_doubled() const {
  return std::ranges::count_if(by_vantage_,
                               [](const auto& entry) { return entry.second.quantile(0.5) > 1; }) > 1;
}

bool Doubles::is_second_sighting(const Dissected& frame) {
  Repeats& repeats = window_.add(frame);
  uint64_t depth = unnamed_ ? depths_.least_frames() : UINT32_MAX;
  uint64_t habit = 0;  // Some packets also pass a device that the others do not, such as their VLAN's.
  bool seen_here = false;
  for (const auto& [vantage, frames] : repeats.by_vantage) {
    if (unnamed_) break;
    depth = std::min<uint64_t>(depth, depths_.at(vantage));
    if (depths_.is_habit(vantage)) habit = std::max<uint64_t>(habit, depths_.at(vantage));
    seen_here |= frames > repeats.packets;
  }
  if (!seen_here && repeats.frames <= repeats.packets * std::max(depth, habit)) return true;
  ++repeats.packets;
  return false;
}

}  // namespace cw::verify

#include "tap/lapse_log.h"

#include <algorithm>

#include "tap/log.h"

namespace cw::tap {
namespace {

// A lapse excuses what it spans, so two are joined only if that adds little.
constexpr Nanos kJoinGap = kMillisecond;
constexpr Nanos kJoinReach = 100 * kMillisecond;

bool same_cause(const Lapse& a, const Lapse& b) { return a.kind == b.kind && a.side == b.side; }

void widen(Lapse& lapse, const Lapse& other) {
  lapse.from = std::min(lapse.from, other.from);
  lapse.to = std::max(lapse.to, other.to);
  lapse.packets += other.packets;
}

}  // namespace

void LapseLog::add(Lapse lapse) {
  lapse.from = floor_to(lapse.from, kMicrosecond);
  lapse.to = ceil_to(lapse.to, kMicrosecond);
  if (lapse.kind == Lapse::Kind::kStall) last_stall_end_ = std::max(last_stall_end_, lapse.to);

  for (uint64_t number = first_ + lapses_.size(); number > std::max(first_, unread_); --number) {
    Lapse& earlier = lapses_[number - 1 - first_];
    if (!same_cause(earlier, lapse)) continue;
    if (lapse.from > earlier.to + kJoinGap || lapse.from > earlier.from + kJoinReach) break;
    return widen(earlier, lapse);
  }
  lapses_.push_back(lapse);
  if (lapses_.size() > kMaxLapses) fold_oldest();
}

void LapseLog::fold_oldest() {
  const Lapse& oldest = lapses_.front();
  const auto folded =
      std::ranges::find_if(folded_, [&](const Lapse& wide) { return same_cause(wide, oldest); });
  if (folded == folded_.end()) {
    folded_.push_back(oldest);
  } else {
    widen(*folded, oldest);
  }
  lapses_.pop_front();
  ++first_;
}

std::vector<Lapse> LapseLog::read(uint64_t& position) {
  std::vector<Lapse> lapses;
  if (position < first_) lapses = folded_;
  lapses.insert(lapses.end(), lapses_.begin() + (std::max(position, first_) - first_), lapses_.end());
  position = unread_ = first_ + lapses_.size();
  return lapses;
}

}  // namespace cw::tap

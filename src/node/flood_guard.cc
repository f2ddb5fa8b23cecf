#include "node/flood_guard.h"

#include <algorithm>

namespace cw::node {
namespace {

constexpr Nanos kSpell = 50 * kMillisecond;
constexpr Nanos kLongestTurn = 25 * kMillisecond;  // After a longer one, the wait says nothing of the pace.
constexpr Nanos kLeastGain = kSpell / 20;

// What the busiest chains may send on in a turn, which keeps it to a few hundred microseconds.
constexpr size_t kAllowedInATurn = 256;
constexpr size_t kBacklogOverAllowed = 4;

// The flood is over when less than one packet in this many is shed.
constexpr uint64_t kCalmOneIn = 20;

uint32_t vni_of(const tap::Arrival& arrival) {
  return packet::read_vxlan(arrival.datagram).value_or(UINT32_MAX);
}

}  // namespace

size_t FloodGuard::shed(std::vector<tap::Arrival>& arrivals, bool drained, Nanos now) {
  const Nanos wait = arrivals.empty() ? 0 : now - arrivals.front().time;
  if (!flooded_) watch_backlog(wait, now);
  if (!flooded_) return 0;

  arrived_ += arrivals.size();
  const size_t removed = trim_busiest(
      arrivals, drained ? kAllowedInATurn : std::min(kAllowedInATurn, arrivals.size() / kBacklogOverAllowed));
  shed_ += removed;
  if (now - spell_began_ >= kSpell) {
    flooded_ = shed_ * kCalmOneIn > arrived_;
    begin_spell(wait, now);
  }
  return removed;
}

void FloodGuard::watch_backlog(Nanos wait, Nanos now) {
  const bool steady = now - std::exchange(last_batch_, now) <= kLongestTurn;
  if (half_full_ && steady) {
    if (now - spell_began_ < kSpell) return;
    flooded_ = wait > 0 && wait > first_wait_ - kLeastGain;
  }
  begin_spell(wait, now);
}

void FloodGuard::begin_spell(Nanos wait, Nanos now) {
  spell_began_ = now;
  first_wait_ = wait;
  arrived_ = shed_ = 0;
}

// The busiest are those that sent over half as much as any.
size_t FloodGuard::trim_busiest(std::vector<tap::Arrival>& arrivals, size_t allowed) {
  if (arrivals.size() <= allowed) return 0;
  counts_.clear();
  uint32_t most = 0;
  for (const tap::Arrival& arrival : arrivals) most = std::max(most, ++counts_[vni_of(arrival)]);
  size_t seen = 0;
  return std::erase_if(arrivals, [&](const tap::Arrival& arrival) {
    return 2 * counts_[vni_of(arrival)] > most && ++seen > allowed;
  });
}

}  // namespace cw::node

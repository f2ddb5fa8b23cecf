#include "node/flood_guard.h"

#include <algorithm>

namespace cw::node {
namespace {

constexpr Nanos kSpell = 50 * kMillisecond;
constexpr Nanos kLongestTurn = 25 * kMillisecond;  // After a longer one, the wait says nothing of the pace.
constexpr Nanos kLeastGain = kSpell / 20;
constexpr Nanos kLeastGainInAFlood = kSpell / 8;

// The share of packets that is kept falls after a spell that never emptied the socket, and else rises.
constexpr double kFall = 0.8;
constexpr double kRise = 1.1;
constexpr double kLeastKept = 0.1;

constexpr size_t kMostCounted = 1 << 16;  // VNIs in a spell, as a stranger may send any.

uint32_t vni_of(const tap::Arrival& arrival) {
  return packet::read_vxlan(arrival.datagram).value_or(UINT32_MAX);
}

}  // namespace

size_t FloodGuard::shed(std::vector<tap::Arrival>& arrivals, bool drained, Nanos now) {
  const Nanos wait = arrivals.empty() ? 0 : now - arrivals.front().time;
  const bool steady = now - std::exchange(last_batch_, now) <= kLongestTurn;
  if (!steady || !(flooded_ || half_full_)) begin_spell(wait, now);
  if (!flooded_ && !half_full_) return 0;

  caught_up_ |= drained;
  for (const tap::Arrival& arrival : arrivals) {
    if (counts_.size() < kMostCounted) ++counts_[vni_of(arrival)];
  }
  if (now - spell_began_ >= kSpell) {
    end_spell(wait);
    begin_spell(wait, now);
  }
  return flooded_ ? thin(arrivals) : 0;
}

size_t FloodGuard::thin(std::vector<tap::Arrival>& arrivals) {
  return std::erase_if(arrivals, [this](const tap::Arrival& arrival) {
    const auto found = thinned_.find(vni_of(arrival));
    if (found == thinned_.end()) return false;
    Share& share = found->second;
    share.credit += share.kept;
    if (share.credit < 1) return true;
    --share.credit;
    return false;
  });
}

void FloodGuard::end_spell(Nanos wait) {
  const bool gained = wait <= first_wait_ - (flooded_ ? kLeastGainInAFlood : kLeastGain);
  if (caught_up_) {
    kept_ = std::min(kept_ * kRise, 1.0);
  } else if (!gained) {
    kept_ = std::max(kept_ * kFall, kLeastKept);
  }
  flooded_ = kept_ < 1;
  if (flooded_) share_out();
}

void FloodGuard::begin_spell(Nanos wait, Nanos now) {
  spell_began_ = now;
  first_wait_ = wait;
  caught_up_ = false;
  if (!counts_.empty()) counts_.clear();
}

// Holds every chain to one rate, as high as keeps `kept_` of the spell's packets.
void FloodGuard::share_out() {
  std::vector<std::pair<uint32_t, uint32_t>> rising;
  rising.reserve(counts_.size());
  double room = 0;
  for (const auto& [vni, count] : counts_) {
    rising.emplace_back(count, vni);
    room += kept_ * count;
  }
  std::ranges::sort(rising);
  thinned_.clear();
  size_t left = rising.size();
  for (const auto& [count, vni] : rising) {
    const double granted = std::min<double>(count, room / left--);
    room -= granted;
    if (granted < count) thinned_[vni] = {.kept = granted / count};
  }
}

}  // namespace cw::node

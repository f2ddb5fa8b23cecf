#include "tap/shedder.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

namespace cw::tap {
namespace {

constexpr Nanos kBehind = 300 * kMillisecond;
constexpr Nanos kShortestTrial = 2 * Shedder::kLookEvery;
constexpr Nanos kMostLost = 150 * kMillisecond;
constexpr Nanos kMemory = 300 * kMillisecond;  // Of a chain's rate.
constexpr Nanos kEcho =
    1500 * kMillisecond;               // Others go on shedding a chain for so long at this node's wish.
constexpr double kOverflowing = 0.01;  // Of the packets.
constexpr double kLeastCut = 0.9;
constexpr double kDeepestCut = 0.5;
constexpr Nanos kWorkOffWithin = 4 * kSecond;  // The backlog, after a cut.
constexpr double kAcceleration = 0.03;  // After t calm seconds, the room grows by t times this a second.

double seconds(Nanos time) { return static_cast<double>(time) / kSecond; }

}  // namespace

bool Shedder::is_watched(const Chain& chain) const {
  return !chain.load.shed_elsewhere && !shed_.contains(chain.load.chain);
}

Shedder::Strain Shedder::measure(Nanos now, std::span<const Load> loads) {
  const Nanos step = now - looked_at_;
  double rate = 0;
  double lag = 0;
  double growth = 0;
  double missed = 0;
  for (const Load& load : loads) {
    const auto [entry, is_new] = chains_.try_emplace(load.chain);
    Chain& chain = entry->second;
    const Load last = std::exchange(chain.load, load);
    chain.seen_at = now;
    if (!is_watched(chain)) chain.unwatched_at = now;
    if (is_new || load.packets < last.packets) continue;
    const auto packets = static_cast<double>(load.packets - last.packets);
    const double time = seconds(std::max<Nanos>(load.counted_through - last.counted_through, 0));
    const double memory = seconds(kMemory / haste_);
    chain.rate = (chain.rate * memory + packets) / (memory + time);
    if (!is_watched(chain)) continue;
    rate += chain.rate;
    lag += chain.rate * static_cast<double>(load.lag);
    growth += chain.rate * static_cast<double>(std::min(load.lag - last.lag, step));
    if (packets > 0 && chain.unwatched_at + kSecond < now)
      missed += chain.rate * static_cast<double>(load.missed - last.missed) / packets;
  }
  std::erase_if(chains_, [now](const auto& each) { return each.second.seen_at != now; });
  std::erase_if(shed_, [this](ChainId id) { return !chains_.contains(id); });
  if (rate < 1) return {};
  return {rate, static_cast<Nanos>(lag / rate),
          static_cast<Nanos>((growth + missed * static_cast<double>(step)) / rate),
          missed > kOverflowing * rate};
}

void Shedder::look(Nanos now, std::span<const Load> loads) {
  const Strain strain = measure(now, loads);
  const Nanos step = std::min(now - std::exchange(looked_at_, now), kSecond);
  const bool was_behind = std::exchange(behind_, strain.lag > kBehind / haste_ || strain.overflows);
  lost_ = was_behind && behind_ && now > settled_at_ ? std::max<Nanos>(lost_ + strain.lost, 0) : 0;
  if (lost_ == 0) losing_since_ = now;
  if (behind_) calm_since_ = now;

  if ((lost_ > kMostLost / haste_ || strain.overflows) && now >= losing_since_ + kShortestTrial / haste_ &&
      strain.rate > kLeastRate) {
    const bool has_grown = !shed_.empty() && room_ * kLeastCut > cut_to_;
    const double excess = std::min(seconds(lost_) / seconds(now - losing_since_), kDeepestCut);
    const double spare = std::min(seconds(strain.lag) / seconds(kWorkOffWithin), kDeepestCut);
    room_ = std::max(strain.rate * (1 - excess) * (1 - spare) * kept_, kLeastRate);
    // If the room has only grown too far, the last cut is known to be enough.
    if (has_grown) room_ = std::max(room_, std::min(cut_to_, strain.rate * (1 - spare) * kLeastCut));
    cut_to_ = room_;
    cut(strain.rate, now);
    settled_at_ = now + std::min(strain.lag, kSecond);
    lost_ = 0;
    losing_since_ = now;
  } else if (!shed_.empty() && !behind_) {
    room_ *= 1 + kAcceleration * seconds(now - calm_since_) * seconds(step);
    admit(strain.rate, now);
  } else if (!shed_.empty() && strain.rate < kLeastRate) {
    const double room = std::exchange(room_, kLeastRate);
    admit(strain.rate, now);
    room_ = room;
  }
}

// Takes from whichever tenant then has most: its smallest chain that is enough, or else its busiest.
void Shedder::cut(double watched, Nanos now) {
  struct Tenant {
    double rate = 0;
    std::set<std::pair<double, ChainId>> chains;
  };
  std::map<std::string_view, Tenant> tenants;
  for (const auto& [id, chain] : chains_) {
    if (!is_watched(chain)) continue;
    tenants[chain.load.tenant].rate += chain.rate;
    tenants[chain.load.tenant].chains.emplace(chain.rate, id);
  }
  while (watched > room_) {
    Tenant& busiest =
        std::ranges::max_element(tenants, {}, [](auto& each) { return each.second.rate; })->second;
    auto chosen = busiest.chains.lower_bound({watched - room_, 0});
    if (chosen == busiest.chains.end()) --chosen;
    const auto [rate, id] = busiest.chains.extract(chosen).value();
    busiest.rate -= rate;
    watched -= rate;
    shed_.insert(id);
    chains_.at(id).shed_at = now;
  }
}

// The tenants that send least come back first, and of each the busiest chains that fit.
void Shedder::admit(double watched, Nanos now) {
  std::map<std::string_view, double> demands;
  for (const auto& [id, chain] : chains_) {
    demands[chain.load.tenant] += chain.rate;
    if (chain.load.shed_elsewhere && !shed_.contains(id) && now < chain.admitted_at + kEcho)
      watched += chain.rate;
  }
  std::vector<const Chain*> waiting;
  for (const ChainId id : shed_) {
    if (now >= chains_.at(id).shed_at + kShortestSpan) waiting.push_back(&chains_.at(id));
  }
  std::ranges::stable_sort(
      waiting, {}, [&](const Chain* chain) { return std::pair(demands[chain->load.tenant], -chain->rate); });
  for (const Chain* chain : waiting) {
    if (watched + chain->rate > room_) continue;
    watched += chain->rate;
    shed_.erase(chain->load.chain);
    chains_.at(chain->load.chain).admitted_at = now;
  }
}

}  // namespace cw::tap

#include "tap/shedder.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

namespace cw::tap {
namespace {

constexpr Nanos kBehind = 300 * kMillisecond;
constexpr Nanos kBehindAlone = 1500 * kMillisecond;  // For a chain that keeps no other waiting.
constexpr Nanos kShortestTrial = 2 * Shedder::kLookEvery;
constexpr Nanos kMostLost = 150 * kMillisecond;
constexpr Nanos kMemory = 300 * kMillisecond;  // Of a chain's rate.
constexpr Nanos kEcho =
    1500 * kMillisecond;               // Others go on shedding a chain for so long at this node's wish.
constexpr double kOverflowing = 0.01;  // Of the packets.
constexpr double kLeastCut = 0.9;
constexpr double kDeepestCut = 0.5;
constexpr Nanos kWorkOffWithin = 4 * kSecond;  // The backlog, after a cut.
constexpr double kAcceleration = 0.03;     // After t calm seconds, the room grows by t times this a second.
constexpr double kSpared = 0.5;            // Of the busiest tenant's need.
constexpr Nanos kAftermath = 5 * kSecond;  // For so long a shed chain may be why the others are behind.
constexpr double kSlight = 0.1;  // Of the most packets that a tenant has. So few are timed too roughly.
constexpr double kBusy = 0.1;
constexpr double kSlowestPace = 0.02;
// A chain that there is room for falls no further behind in the shadow of a gap, such as its own shedding.
constexpr Nanos kMostLostToSettle = 5 * kSecond;
constexpr Nanos kMostLostAtUsualRate = 15 * kSecond;  // Unless it takes most of a core.
constexpr Nanos kUsualMemory = 2 * kSecond;
constexpr double kRisen = 1.25;  // Times the usual rate.

double seconds(Nanos time) { return static_cast<double>(time) / kSecond; }

}  // namespace

bool Shedder::is_watched(const Chain& chain) const {
  return !chain.load.shed_elsewhere && !shed_.contains(chain.load.chain);
}

// Its flood goes on, and to watch it again would only add to its backlog.
bool Shedder::is_swamped(const Chain& chain) {
  return chain.busy > 0 && chain.load.lag > kSecond && chain.rate > std::max(kLeastRate, chain.peak / 2);
}

// A chain that skips its backlog is left out for a moment, and then has a shadow to get through.
void Shedder::forget_unseen(Nanos now) {
  std::erase_if(left_out_, [now](const auto& each) { return each.second.seen_at + kAftermath < now; });
  std::erase_if(chains_, [&](const auto& each) {
    if (each.second.seen_at == now) return false;
    if (each.second.usual > kLeastRate) left_out_[each.first] = {now, each.second.usual};
    shed_.erase(each.first);
    return true;
  });
}

Shedder::Strain Shedder::measure(Nanos now, std::span<const Load> loads) {
  const Nanos step = now - looked_at_;
  double rate = 0;
  double judged = 0;
  double lag = 0;
  double growth = 0;
  double missed = 0;
  // While any chain is shed the overload goes on, and a lag is not likely to pass by itself.
  const bool is_patient = shed_.empty() && std::ranges::none_of(loads, &Load::shed_elsewhere);
  if (!is_patient || behind_) troubled_at_ = now;
  int waiting = 0;
  bool has_one_queue = false;
  pressed_ = false;
  for (const Load& load : loads) {
    const auto [entry, is_new] = chains_.try_emplace(load.chain);
    Chain& chain = entry->second;
    const Load last = std::exchange(chain.load, load);
    chain.seen_at = now;
    (is_watched(chain) ? chain.watched_at : chain.unwatched_at) = now;
    if (const auto known = left_out_.find(load.chain); is_new && known != left_out_.end())
      chain.usual = known->second.usual;
    if (is_new || load.packets < last.packets) continue;
    const auto packets = static_cast<double>(load.packets - last.packets);
    const double time = seconds(std::max<Nanos>(load.counted_through - last.counted_through, 0));
    const double memory = seconds(kMemory / haste_);
    chain.rate = (chain.rate * memory + packets) / (memory + time);
    chain.peak = std::max(is_watched(chain) && load.lag <= kBehind ? 0 : chain.peak, chain.rate);
    if (now > troubled_at_ + kAftermath && load.lag <= kBehind / haste_)
      chain.usual += (chain.rate - chain.usual) * seconds(step) / seconds(kUsualMemory + step);
    const auto follow = [&](double& mean, Nanos amount) {
      mean = (mean * memory + seconds(amount)) / (memory + seconds(step));
    };
    const Nanos grown = std::min(load.lag - last.lag, step);
    follow(chain.busy, load.spent - last.spent);
    follow(chain.pace, step - grown);
    if (load.shed_elsewhere && is_swamped(chain)) chain.kept_shed |= shed_.insert(load.chain).second;
    if (!is_swamped(chain) && std::exchange(chain.kept_shed, false)) shed_.erase(load.chain);
    if (!is_watched(chain)) continue;
    rate += chain.rate;
    if (is_patient && load.spent > 0 && now - load.lag <= chain.unwatched_at)
      continue;  // No cut shortens an old backlog.
    const bool has_eased = load.spent > 0 && chain.rate < chain.peak / 2;
    const bool settles = load.settling || last.settling;
    const Nanos most_lost =
        settles && chain.rate < kRisen * chain.usual ? kMostLostAtUsualRate : kMostLostToSettle;
    if (is_patient && (settles || has_eased) && load.lag < most_lost) continue;
    pressed_ |= !load.settling && load.lag > kBehind / 2 && chain.busy > kBusy;
    judged += chain.rate;
    if (load.lag > kBehind) ++waiting;
    has_one_queue |= load.spent == 0;
    lag += chain.rate * static_cast<double>(load.lag);
    growth += chain.rate * static_cast<double>(grown);
    if (packets > 0 && chain.unwatched_at + kSecond < now)
      missed += chain.rate * static_cast<double>(load.missed - last.missed) / packets;
  }
  forget_unseen(now);
  if (judged < 1) return {rate};
  return {rate, static_cast<Nanos>(lag / judged),
          static_cast<Nanos>((growth + missed * static_cast<double>(step)) / judged),
          missed > kOverflowing * rate, is_patient && !has_one_queue && waiting <= 1};
}

void Shedder::look(Nanos now, std::span<const Load> loads) {
  const Strain strain = measure(now, loads);
  const Nanos step = std::min(now - std::exchange(looked_at_, now), kSecond);
  const bool was_behind = std::exchange(behind_, strain.lag > kBehind / haste_ || strain.overflows);
  lost_ = was_behind && behind_ && now > settled_at_ ? std::max<Nanos>(lost_ + strain.lost, 0) : 0;
  if (lost_ == 0) losing_since_ = now;
  (behind_ ? calm_since_ : behind_since_) = now;

  // A long backlog is worked off in uneven steps.
  const bool loses =
      strain.is_lone ? strain.lag > kBehindAlone && lost_ > strain.lag / 4 : lost_ > kMostLost / haste_;
  if ((loses || strain.overflows) && now >= losing_since_ + kShortestTrial / haste_ &&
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

// Takes from whichever tenant then needs most: its smallest chain that is enough, or else its busiest.
void Shedder::cut(double watched, Nanos now) {
  struct Tenant {
    double need = 0;     // Of its watched chains,
    double backlog = 0;  // and of those that may have put the node behind.
    double rate = 0;
    double usual = 0;
    std::set<std::pair<double, ChainId>> chains;
  };
  const auto time_needed = [](const Chain& chain) { return chain.busy / std::max(chain.pace, kSlowestPace); };
  double time = 0;
  for (const auto& [id, chain] : chains_) time += is_watched(chain) ? time_needed(chain) : 0;
  const double all = time > 0 ? time : watched;
  std::map<std::string_view, Tenant> tenants;
  double excess = all * (1 - room_ / watched);
  double most = 0;
  double fastest = 0;
  for (const auto& [id, chain] : chains_) {
    Tenant& tenant = tenants[chain.load.tenant];
    const double need = time > 0 ? time_needed(chain) : chain.rate;
    if (is_watched(chain)) {
      tenant.need += need;
      tenant.chains.emplace(need, id);
    } else if (now < std::max(chain.watched_at, behind_since_) + kAftermath / haste_) {
      tenant.backlog += std::max(need, all * chain.rate / watched);
    }
    tenant.usual += chain.usual;
    fastest = std::max(fastest, tenant.rate += chain.rate);
    most = std::max(most, tenant.need + tenant.backlog);
  }
  std::erase_if(tenants, [&](const auto& each) {
    const Tenant& tenant = each.second;
    return tenant.need + tenant.backlog < kSpared * most ||
           tenant.rate < std::min(kSlight * fastest, kLeastRate);
  });
  const auto has_risen = [](const auto& each) { return each.second.rate > kRisen * each.second.usual; };
  const auto burden = [](const auto& each) { return each.second.need + each.second.backlog; };
  const bool is_flood = !tenants.empty() && has_risen(*std::ranges::max_element(tenants, {}, burden));
  std::erase_if(tenants, [&](const auto& each) {
    return each.second.chains.empty() || (is_flood && !has_risen(each));
  });
  while (excess > 0 && !tenants.empty()) {
    const auto busiest = std::ranges::max_element(tenants, {}, burden);
    Tenant& tenant = busiest->second;
    auto chosen = tenant.chains.lower_bound({excess, 0});
    if (chosen == tenant.chains.end()) --chosen;
    const auto [need, id] = tenant.chains.extract(chosen).value();
    tenant.need -= need;
    excess -= need;
    shed_.insert(id);
    chains_.at(id).shed_at = now;
    if (tenant.chains.empty()) tenants.erase(busiest);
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
    const Chain& chain = chains_.at(id);
    if (now >= chain.shed_at + kShortestSpan && !is_swamped(chain)) waiting.push_back(&chain);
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

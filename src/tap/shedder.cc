#include "tap/shedder.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

namespace cw::tap {
namespace {

constexpr Nanos kBehind = 300 * kMillisecond;
constexpr Nanos kShortestTrial = 2 * Shedder::kLookEvery;
constexpr Nanos kMostLost = 150 * kMillisecond;
constexpr Nanos kMemory = 300 * kMillisecond;  // Of a chain's rate.
constexpr double kOverflowing = 0.01;          // Of the packets.
// An overflow spoils the blocks of all the tenant's chains, and each is then dear to decide for seconds. So a
// queue that fills gets a trial of only two looks.
constexpr double kFilling = 0.25;
constexpr double kHalfFull = 0.5;
constexpr int kHasteWhenFilling = 4;
constexpr double kLeastCut = 0.9;
constexpr double kDeepestCut = 0.5;
constexpr Nanos kWorkOffWithin = 4 * kSecond;  // The backlog, after a cut.
constexpr double kAcceleration = 0.03;     // After t calm seconds, the room grows by t times this a second.
constexpr double kSpared = 0.5;            // Of the busiest tenant's need.
constexpr Nanos kAftermath = 5 * kSecond;  // For so long a shed chain may be why the others are behind.
constexpr Nanos kUsualMemory = 2 * kSecond;
constexpr double kRisen = 1.25;  // Times the usual rate.

constexpr Nanos kHeardFor =
    2 * kSecond;  // A verifier that has not pulled since is dead, or owns no chain here.
constexpr Nanos kBusyVerifier = 60 * kMillisecond;  // It is then seldom idle between two pulls.
constexpr double kLeastEase = 0.05;
constexpr Nanos kLateVerifier = 300 * kMillisecond;
constexpr Nanos kVerifierTrial = 600 * kMillisecond;
constexpr double kLeastGain = 0.95;    // What is left of its wait after that.
constexpr Nanos kEdgeTakes = kSecond;  // The packets around a cut are dear to decide.
constexpr double kCutForVerifier = 0.8;

double seconds(Nanos time) { return static_cast<double>(time) / kSecond; }

}  // namespace

int Shedder::haste() const { return fill_ > kFilling / 2 ? haste_ * kHasteWhenFilling : haste_; }

bool Shedder::is_watched(const Chain& chain) const { return !shed_.contains(chain.load.chain); }

void Shedder::forget_unseen(Nanos now) {
  std::erase_if(chains_, [&](const auto& each) {
    if (each.second.seen_at == now) return false;
    shed_.erase(each.first);
    return true;
  });
}

Shedder::Strain Shedder::measure(Nanos now, std::span<const Load> loads) {
  const Nanos step = now - looked_at_;
  double rate = 0;
  double lag = 0;
  double growth = 0;
  double missed = 0;
  double offered = 0;
  if (behind_ || !shed_.empty()) troubled_at_ = now;
  fill_ = 0;
  for (const Load& load : loads) fill_ = std::max(fill_, load.lag > 0 ? load.fill : 0);
  for (const Load& load : loads) {
    const auto [entry, is_new] = chains_.try_emplace(load.chain);
    Chain& chain = entry->second;
    const Load last = std::exchange(chain.load, load);
    chain.seen_at = now;
    (is_watched(chain) ? chain.watched_at : chain.unwatched_at) = now;
    if (is_new || load.packets < last.packets) continue;
    const auto packets = static_cast<double>(load.packets - last.packets);
    const double time = seconds(std::max<Nanos>(load.counted_through - last.counted_through, 0));
    const double memory = seconds(kMemory / haste());
    chain.rate = (chain.rate * memory + packets) / (memory + time);
    if (now > troubled_at_ + kAftermath && load.lag <= kBehind)
      chain.usual += (chain.rate - chain.usual) * seconds(step) / seconds(kUsualMemory + step);
    offered += chain.rate;
    if (!is_watched(chain)) continue;
    rate += chain.rate;
    lag += chain.rate * static_cast<double>(load.lag);
    growth += chain.rate * static_cast<double>(std::min(load.lag - last.lag, step));
    if (packets > 0 && chain.unwatched_at + kSecond < now)
      missed += chain.rate * static_cast<double>(load.missed - last.missed) / packets;
  }
  forget_unseen(now);
  if (rate < 1) return {.rate = rate, .offered = offered};
  return {rate, static_cast<Nanos>(lag / rate),
          static_cast<Nanos>((growth + missed * static_cast<double>(step)) / rate),
          missed > kOverflowing * rate, offered};
}

void Shedder::hear_verifier(Nanos wait, Nanos now) {
  heard_ = {heard_.at >= looked_at_ ? std::max(heard_.length, wait) : wait, now};
}

// The backlog from before a cut is no sign that it was too small.
void Shedder::settle(Nanos lag, Nanos now) {
  cut_at_ = now;
  settled_at_ = now + std::min(lag, kSecond);
  lost_ = 0;
  losing_since_ = now;
  ease_ = 0;
}

bool Shedder::starves_verifier(Nanos wait, Nanos now) {
  if (shed_.empty() || wait < kLateVerifier || now < settled_at_ + kEdgeTakes) {
    tried_ = {wait, now};
    return false;
  }
  return now >= tried_.at + kVerifierTrial && wait > std::exchange(tried_, {wait, now}).length * kLeastGain;
}

void Shedder::look(Nanos now, std::span<const Load> loads) {
  const Strain strain = measure(now, loads);
  const Nanos step = std::min(now - std::exchange(looked_at_, now), kSecond);
  // The packets from before a cut came faster than they are read, so their lag grows until the last is
  // through.
  if (now - strain.lag < cut_at_ + kLookEvery / haste() && now < cut_at_ + kSecond)
    settled_at_ = std::max(settled_at_, now);
  const bool was_behind =
      std::exchange(behind_, strain.lag > kBehind || strain.overflows || fill_ > kFilling);
  lost_ = was_behind && behind_ && now > settled_at_ ? std::max<Nanos>(lost_ + strain.lost, 0) : 0;
  if (lost_ == 0) losing_since_ = now;
  if (!behind_) behind_since_ = now;
  const Nanos wait = now < heard_.at + kHeardFor && strain.offered > able_ ? heard_.length : 0;
  const double ease = std::max(1 - seconds(wait) / seconds(kBusyVerifier), kLeastEase);
  ease_ = behind_ || wait >= kLateVerifier ? 0 : ease_ + ease * seconds(step);

  const bool is_urgent = strain.overflows || fill_ > kHalfFull;
  if ((lost_ > kMostLost || is_urgent) && now >= losing_since_ + kShortestTrial / (is_urgent ? haste() : 1) &&
      strain.rate > kLeastRate) {
    const bool has_grown = !shed_.empty() && room_ * kLeastCut > cut_to_;
    const double excess = std::min(seconds(lost_) / seconds(now - losing_since_), kDeepestCut);
    const double spare = std::min(seconds(strain.lag) / seconds(kWorkOffWithin), kDeepestCut);
    able_ = strain.rate * (1 - excess);
    const double able = able_ * (1 - spare);
    room_ = std::max(able * kept_, kLeastRate);
    // If the room has only grown too far, the last cut is known to be enough.
    if (has_grown) room_ = std::max(room_, std::min(cut_to_, strain.rate * (1 - spare) * kLeastCut));
    cut_to_ = room_;
    cut(strain.rate, able, now);
    settle(strain.lag, now);
  } else if (starves_verifier(wait, now) && strain.rate > kLeastRate) {
    cut_to_ = room_ = std::max(std::min(room_, strain.rate * kCutForVerifier), kLeastRate);
    cut(strain.rate, strain.rate, now);
    settle(strain.lag, now);
  } else if (!shed_.empty() && !behind_) {
    room_ *= 1 + kAcceleration * ease_ * ease * seconds(step);
    admit(strain.rate, now);
  } else if (!shed_.empty() && strain.rate < kLeastRate) {
    const double room = std::exchange(room_, kLeastRate);
    admit(strain.rate, now);
    room_ = room;
  }
}

// Takes from whichever tenant then needs most: its smallest chain that is enough, or else its busiest. Once
// no more is watched than the tap seemed `able` to, only the first of them gives more.
void Shedder::cut(double watched, double able, Nanos now) {
  struct Tenant {
    double need = 0;     // Of its watched chains,
    double backlog = 0;  // and of those that may have put the node behind.
    double rate = 0;
    double usual = 0;
    std::set<std::pair<double, ChainId>> chains;
  };
  std::map<std::string_view, Tenant> tenants;
  double excess = watched - room_;
  double most = 0;
  for (const auto& [id, chain] : chains_) {
    Tenant& tenant = tenants[chain.load.tenant];
    if (is_watched(chain)) {
      tenant.need += chain.rate;
      tenant.chains.emplace(chain.rate, id);
    } else if (now < std::max(chain.watched_at, behind_since_) + kAftermath / haste_) {
      tenant.backlog += chain.rate;
    }
    tenant.usual += chain.usual;
    tenant.rate += chain.rate;
    most = std::max(most, tenant.need + tenant.backlog);
  }
  std::erase_if(tenants, [&](const auto& each) {
    const Tenant& tenant = each.second;
    return tenant.need + tenant.backlog < kSpared * most;
  });
  const auto has_risen = [](const auto& each) { return each.second.rate > kRisen * each.second.usual; };
  const auto burden = [](const auto& each) { return each.second.need + each.second.backlog; };
  const bool is_flood = !tenants.empty() && has_risen(*std::ranges::max_element(tenants, {}, burden));
  std::erase_if(tenants, [&](const auto& each) {
    return each.second.chains.empty() || (is_flood && !has_risen(each));
  });
  std::optional<std::string_view> first;
  while (excess > 0 && !tenants.empty()) {
    const auto busiest = std::ranges::max_element(tenants, {}, burden);
    if (!first) first = busiest->first;
    if (busiest->first != first && room_ + excess <= able) {
      tenants.erase(busiest);
      continue;
    }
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
  for (const auto& [id, chain] : chains_) demands[chain.load.tenant] += chain.rate;
  std::vector<const Chain*> waiting;
  for (const ChainId id : shed_) {
    const Chain& chain = chains_.at(id);
    if (now >= chain.shed_at + kShortestSpan) waiting.push_back(&chain);
  }
  std::ranges::stable_sort(
      waiting, {}, [&](const Chain* chain) { return std::pair(demands[chain->load.tenant], -chain->rate); });
  for (const Chain* chain : waiting) {
    if (watched + chain->rate > room_) continue;
    watched += chain->rate;
    shed_.erase(chain->load.chain);
  }
}

}  // namespace cw::tap

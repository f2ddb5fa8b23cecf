#include "tap/shedder.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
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
constexpr double kAcceleration = 0.03;  // After t calm seconds, the room grows by t times this a second.
constexpr double kMostUnused = 1.5;     // The room, over what is watched.
constexpr double kOver = 0.5;    // A flood has ended when all is under this much of what it could watch.
constexpr double kSpared = 0.5;  // Of the busiest tenant's need.
constexpr Nanos kAftermath = 5 * kSecond;  // For so long a shed chain may be why the others are behind.
constexpr Nanos kUsualMemory = 2 * kSecond;
constexpr double kRisen = 1.25;                              // Times the usual rate.
constexpr double kLeastOfATenant = Shedder::kLeastRate / 4;  // So each of its links is still judged.
constexpr double kSample = 1000;                             // So is each of a chain's.
constexpr double kLeastStep = 1.05;
constexpr double kAlike = 0.99;
constexpr Nanos kLongestUnread = 32 * kSecond;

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

// The rate to which all must be held for their sum to fit `room`. It is infinite if they fit as they are.
double limit_for(double room, const auto& all, const auto& rate_of) {
  std::vector<double> rates;
  rates.reserve(all.size());
  for (const auto& each : all) rates.push_back(rate_of(each));
  std::ranges::sort(rates);
  for (auto left = static_cast<double>(rates.size()); const double rate : rates) {
    if (rate * left > room) return room / left;
    room -= rate;
    --left;
  }
  return INFINITY;
}

// Gives each chain the part of its packets that it may have of `room`. Each gets a sample, and the rest goes
// to the smallest first, since a chain that is partly shed is dear to decide whatever its rate.
template <typename Chain>
std::vector<std::pair<Chain, double>> divide(double room, std::vector<Chain> chains, const auto& wish_of) {
  const double sample = std::min(limit_for(room, chains, wish_of), kSample);
  for (const Chain chain : chains) room -= std::min(wish_of(chain), sample);
  std::ranges::sort(chains, {}, [](Chain each) { return std::pair(each->load.kept < 1, each->rate); });
  std::vector<std::pair<Chain, double>> parts;
  for (const Chain chain : chains) {
    const double wish = wish_of(chain);
    const double given = std::min(wish, sample + std::max(room, 0.0));
    room -= given - std::min(wish, sample);
    parts.emplace_back(chain, given < chain->rate ? given / chain->rate : 1);
  }
  return parts;
}

}  // namespace

int Shedder::haste() const { return fill_ > kFilling / 2 ? haste_ * kHasteWhenFilling : haste_; }

double Shedder::part_of(const Chain& chain) const {
  const auto found = shed_.find(chain.load.chain);
  return found != shed_.end() ? found->second : 1;
}

void Shedder::set_part(const Chain& chain, double part) {
  if (part < 1) shed_[chain.load.chain] = part;
  if (part >= 1) shed_.erase(chain.load.chain);
  news_.push_back({chain.load.chain, part, chain.rate});
  changed_at_ = looked_at_;
}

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
  double read = 0;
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
    if (load.kept == 1) chain.whole_at = now;
    if (load.kept == 0) chain.unread_at = now;
    if (is_new || load.packets < last.packets) continue;
    const auto packets = static_cast<double>(load.packets - last.packets);
    const double time = seconds(std::max<Nanos>(load.counted_through - last.counted_through, 0));
    const double memory = seconds(kMemory / haste());
    chain.rate = (chain.rate * memory + packets) / (memory + time);
    if (now > troubled_at_ + kAftermath && load.lag <= kBehind)
      chain.usual += (chain.rate - chain.usual) * seconds(step) / seconds(kUsualMemory + step);
    offered += chain.rate;
    if (part_of(chain) == 0) continue;
    rate += watched_of(chain);
    read += chain.rate;
    lag += chain.rate * static_cast<double>(load.lag);
    growth += chain.rate * static_cast<double>(std::min(load.lag - last.lag, step));
    if (packets > 0 && chain.unread_at + kSecond < now)
      missed += chain.rate * static_cast<double>(load.missed - last.missed) / packets;
  }
  forget_unseen(now);
  if (read < 1) return {.offered = offered};
  return {rate, static_cast<Nanos>(lag / read),
          static_cast<Nanos>((growth + missed * static_cast<double>(step)) / read),
          missed > kOverflowing * read, offered};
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

std::vector<Shedder::Part> Shedder::look(Nanos now, std::span<const Load> loads) {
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
  const bool is_overloaded =
      (lost_ > kMostLost || is_urgent) && now >= losing_since_ + kShortestTrial / (is_urgent ? haste() : 1);
  if (is_overloaded && strain.rate <= kLeastRate * kLeastStep) {
    stop_reading_one(now);
    if (!news_.empty()) settle(strain.lag, now);
  } else if (is_overloaded) {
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
  } else if (!shed_.empty() && now >= cut_at_ + kShortestSpan &&
             strain.offered < std::max(behind_ ? 0 : kOver * able_, kLeastRate)) {
    room_ = std::max({room_, kOver * able_, kLeastRate});
    admit(now);
  } else if (!shed_.empty() && !behind_) {
    // Room that others keep it from using is not known to be there.
    if (room_ < kMostUnused * strain.rate || strain.rate < kLeastRate / 2)
      room_ *= 1 + kAcceleration * ease_ * ease * seconds(step);
    if (now >= changed_at_ + kShortestSpan) admit(now);
  }
  return std::exchange(news_, {});
}

// The busiest tenant gives all that it can. The next gives only if more is still watched than the tap seemed
// `able` to.
void Shedder::cut(double watched, double able, Nanos now) {
  struct Tenant {
    double need = 0;     // Of its watched packets,
    double backlog = 0;  // and of those that may have put the node behind.
    double rate = 0;
    double usual = 0;
    std::vector<const Chain*> chains;
  };
  std::map<std::string_view, Tenant> tenants;
  double most = 0;
  for (const auto& [id, chain] : chains_) {
    Tenant& tenant = tenants[chain.load.tenant];
    tenant.need += watched_of(chain);
    if (now < std::max(chain.whole_at, behind_since_) + kAftermath / haste_)
      tenant.backlog += chain.rate - watched_of(chain);
    if (part_of(chain) > 0) tenant.chains.push_back(&chain);
    tenant.usual += chain.usual;
    tenant.rate += chain.rate;
    most = std::max(most, tenant.need + tenant.backlog);
  }
  const auto burden = [](const auto& each) { return each.second.need + each.second.backlog; };
  const auto has_risen = [](const auto& each) { return each.second.rate > kRisen * each.second.usual; };
  std::erase_if(tenants, [&](const auto& each) { return burden(each) < kSpared * most; });
  const bool is_flood = !tenants.empty() && has_risen(*std::ranges::max_element(tenants, {}, burden));
  std::erase_if(tenants, [&](const auto& each) { return is_flood && !has_risen(each); });

  while (!tenants.empty() && watched > room_) {
    const Tenant tenant = tenants.extract(std::ranges::max_element(tenants, {}, burden)).mapped();
    const double given = std::min(tenant.need - kLeastOfATenant, watched - room_);
    if (given <= 0) continue;
    for (const auto& [chain, part] :
         divide(tenant.need - given, tenant.chains, [&](const Chain* each) { return watched_of(*each); })) {
      if (part < kAlike * chain->load.kept) set_part(*chain, std::min(part, part_of(*chain)));
    }
    watched -= given;
    if (watched <= able) break;
  }
}

// To pass over a packet takes time too. One that is read again and fails again waits twice as long.
void Shedder::stop_reading_one(Nanos now) {
  const auto passed_over = [&](const auto& each) {
    return part_of(each.second) > 0 ? each.second.rate - watched_of(each.second) : 0;
  };
  const auto most = std::ranges::max_element(chains_, {}, passed_over);
  if (most == chains_.end() || passed_over(*most) < kLeastRate) return;
  Chain& chain = most->second;
  const bool relapses = now < chain.unread_at + kAftermath;
  chain.unread_for = relapses ? std::min(2 * chain.unread_for, kLongestUnread) : kShortestSpan;
  chain.unread_since = now;
  chain.unread_rate = chain.rate;
  set_part(chain, 0);
}

// The tenants that are shed get equal rates of the room that the others leave.
void Shedder::admit(Nanos now) {
  struct Tenant {
    double demand = 0;
    bool is_shed = false;
    std::vector<const Chain*> chains;
  };
  std::map<std::string_view, Tenant> tenants;
  for (const auto& [id, chain] : chains_) {
    if (part_of(chain) == 0 && now < chain.unread_since + chain.unread_for &&
        2 * chain.rate > chain.unread_rate)
      continue;
    Tenant& tenant = tenants[chain.load.tenant];
    tenant.demand += chain.rate;
    tenant.is_shed |= shed_.contains(id);
    tenant.chains.push_back(&chain);
  }
  double room = room_;
  for (const auto& [name, tenant] : tenants) room -= tenant.is_shed ? 0 : tenant.demand;
  std::erase_if(tenants, [](const auto& each) { return !each.second.is_shed; });
  const double for_each = limit_for(room, tenants, [](const auto& each) { return each.second.demand; });
  for (const auto& [name, tenant] : tenants) {
    for (const auto& [chain, part] :
         divide(std::max(for_each, kLeastOfATenant), tenant.chains, std::mem_fn(&Chain::rate))) {
      const double gain = part - part_of(*chain);
      if (gain > 0 && (part == 1 || gain > part / 2 || gain * chain->rate > kSample / 2))
        set_part(*chain, part);
    }
  }
}

}  // namespace cw::tap

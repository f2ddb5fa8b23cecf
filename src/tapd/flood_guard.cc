#include "tapd/flood_guard.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace cw::node {
namespace {

// The kernel's figure for the fill may be too high by a quarter.
constexpr double kWatchedFill = 0.4;
constexpr double kDangerousFill = 0.8;

// Below that, a backlog is a flood only if it would fill the socket this soon.
constexpr Nanos kHorizon = 200 * kMillisecond;

// Small packets fill a socket in tens of milliseconds, and the guard must then act within a few. But the
// shorter a spell, the more a wait for the CPU looks like a flood. So a spell is a part of the time left.
constexpr double kSpellsToOverflow = 6;
constexpr Nanos kShortestSpell = kMillisecond;
constexpr Nanos kLongestSpell = 50 * kMillisecond;

constexpr Nanos kLongestTurn = 25 * kMillisecond;  // After a longer one, the wait says nothing of the pace.
constexpr Nanos kShortWait = 5 * kMillisecond;     // Nothing is shed that has waited less.

// The part of a spell's length by which the wait should shorten.
constexpr double kLeastGain = 1.0 / 20;
constexpr double kGainInAFlood = 1.0 / 8;

// The wait also grows while the tap works through a burst that is over. So a flood must raise the fill by
// this too.
constexpr double kLeastRise = 0.03;

// For each whole socket of backlog that a tap falls short by, the share that it keeps falls by e to this
// power.
constexpr double kSteepness = 5;
constexpr double kRise = 1.05;  // After a spell in which the tap caught up.
constexpr double kLeastKept = 0.1;

// For how long packets could go on coming, if none were read.
double time_left(Nanos wait, double fill) { return fill > 0 ? wait * (1 - fill) / fill : kLongestSpell; }

// The highest limit under which the demands add up to no more than `room`.
double fair_limit(std::vector<double> demands, double room) {
  std::ranges::sort(demands);
  size_t left = demands.size();
  for (const double demand : demands) {
    if (demand * left > room) return room / left;
    room -= demand;
    --left;
  }
  return demands.empty() ? 0 : demands.back();
}

}  // namespace

std::span<const tap::Lapse> FloodGuard::shed(std::vector<tap::Arrival>& arrivals, Queue queue, Nanos now) {
  lapses_.clear();
  const Nanos wait = arrivals.empty() ? 0 : now - arrivals.front().time;
  const bool steady = now - std::exchange(last_batch_, now) <= kLongestTurn;
  const bool was_watching = std::exchange(watching_, flooded() || queue.fill > kWatchedFill);
  if (!watching_) return lapses_;
  overflowed_ |= queue.overflowing;
  if ((!steady && !flooded()) || !was_watching) {
    begin_spell(wait, now);
    highest_fill_ = queue.fill;
  }
  const bool behind = !queue.drained && (wait > kShortWait || queue.fill > kWatchedFill);
  caught_up_ |= !behind;
  const double spell = time_left(wait, queue.fill) / kSpellsToOverflow;
  if (now - spell_began_ >= std::clamp<double>(spell, kShortestSpell, kLongestSpell)) {
    end_spell(wait, queue.fill, now);
    begin_spell(wait, now);
  }
  count(arrivals);
  read_ += arrivals.size();
  if (flooded() && behind) thin(arrivals);
  passed_ += arrivals.size();
  return lapses_;
}

// Neighbours in a flood are mostly of one chain, so only the first of them is looked up.
void FloodGuard::count(const std::vector<tap::Arrival>& arrivals) {
  chains_.clear();
  std::optional<uint32_t> last_vni;
  tap::Owner owner;
  Demand* demand = nullptr;
  for (const tap::Arrival& arrival : arrivals) {
    if (const auto vni = packet::read_vxlan(arrival.datagram);
        std::exchange(last_vni, vni) != vni || demand == nullptr) {
      owner = owner_of_(arrival.datagram).value_or(tap::Owner{});
      demand = &demands_.try_emplace(owner.chain, Demand{owner.tenant}).first->second;
    }
    ++demand->packets;
    chains_.push_back(owner.chain);
  }
}

void FloodGuard::thin(std::vector<tap::Arrival>& arrivals) {
  size_t kept = 0;
  for (size_t i = 0; i < arrivals.size(); ++i) {
    if (const auto found = thinned_.find(chains_[i]); found != thinned_.end()) {
      Share& share = found->second;
      share.credit += share.kept;
      if (share.credit < 1) {
        note_shed(chains_[i], arrivals[i].time);
        continue;
      }
      --share.credit;
    }
    arrivals[kept++] = arrivals[i];
  }
  arrivals.resize(kept);
}

void FloodGuard::note_shed(ChainId chain, Nanos time) {
  auto lapse = std::ranges::find(lapses_, chain, &tap::Lapse::chain);
  if (lapse == lapses_.end()) lapse = lapses_.insert(lapse, {.from = time, .chain = chain});
  lapse->to = time;
  ++lapse->packets;
}

void FloodGuard::end_spell(Nanos wait, double fill, Nanos now) {
  const double gain = static_cast<double>(first_wait_ - wait) / (now - spell_began_);
  const bool rose = fill > highest_fill_ + kLeastRise;
  if (rose) highest_fill_ = fill;
  const bool in_danger = fill > kDangerousFill || -gain * kHorizon > time_left(wait, fill);
  if (caught_up_) {
    kept_ = std::min(std::max(kept_, (passed_ + 1.0) / (read_ + 1)) * kRise, 1.0);
  } else if (flooded() || (in_danger && gain < kLeastGain && (rose || overflowed_))) {
    // The steps add up to the ground that was lost, however the waits for the CPU fall among the spells.
    const double lost = (kGainInAFlood - gain) * (now - spell_began_) / (wait + time_left(wait, fill));
    kept_ = std::clamp(kept_ * std::exp(-kSteepness * lost), kLeastKept, 1.0);
    if (lost > 0) room_ = 0;
  }
  if (flooded()) share_out(now - spell_began_);
}

void FloodGuard::begin_spell(Nanos wait, Nanos now) {
  spell_began_ = now;
  first_wait_ = wait;
  caught_up_ = overflowed_ = false;
  read_ = passed_ = 0;
  if (!demands_.empty()) demands_.clear();
}

// Holds every tenant to one rate, as high as keeps `kept_` of the spell's packets, and shares a tenant's
// among its chains in the same way. Datagrams of no chain count as one more tenant, and are left for the tap
// to drop.
void FloodGuard::share_out(Nanos spell) {
  std::map<uint64_t, std::vector<double>> by_tenant;
  for (const auto& [chain, demand] : demands_) by_tenant[demand.tenant].push_back(demand.packets);
  std::vector<double> totals;
  totals.reserve(by_tenant.size());
  for (const auto& [tenant, chains] : by_tenant) totals.push_back(std::reduce(chains.begin(), chains.end()));
  room_ = std::max(room_, kept_ * std::reduce(totals.begin(), totals.end()) / spell);
  const double tenant_limit = fair_limit(totals, room_ * spell);

  std::map<uint64_t, double> chain_limits;
  for (const auto& [tenant, chains] : by_tenant) chain_limits[tenant] = fair_limit(chains, tenant_limit);
  thinned_.clear();
  for (const auto& [chain, demand] : demands_) {
    const double limit = chain_limits[demand.tenant];
    if (chain != 0 && limit < demand.packets) thinned_[chain] = {.kept = limit / demand.packets};
  }
}

}  // namespace cw::node

#include "tap/tagger_lanes.h"

#include <algorithm>

namespace cw::tap {
namespace {

using timing::Planner;
using timing::Rate;

// Seconds in which a lane must be able to carry a MAC at the longest hold.
constexpr double kOwnWindow = 1.0;
constexpr double kSharedWindow = 0.4;

// A chain has one queue, so each lane's holds spoil some of the others' carriers. This is the share of the
// time for which all the own lanes together may hold it.
constexpr double kMostHeldForOwn = 0.3;

// The shared lane starves if, after this long, it has had less than this share of the carriers expected.
constexpr Nanos kStarvingAfter = 150 * kMillisecond;
constexpr double kStarvingShare = 0.4;

Rate without(const Rate& whole, const Rate& part) {
  return {std::max(0.0, whole.packets - part.packets), std::max(0.0, whole.spaced - part.spaced),
          std::max(0.0, whole.crowded - part.crowded), whole.steady};
}

}  // namespace

Rate Lanes::shared_rate(Rate chain_rate) const {
  for (const auto& [tag, own] : own_) chain_rate = without(chain_rate, own.rate);
  return chain_rate;
}

Nanos Lanes::time_to_carry(const Planner& planner, const Rate& chain_rate) const {
  const Rate rate = shared_rate(chain_rate);
  return Planner::time_to_carry(planner.plan(rate), rate);
}

size_t Lanes::grant(const Planner& planner, const Rate& chain_rate, const std::vector<SteadyBlock>& steady,
                    size_t most) {
  erase_if(own_, [](const auto& entry) { return !entry.second.opened; });  // Their flows never went on.
  const double needed = planner.fewest_carriers();
  if (needed == 0) return 0;

  const size_t before = own_.size();
  Rate left = shared_rate(chain_rate);
  double held = 0;
  for (const auto& [tag, own] : own_) held += own.share_held;
  for (const SteadyBlock& block : steady) {
    if (own_.size() >= most) break;
    const Rate rest = without(left, block.rate);
    if (block.rate.spaced * kOwnWindow < needed || rest.spaced * kSharedWindow < needed) continue;
    // A slow lane's holds are long, and a fast chain's packets should not wait for those.
    if (Planner::is_fast(chain_rate) && !(Planner::is_fast(block.rate) && Planner::is_fast(rest))) continue;
    const timing::Plan plan = planner.plan(block.rate);
    const double share = Planner::share_held(plan, block.rate);
    if (held + share > kMostHeldForOwn) continue;
    own_.emplace(block.tag, Own{planner.modulator(plan, block.mac, block.last), block.rate, share});
    held += share;
    left = rest;
  }
  return own_.size() - before;
}

timing::Plan Lanes::carry(const Planner& planner, const Rate& chain_rate, const timing::Mac& mac, Nanos last,
                          Nanos now) {
  const Rate rate = shared_rate(chain_rate);
  const timing::Plan plan = planner.plan(rate);
  shared_ = planner.modulator(plan, mac, last);
  shared_began_ = now;
  shared_expected_ = Planner::time_to_carry(plan, rate);
  starving_from_ = own_.empty() ? kForever : now + kStarvingAfter;
  return plan;
}

bool Lanes::shared_is_behind(Nanos now) const {
  if (shared_.done(now)) return false;
  const Nanos elapsed = now - shared_began_;
  return elapsed >= timing::kCarryLimit / 2 ||
         shared_.progress() * shared_expected_ < kStarvingShare * elapsed;
}

std::vector<Tag> Lanes::recall() {
  std::vector<Tag> told;
  for (const auto& [tag, own] : own_) {
    if (own.opened) told.push_back(tag);
  }
  own_.clear();
  starving_from_ = kForever;
  return told;
}

}  // namespace cw::tap

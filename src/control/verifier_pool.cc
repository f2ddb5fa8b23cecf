#include "control/verifier_pool.h"

#include <algorithm>

#include "control/limits.h"

namespace cw::control {
namespace {

constexpr double kIdleCost = 20;

}  // namespace

VerifierPool::VerifierPool(const ClusterState& state, const Roster& roster, Nanos now)
    : state_(state), roster_(roster) {
  for (const std::string& name : state.verifiers()) {
    const ClusterState::Work& work = state.work(name);
    const bool draining = state.draining().contains(name);
    Verifier verifier{
        .name = &name,
        .work = &work,
        .capacity = static_cast<double>(work.capacity_pps == 0 ? kDefaultCapacityPps : work.capacity_pps),
        .open = !draining && roster.steady(name, now)};
    for (const ChainId id : work.chains) verifier.load += cost(id);
    if (verifier.open) open_by_share_.emplace(verifier.share(), verifiers_.size());
    if (verifier.open || (!draining && roster.silence(name, now) <= kSilenceLimit)) {
      by_host_.emplace_back(work.host, verifiers_.size());
    }
    verifiers_.push_back(verifier);
  }
  std::ranges::sort(by_host_);
}

double VerifierPool::cost(ChainId chain) const { return kIdleCost + roster_.pps(chain); }

const VerifierPool::Verifier* VerifierPool::home_of(ChainId chain) const {
  const Verifier* best = nullptr;
  const auto host_of = [](const auto& entry) { return entry.first; };
  for (const auto& [host, index] :
       std::ranges::equal_range(by_host_, state_.placings()[chain].host, {}, host_of)) {
    if (best == nullptr || verifiers_[index].share() < best->share()) best = &verifiers_[index];
  }
  return best;
}

const VerifierPool::Verifier* VerifierPool::least_loaded() const {
  return open_by_share_.empty() ? nullptr : &verifiers_[open_by_share_.begin()->second];
}

void VerifierPool::add_load(const Verifier& verifier, double load) {
  const size_t index = &verifier - verifiers_.data();
  open_by_share_.erase({verifier.share(), index});
  verifiers_[index].load += load;
  if (verifier.open && !verifier.avoided) open_by_share_.emplace(verifier.share(), index);
}

void VerifierPool::avoid(const Verifier& verifier) {
  const size_t index = &verifier - verifiers_.data();
  open_by_share_.erase({verifier.share(), index});
  verifiers_[index].avoided = true;
}

}  // namespace cw::control

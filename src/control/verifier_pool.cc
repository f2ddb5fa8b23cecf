#include "control/verifier_pool.h"

#include <algorithm>
#include <cmath>

#include "control/limits.h"

namespace cw::control {
namespace {

constexpr double kIdleCost = 20;
constexpr double kFewChains = 8;  // A spare may hold this many beyond twice its part.

bool is_available(const VerifierPool::Verifier& verifier) { return verifier.open && !verifier.avoided; }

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
        .open = !draining && roster.steady(name, now),
        .spare = !state.has_taps(work.host),
        .chains = work.chains.size()};
    for (const ChainId id : work.chains) verifier.load += cost(id);
    if (verifier.open && verifier.spare) {
      spares_by_share_.emplace(verifier.share(), verifiers_.size());
      spare_capacity_ += verifier.capacity;
      spare_chains_ += verifier.chains;
    }
    if (verifier.open || (!draining && roster.silence(name, now) <= kSilenceLimit)) {
      by_host_.emplace_back(work.host, verifiers_.size());
    }
    verifiers_.push_back(verifier);
  }
  std::ranges::sort(by_host_);
}

double VerifierPool::cost(ChainId chain) const { return kIdleCost + roster_.pps(chain); }

auto VerifierPool::verifiers_on(ClusterState::HostId host) const {
  return std::ranges::equal_range(by_host_, host, {}, [](const auto& entry) { return entry.first; });
}

const VerifierPool::Verifier* VerifierPool::home_of(ChainId chain) const {
  const Verifier* best = nullptr;
  for (const auto& [host, index] : verifiers_on(state_.placings()[chain].host)) {
    if (best == nullptr || verifiers_[index].share() < best->share()) best = &verifiers_[index];
  }
  return best;
}

const VerifierPool::Verifier* VerifierPool::heir_of(ChainId chain, double room) const {
  const Verifier* entitled = lightest_entitled(chain);
  if (entitled != nullptr && entitled->share(cost(chain)) <= room) return entitled;
  if (const Verifier* stranger = drawn(chain, room)) return stranger;
  return entitled != nullptr ? entitled : drawn(chain, INFINITY);
}

const VerifierPool::Verifier* VerifierPool::lightest_spare() const {
  for (const auto& [share, index] : spares_by_share_) {
    const Verifier& spare = verifiers_[index];
    if (spare.chains < 2 * spare_chains_ * spare.capacity / spare_capacity_ + kFewChains) return &spare;
  }
  return nullptr;
}

const VerifierPool::Verifier* VerifierPool::lightest_entitled(ChainId chain) const {
  const Verifier* best = lightest_spare();
  for (const pb::Tap* tap : taps_of(state_.chain(chain)->chain())) {
    for (const auto& [host, index] : verifiers_on(state_.work(tap->node()).host)) {
      const Verifier& beside = verifiers_[index];
      if (is_available(beside) && (best == nullptr || beside.share() < best->share())) best = &beside;
    }
  }
  return best;
}

// The order is fixed for each chain, so a chain that fails over again shows its key to no new server.
const VerifierPool::Verifier* VerifierPool::drawn(ChainId chain, double room) const {
  constexpr uint64_t kScatter = 0x9e3779b97f4a7c15;
  const size_t first = (chain * kScatter) >> 32;
  for (size_t step = 0; step < verifiers_.size(); ++step) {
    const Verifier& verifier = verifiers_[(first + step) % verifiers_.size()];
    if (!verifier.spare && is_available(verifier) && verifier.share(cost(chain)) <= room) return &verifier;
  }
  return nullptr;
}

void VerifierPool::add_load(const Verifier& verifier, double load) {
  const size_t index = &verifier - verifiers_.data();
  const int chains = load < 0 ? -1 : 1;
  spares_by_share_.erase({verifier.share(), index});
  verifiers_[index].load += load;
  verifiers_[index].chains += chains;
  if (!verifier.spare || !verifier.open) return;
  spare_chains_ += chains;
  if (!verifier.avoided) spares_by_share_.emplace(verifier.share(), index);
}

void VerifierPool::avoid(const Verifier& verifier) {
  const size_t index = &verifier - verifiers_.data();
  spares_by_share_.erase({verifier.share(), index});
  verifiers_[index].avoided = true;
}

}  // namespace cw::control

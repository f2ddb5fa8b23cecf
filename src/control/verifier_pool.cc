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
    const pb::NodeRecord& node = *state.node(name);
    const uint32_t capacity = node.spec().capacity_pps();
    Verifier verifier{.node = &node,
                      .capacity = static_cast<double>(capacity == 0 ? kDefaultCapacityPps : capacity),
                      .open = !node.draining() && roster.steady(name, now)};
    for (const ChainId id : state.work(name).chains) verifier.load += cost(id);
    if (verifier.open) open_by_share_.emplace(verifier.share(), verifiers_.size());
    if (!node.draining() && roster.silence(name, now) <= kSilenceLimit) {
      by_host_.emplace(node.spec().host(), verifiers_.size());
    }
    verifiers_.push_back(verifier);
  }
}

double VerifierPool::cost(ChainId chain) const { return kIdleCost + roster_.pps(chain); }

const VerifierPool::Verifier* VerifierPool::find(const std::string& name) const {
  const auto found = std::ranges::lower_bound(verifiers_, name, {}, &Verifier::name);
  return found != verifiers_.end() && found->name() == name ? &*found : nullptr;
}

const VerifierPool::Verifier* VerifierPool::home_of(const pb::ChainRecord& record) const {
  const Verifier* best = nullptr;
  const auto [begin, end] = by_host_.equal_range(host_of(state_, record));
  for (auto at = begin; at != end; ++at) {
    const Verifier& verifier = verifiers_[at->second];
    if (best == nullptr || verifier.share() < best->share()) best = &verifier;
  }
  return best;
}

bool VerifierPool::is_home(const Verifier& verifier, const pb::ChainRecord& record) const {
  return verifier.node->spec().host() == host_of(state_, record);
}

const VerifierPool::Verifier* VerifierPool::least_loaded() const {
  return open_by_share_.empty() ? nullptr : &verifiers_[open_by_share_.begin()->second];
}

void VerifierPool::move(const pb::ChainRecord& record, const Verifier& to) {
  const double load = cost(record.chain().id());
  if (const Verifier* from = find(record.verifier())) add_load(*from, -load);
  add_load(to, load);
}

void VerifierPool::add_load(const Verifier& verifier, double load) {
  const size_t index = &verifier - verifiers_.data();
  open_by_share_.erase({verifier.share(), index});
  verifiers_[index].load += load;
  if (verifier.open) open_by_share_.emplace(verifier.share(), index);
}

const std::string& host_of(const ClusterState& state, const pb::ChainRecord& record) {
  return state.node(record.chain().exit().node())->spec().host();
}

}  // namespace cw::control

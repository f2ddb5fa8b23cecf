#include "control/verifier_pool.h"

#include <algorithm>
#include <cassert>
#include <ranges>

#include "control/limits.h"

namespace cw::control {
namespace {

constexpr double kIdleCost = 20;
constexpr double kQuietPps = 300;
constexpr double kFewChains = 8;  // A spare may hold this many beyond twice its part.

// Servers with neighbouring names tend to fail together, so they must not stand by for each other.
uint64_t angle_of(const std::string& name) { return std::hash<std::string>()(name); }

}  // namespace

VerifierPool::VerifierPool(const ClusterState& state, const Roster& roster, Nanos now,
                           const std::vector<ChainId>& chains)
    : state_(state), roster_(roster) {
  std::set<ClusterState::HostId> hosts = state.hosts_off_the_edge();
  hosts.merge(state.ledger_hosts());
  for (const ChainId id : chains)
    hosts.insert({state.placing(id).host, state.placing(id).tagger_host,
                  state.work(state.chain(id)->verifier()).host});
  std::vector<const std::string*> names;
  for (const ClusterState::HostId host : hosts)
    std::ranges::copy(state.verifiers_on(host), std::back_inserter(names));
  std::ranges::sort(names, [](const std::string* a, const std::string* b) { return *a < *b; });
  fill(names, now);
}

void VerifierPool::fill(const std::vector<const std::string*>& names, Nanos now) {
  const std::set<ClusterState::HostId> ledger_hosts = state_.ledger_hosts();
  for (const std::string* listed : names) {
    const std::string& name = *listed;
    const ClusterState::Work& work = state_.work(name);
    const bool draining = state_.draining().contains(name);
    const size_t index = verifiers_.size();
    const Verifier& verifier = verifiers_.emplace_back(Verifier{
        .name = &name,
        .work = &work,
        .capacity = static_cast<double>(work.capacity_pps == 0 ? kDefaultCapacityPps : work.capacity_pps),
        .open = !draining && roster_.steady(name, now),
        .spare = state_.is_spare(work.host, ledger_hosts)});
    double load = 0;
    for (const ChainId id : work.chains) {
      load += cost(id);
      if (!verifier.open || !may_hold(verifier, state_.placing(id))) continue;
      const Partner candidate{cost(id), index};
      Partner& partner = partners_.try_emplace(state_.placing(id).pair, candidate).first->second;
      if (candidate.cost < partner.cost) partner = candidate;
    }
    count(verifier, load, std::ssize(work.chains));
    if (verifier.open && verifier.spare) {
      spare_capacity_ += verifier.capacity;
      circle_.emplace_back(angle_of(name), index);
    }
    if (verifier.open || (!draining && roster_.silence(name, now) <= kSilenceLimit)) {
      by_host_.emplace_back(work.host, index);
    }
  }
  std::ranges::sort(by_host_);
  std::ranges::sort(circle_);
}

double VerifierPool::cost(ChainId chain) const { return kIdleCost + roster_.pps(chain); }

const VerifierPool::Verifier& VerifierPool::find(const std::string& name) const {
  const auto name_of = [](const Verifier& verifier) -> const std::string& { return *verifier.name; };
  const auto found = std::ranges::lower_bound(verifiers_, name, {}, name_of);
  assert(found != verifiers_.end() && *found->name == name);
  return *found;
}

std::vector<VerifierPool::Bundle> VerifierPool::bundles(std::vector<ChainId> chains) const {
  const auto pair_of = [&](ChainId id) { return state_.placing(id).pair; };
  std::ranges::sort(chains, {}, [&](ChainId id) { return std::tuple(pair_of(id), -cost(id), id); });
  std::vector<Bundle> bundles;
  for (const ChainId id : chains) {
    if (bundles.empty() || placing(bundles.back()).pair != pair_of(id)) bundles.emplace_back();
    bundles.back().chains.push_back(id);
    bundles.back().load += cost(id);
  }
  std::ranges::sort(bundles, {},
                    [](const Bundle& bundle) { return std::pair(-bundle.load, bundle.chains[0]); });
  return bundles;
}

std::vector<VerifierPool::Bundle> VerifierPool::parts(const Bundle& bundle) const {
  std::vector<Bundle> parts;
  auto next = bundle.chains.begin();
  double rest = bundle.load;
  for (; next + 1 != bundle.chains.end() && roster_.pps(next[1]) >= kQuietPps; ++next) {
    parts.push_back({{*next}, cost(*next)});
    rest -= cost(*next);
  }
  parts.push_back({{next, bundle.chains.end()}, rest});
  return parts;
}

const VerifierPool::Verifier* VerifierPool::home_of(const Bundle& bundle) const {
  const Verifier* best = nullptr;
  for (const auto& [host, index] : verifiers_on(placing(bundle).host)) {
    if (best == nullptr || verifiers_[index].share() < best->share()) best = &verifiers_[index];
  }
  return best;
}

const VerifierPool::Verifier* VerifierPool::partner_of(const Bundle& bundle) const {
  const auto found = partners_.find(placing(bundle).pair);
  return found == partners_.end() ? nullptr : &verifiers_[found->second.verifier];
}

const VerifierPool::Verifier* VerifierPool::heir_of(const Bundle& bundle, const Verifier* owner,
                                                    const Fits& fits) const {
  const auto takes_it = [&](size_t index) {
    const Verifier& heir = verifiers_[index];
    return &heir != owner && heir.available() && fits(heir);
  };
  const std::string& name =
      owner != nullptr ? *owner->name : state_.chain(bundle.chains.front())->chain().exit().node();
  const size_t first =
      std::ranges::upper_bound(circle_, std::pair(angle_of(name), SIZE_MAX)) - circle_.begin();
  for (size_t step = 0; step < circle_.size(); ++step) {
    if (const size_t index = circle_[(first + step) % circle_.size()].second; takes_it(index))
      return &verifiers_[index];
  }
  for (const ClusterState::HostId own : {placing(bundle).host, placing(bundle).tagger_host}) {
    for (const auto& [host, index] : verifiers_on(own)) {
      if (takes_it(index)) return &verifiers_[index];
    }
  }
  return nullptr;
}

const VerifierPool::Verifier* VerifierPool::lightest_spare() const {
  for (const auto& [share, index] : spares_by_share_) {
    const Verifier& spare = verifiers_[index];
    if (spare.chains < 2 * spare_chains_ * spare.capacity / spare_capacity_ + kFewChains) return &spare;
  }
  return nullptr;
}

void VerifierPool::shift(const Bundle& bundle, const Verifier* from, const Verifier& to) {
  if (from != nullptr) count(*from, -bundle.load, -std::ssize(bundle.chains));
  count(to, bundle.load, std::ssize(bundle.chains));
  const Partner moved{cost(bundle.chains.back()), index_of(to)};
  Partner& partner = partners_.try_emplace(placing(bundle).pair, moved).first->second;
  if (moved.cost <= partner.cost) partner = moved;
}

void VerifierPool::count(const Verifier& verifier, double load, ptrdiff_t chains) {
  const size_t index = index_of(verifier);
  spares_by_share_.erase({verifier.share(), index});
  verifiers_[index].load += load;
  verifiers_[index].chains += chains;
  if (!verifier.spare || !verifier.open) return;
  spare_chains_ += chains;
  if (!verifier.avoided) spares_by_share_.emplace(verifier.share(), index);
}

void VerifierPool::avoid(const Verifier& verifier) {
  spares_by_share_.erase({verifier.share(), index_of(verifier)});
  verifiers_[index_of(verifier)].avoided = true;
}

void add_moves(Moves& moves, const VerifierPool::Bundle& bundle, const VerifierPool::Verifier& to,
               uint32_t group) {
  for (const ChainId id : bundle.chains) {
    pb::ControlCommand::Move& move = moves.emplace_back();
    move.set_chain(id);
    move.set_verifier(*to.name);
    move.set_group(group);
  }
}

}  // namespace cw::control

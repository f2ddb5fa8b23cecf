#include "control/placement.h"

#include <algorithm>
#include <cmath>

#include "control/protocol.h"

namespace cw::control {
namespace {

using Bundle = VerifierPool::Bundle;
using Verifier = VerifierPool::Verifier;

constexpr size_t kMaxRepairs = 2000;  // In one command, so that applying it holds up no replica for long.

// An heir must replay a few seconds of each chain that it gets. Given them all at once, it would fall behind.
constexpr double kDrainStepPps = 10'000;  // Of a live verifier's traffic, at each of the controller's ticks.

// A dead verifier's traffic goes to the next heir once one has this much, which it replays in under a second.
constexpr double kPromptlyReplayedPps = 100'000;

// A host's chains share a group, which keeps its verifier's appends few. A new host gets the emptiest group.
class GroupPicker {
 public:
  explicit GroupPicker(const ClusterState& state) : state_(state) {
    if (state.unplaced().empty()) return;
    by_host_.resize(state.servers(), kControlGroup);
    chain_counts_.resize(state.groups().size());
    for (const ClusterState::Placing& placing : state.placings()) {
      if (placing.removed || placing.group == kControlGroup) continue;
      if (by_host_[placing.host] == kControlGroup) by_host_[placing.host] = placing.group;
      ++chain_counts_[placing.group];
    }
  }

  uint32_t pick(const Bundle& bundle) {
    const ClusterState::Placing& placing = state_.placing(bundle.chains.front());
    if (placing.group != kControlGroup) return placing.group;
    uint32_t& group = by_host_[placing.host];
    if (group == kControlGroup)
      group = std::min_element(chain_counts_.begin() + 1, chain_counts_.end()) - chain_counts_.begin();
    chain_counts_[group] += bundle.chains.size();
    return group;
  }

 private:
  const ClusterState& state_;
  std::vector<uint32_t> by_host_;
  std::vector<size_t> chain_counts_;  // By group.
};

class Repairs {
 public:
  Repairs(const ClusterState& state, const Roster& roster, Nanos now, const std::vector<ChainId>& chains)
      : state_(state), pool_(state, roster, now, chains), groups_(state) {}

  // New chains carry nothing yet, so they join their pair however full its verifier is. They may also wait
  // for a home verifier that is still starting.
  void place_new(bool arriving) {
    for (const Bundle& bundle : pool_.bundles({state_.unplaced().begin(), state_.unplaced().end()})) {
      const Verifier* to = pool_.partner_of(bundle);
      const Verifier* home = pool_.home_of(bundle);
      if (to == nullptr && home == nullptr && arriving) continue;
      if (to == nullptr && home != nullptr && home->share(bundle.load) <= kRoom) to = home;
      if (to == nullptr) to = pool_.lightest_spare();
      if (to == nullptr) to = pool_.heir_of(bundle, home, has_room(bundle));
      if (to == nullptr) to = home != nullptr ? home : pool_.heir_of(bundle, nullptr, anyone);
      to != nullptr ? give(bundle, *to) : give_only_a_group(bundle);
    }
  }

  // Stops once it has moved `most_pps`.
  void empty(const std::string& verifier, double most_pps) {
    const Verifier& owner = pool_.find(verifier);
    for (const Bundle& bundle : pool_.bundles({owner.work->chains.begin(), owner.work->chains.end()})) {
      const Verifier* for_all = with_room(owner, bundle);
      for (const Bundle& part : pool_.parts(bundle)) {
        const Verifier* to = for_all != nullptr ? for_all : with_room(owner, part);
        if (to == nullptr)
          to = pool_.heir_of(part, &owner, [&](const Verifier& heir) { return heir.share() <= kRoom; });
        if (to == nullptr) to = least_full(owner, part);
        if (to == nullptr) continue;
        give(part, *to);
        inherited_[to] += part.load;
        most_pps -= part.load;
        if (most_pps <= 0) return;
      }
    }
  }

  Moves take() {
    moves_.resize(std::min(moves_.size(), kMaxRepairs));
    return std::move(moves_);
  }

 private:
  static bool anyone(const Verifier& /*verifier*/) { return true; }
  static VerifierPool::Fits has_room(const Bundle& bundle) {
    return [load = bundle.load](const Verifier& verifier) { return verifier.share(load) <= kRoom; };
  }

  const Verifier* with_room(const Verifier& owner, const Bundle& bundle) const {
    for (const Verifier* near : {pool_.partner_of(bundle), pool_.home_of(bundle)}) {
      if (near != nullptr && near->open && has_room(bundle)(*near)) return near;
    }
    const Verifier* least = nullptr;
    const Verifier* prompt = pool_.heir_of(bundle, &owner, [&](const Verifier& heir) {
      if (!has_room(bundle)(heir)) return false;
      if (least == nullptr || inherited(heir) < inherited(*least)) least = &heir;
      return inherited(heir) == 0 || inherited(heir) + bundle.load <= kPromptlyReplayedPps;
    });
    return prompt != nullptr ? prompt : least;
  }

  double inherited(const Verifier& heir) const {
    const auto found = inherited_.find(&heir);
    return found != inherited_.end() ? found->second : 0;
  }

  // Only when every heir is past kRoom.
  const Verifier* least_full(const Verifier& owner, const Bundle& bundle) const {
    const Verifier* least = nullptr;
    pool_.heir_of(bundle, &owner, [&](const Verifier& heir) {
      if (least == nullptr || heir.share() < least->share()) least = &heir;
      return false;
    });
    return least;
  }

  void give(const Bundle& bundle, const Verifier& to) {
    pool_.shift(bundle, nullptr, to);
    add_moves(moves_, bundle, to, groups_.pick(bundle));
  }

  // It is the group that tells the tenant of a stall.
  void give_only_a_group(const Bundle& bundle) {
    const uint32_t group = groups_.pick(bundle);
    for (const ChainId id : bundle.chains) {
      if (state_.placing(id).group != kControlGroup) continue;
      moves_.emplace_back().set_chain(id);
      moves_.back().set_group(group);
    }
  }

  const ClusterState& state_;
  VerifierPool pool_;
  GroupPicker groups_;
  Moves moves_;
  std::map<const Verifier*, double> inherited_;  // Packets a second, by these moves.
};

}  // namespace

Moves plan_repairs(const ClusterState& state, const Roster& roster, const std::set<std::string>& dead,
                   bool arriving, Nanos now) {
  std::map<std::string, double> to_empty;  // With the most packets a second to take now.
  for (const std::string& name : state.draining()) {
    if (!state.verifiers().contains(name) || state.work(name).chains.empty()) continue;
    to_empty[name] = roster.steady(name, now) ? kDrainStepPps : INFINITY;
  }
  for (const std::string& name : dead) to_empty[name] = INFINITY;
  if (to_empty.empty() && state.unplaced().empty()) return {};

  std::vector<ChainId> chains(state.unplaced().begin(), state.unplaced().end());
  for (const auto& [name, most_pps] : to_empty)
    std::ranges::copy(state.work(name).chains, std::back_inserter(chains));
  Repairs repairs(state, roster, now, chains);
  for (const auto& [name, most_pps] : to_empty) repairs.empty(name, most_pps);
  repairs.place_new(arriving);
  return repairs.take();
}

}  // namespace cw::control

#include "control/placement.h"

#include <algorithm>
#include <span>

#include "control/protocol.h"

namespace cw::control {
namespace {

using Verifier = VerifierPool::Verifier;

// When many verifiers fall silent together, the controller's own links are the likelier fault.
constexpr size_t kFewVerifiers = 3;
constexpr Nanos kMassSilenceLimit = 4 * kSecond;

// One slow replica silences hundreds. Moving their chains would cost the ledger nodes thousands of handshakes
// and claims, and so silence more.
constexpr Nanos kLimitForEachSuspect = 10 * kMillisecond;

// When a large cluster starts, its verifiers take many seconds to get through the replicas' handshakes, which
// also delay the heartbeats of those that have.
constexpr Nanos kArrivalWindow = 2 * kSecond;
constexpr Nanos kArrivalLimit = 60 * kSecond;

constexpr size_t kMaxRepairs = 2000;  // In one command, so that applying it holds up no replica for long.
constexpr size_t kMaxBalancingMoves = 1000;

constexpr double kDrainStepPps = 10'000;  // Of a live verifier's traffic, at each of the controller's ticks.

constexpr Nanos kLongestDoubt = 16 * 60 * kSecond;

// Sorted.
std::span<const ChainId> unreached_by(const Verifier& verifier, const Roster& roster) {
  if (!verifier.open) return {};
  return roster.find(*verifier.name)->unreached;
}

// If not, it may have died with the verifier that had the chain before, and then no other would reach it.
bool exit_heard_since_move(const pb::ChainRecord& record, const Roster& roster) {
  const Roster::Entry* exit = roster.find(record.chain().exit().node());
  return exit != nullptr && exit->revision >= record.revision();
}

pb::ControlCommand::Move move_of(ChainId chain, const Verifier& to, uint32_t group) {
  pb::ControlCommand::Move move;
  move.set_chain(chain);
  move.set_verifier(*to.name);
  move.set_group(group);
  return move;
}

// An heir must replay a few seconds of each chain that it gets. Given them all at once, it would fall behind.
void add_drain_step(const std::set<ChainId>& owned, const Roster& roster, std::vector<ChainId>& chains) {
  double pps = 0;
  for (auto id = owned.begin(); id != owned.end() && pps < kDrainStepPps; ++id) {
    chains.push_back(*id);
    pps += roster.pps(*id);
  }
}

bool still_arriving(const ClusterState& state, const Roster& roster, Nanos now) {
  const auto is_new = [&](const std::string& name) {
    const Roster::Entry* entry = roster.find(name);
    return entry != nullptr && now - entry->first_heard_at < kArrivalWindow;
  };
  return static_cast<size_t>(std::ranges::count_if(state.verifiers(), is_new)) > kFewVerifiers;
}

Nanos silence_limit(const ClusterState& state, const Roster& roster, Nanos now) {
  if (still_arriving(state, roster, now)) return kArrivalLimit;
  size_t overdue = 0;
  Nanos crowd_limit = 0;
  for (const std::string& name : state.verifiers()) {
    // Heartbeats are spread over their period, so count those that are about to pass the limit too, and those
    // that have only just come back.
    if (roster.steady(name, now, kSilenceLimit)) continue;
    if (roster.silence(name, now) <= kMassSilenceLimit) ++overdue;
    if (!state.work(name).chains.empty()) crowd_limit += kLimitForEachSuspect;
  }
  const bool mass = overdue > std::max(kFewVerifiers, state.verifiers().size() / 3);
  return std::clamp(crowd_limit, mass ? kMassSilenceLimit : kSilenceLimit, kArrivalLimit);
}

std::vector<ChainId> stranded_chains(const ClusterState& state, const Roster& roster, Nanos now) {
  std::vector<std::pair<const std::string*, Nanos>> silent;
  std::vector<ChainId> chains(state.unplaced().begin(), state.unplaced().end());
  const auto add_chains_of = [&](const std::string& verifier) {
    const std::set<ChainId>& owned = state.work(verifier).chains;
    chains.insert(chains.end(), owned.begin(), owned.end());
  };
  for (const std::string& name : state.verifiers()) {
    const Nanos silence = roster.silence(name, now);
    if (state.draining().contains(name)) {
      roster.steady(name, now) ? add_drain_step(state.work(name).chains, roster, chains)
                               : add_chains_of(name);
    } else if (silence > kSilenceLimit && !state.work(name).chains.empty()) {
      silent.emplace_back(&name, silence);
    }
  }
  const Nanos limit = silent.empty() ? kSilenceLimit : silence_limit(state, roster, now);
  for (const auto& [name, silence] : silent) {
    if (silence > limit) add_chains_of(*name);
  }
  return chains;
}

// A host's chains share a group, which keeps its verifier's appends few. A new host gets the emptiest group.
class GroupPicker {
 public:
  explicit GroupPicker(const ClusterState& state) : state_(state) {
    if (state.unplaced().empty()) return;
    for (const auto& [id, group] : state.groups()) {
      if (id != kControlGroup) chain_counts_[id] = 0;
    }
    for (const ClusterState::Placing& placing : state.placings()) {
      if (placing.removed || placing.group == kControlGroup) continue;
      by_host_.try_emplace(placing.host, placing.group);
      ++chain_counts_[placing.group];
    }
  }

  uint32_t pick(ChainId chain) {
    const ClusterState::Placing& placing = state_.placings()[chain];
    if (placing.group != kControlGroup) return placing.group;
    const auto [entry, is_new] = by_host_.emplace(placing.host, 0);
    if (is_new) {
      entry->second =
          std::ranges::min_element(chain_counts_, {}, [](auto& count) { return count.second; })->first;
    }
    ++chain_counts_[entry->second];
    return entry->second;
  }

 private:
  const ClusterState& state_;
  std::unordered_map<ClusterState::HostId, uint32_t> by_host_;
  std::map<uint32_t, size_t> chain_counts_;
};

void sort_heaviest_first(std::vector<ChainId>& chains, const VerifierPool& pool) {
  std::ranges::sort(chains, {}, [&](ChainId id) { return std::pair(-pool.cost(id), id); });
}

// Where a chain on a healthy verifier would be better off, or null. Every move but one toward home lowers the
// greater of the two loads, and one toward home leaves room, so with steady loads the moves come to an end.
const Verifier* better_place(const VerifierPool& pool, const BalanceRules& rules, ChainId chain,
                             const Verifier& owner, bool shedding) {
  const double cost = pool.cost(chain);
  const auto evens_out = [&](const Verifier& other) {
    return owner.share() - other.share() > rules.uneven &&
           other.share(cost) <= owner.share() - rules.uneven / 2;
  };
  const bool at_home = pool.is_home(owner, chain);
  const Verifier* home = pool.home_of(chain);
  if (home != nullptr && home->open && !home->avoided && home->share(cost) <= rules.room &&
      (!at_home || evens_out(*home))) {
    return home;
  }
  const bool may_leave = !at_home || (shedding && owner.share() > rules.room);
  const Verifier* heir = may_leave ? pool.heir_of(chain, rules.room) : nullptr;
  return heir != nullptr && evens_out(*heir) ? heir : nullptr;
}

}  // namespace

Moves plan_repairs(const ClusterState& state, const Roster& roster, Nanos now) {
  std::vector<ChainId> chains = stranded_chains(state, roster, now);
  if (chains.empty()) return {};
  VerifierPool pool(state, roster, now);
  GroupPicker groups(state);
  const bool arriving = still_arriving(state, roster, now);
  sort_heaviest_first(chains, pool);

  Moves moves;
  for (const ChainId id : chains) {
    // A new chain may wait for a home verifier that is still starting. One with traffic may not.
    const Verifier* to = pool.home_of(id);
    const bool usable = to != nullptr && (to->open || state.unplaced().contains(id));
    if (!usable && arriving && state.unplaced().contains(id)) continue;
    if (!usable || to->share(pool.cost(id)) > BalanceRules().room) to = pool.heir_of(id, BalanceRules().room);
    if (to == nullptr) continue;
    pool.add_load(*to, pool.cost(id));
    moves.push_back(move_of(id, *to, groups.pick(id)));
    if (moves.size() == kMaxRepairs) break;
  }
  return moves;
}

Moves Balancer::plan(const ClusterState& state, const Roster& roster, Nanos now) {
  std::erase_if(moved_at_, [&](const auto& moved) { return now - moved.second >= rules_.rest; });
  std::erase_if(rescued_at_, [&](const auto& rescued) { return now - rescued.second >= kLongestDoubt; });
  std::erase_if(doubts_, [&](const auto& doubt) { return now - doubt.second.until >= kLongestDoubt; });
  VerifierPool pool(state, roster, now);
  for (const Verifier& verifier : pool.verifiers()) {
    const auto doubt = doubts_.find(*verifier.name);
    if (doubt != doubts_.end() && now < doubt->second.until) pool.avoid(verifier);
  }
  const Moves rescues = rescue(state, roster, pool, now);
  return rescues.empty() ? even_out(state, roster, pool, now) : rescues;
}

// A verifier cannot tell dead taps from its own broken links, so a chain is tried on one other verifier.
Moves Balancer::rescue(const ClusterState& state, const Roster& roster, VerifierPool& pool, Nanos now) {
  Moves moves;
  for (const Verifier& owner : pool.verifiers()) {
    const size_t moves_before = moves.size();
    for (const ChainId id : unreached_by(owner, roster)) {
      if (rescued_at_.contains(id) || !owner.work->chains.contains(id)) continue;
      if (!exit_heard_since_move(*state.chain(id), roster)) continue;
      pool.avoid(owner);
      const Verifier* to = pool.heir_of(id, rules_.room);
      if (to == nullptr || moves.size() == kMaxBalancingMoves) break;
      pool.add_load(*to, pool.cost(id));
      moves.push_back(move_of(id, *to, state.placings()[id].group));
      rescued_at_[id] = now;
    }
    if (moves.size() == moves_before) continue;
    Doubt& doubt = doubts_[*owner.name];
    if (now >= doubt.until) doubt.length = std::clamp(2 * doubt.length, rules_.rest, kLongestDoubt);
    doubt.until = now + doubt.length;
  }
  return moves;
}

Moves Balancer::even_out(const ClusterState& state, const Roster& roster, VerifierPool& pool, Nanos now) {
  Moves moves;
  for (const Verifier& owner : pool.verifiers()) {
    if (!owner.open) continue;
    const std::set<ChainId>& owned = owner.work->chains;
    std::vector<ChainId> chains(owned.begin(), owned.end());
    sort_heaviest_first(chains, pool);
    const bool shedding = owner.share() > rules_.full;
    for (const ChainId id : chains) {
      if (moved_at_.contains(id) || state.placings()[id].removed) continue;
      if (std::ranges::binary_search(unreached_by(owner, roster), id)) continue;
      const Verifier* to = better_place(pool, rules_, id, owner, shedding);
      if (to == nullptr || !roster.steady(*to->name, now, rules_.settle)) continue;
      const bool going_home = pool.is_home(*to, id) && !pool.is_home(owner, id);
      const bool relieves = pool.cost(id) >= owner.load / owned.size() / 2;  // A light chain does not.
      if (!going_home && !relieves) continue;
      pool.add_load(owner, -pool.cost(id));
      pool.add_load(*to, pool.cost(id));
      moves.push_back(move_of(id, *to, state.placings()[id].group));
      moved_at_[id] = now;
      rescued_at_.erase(id);
      if (moves.size() == kMaxBalancingMoves) return moves;
    }
  }
  return moves;
}

}  // namespace cw::control

#include "lab/rig/finding_match.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace cw::lab {
namespace {

using Act = History::Act;
using Told = FindingMatch::Told;

// How far an injection may be from the block that tells of it.
constexpr Nanos kInjectionReach = 3 * kSecond;
constexpr Nanos kCloseBy = 100 * kMillisecond;

// The ways in which acts are dealt to findings. Each gives a valid dealing, so the best one counts.
struct Order {
  bool stated_place_first;
  bool all_at_once;
  bool halves_last;
};

class Matcher {
 public:
  Matcher(const History& history, const std::vector<Verdict>& verdicts, const BlockMap& blocks,
          const CopyGroups& copies)
      : acts_(history.acts),
        allowances_(history.allowances),
        verdicts_(verdicts),
        blocks_(blocks),
        copies_(copies),
        options_(acts_.size()),
        claim_of_(acts_.size()),
        halves_(acts_.size()) {
    for (size_t block = 0; block < verdicts.size(); ++block) {
      for (const Finding& finding : verdicts[block].findings) claims_.push_back({block, &finding});
    }
    for (Claim& claim : claims_) by_connection_[claim.finding->connection].push_back(&claim);
    for (size_t act = 0; act < acts_.size(); ++act) acts_of_[acts_[act].connection].push_back(act);
  }

  // Each act gets the finding of its own time before any reaches for a neighbour's, and what findings state
  // comes before what they only list.
  FindingMatch match(Order order) {
    for (const bool optional_too : {false, true}) {
      optional_too_ = optional_too || order.all_at_once;
      place_all(states, 0);
      for (const Nanos reach : {kCloseBy, kLongestWait}) {
        place_all(states, reach);
        if (order.halves_last) continue;
        if (order.stated_place_first) regroup_all(states, reach);
        regroup_all(allows, reach);
      }
      place_all(allows, kLongestWait);
      if (order.halves_last) regroup_all(allows, kLongestWait);
    }

    for (size_t act = 0; act < acts_.size(); ++act) {
      if (claim_of_[act] == nullptr && !halves_[act].any()) complete(act);
    }

    FindingMatch match;
    for (size_t act = 0; act < acts_.size(); ++act) {
      const Claim* claim = claim_of_[act];
      const bool exact = claim != nullptr && states(*claim->finding, acts_[act].kind, acts_[act].where);
      match.acts.push_back(exact                                    ? Told::kExactly
                           : claim != nullptr || halves_[act].any() ? Told::kOtherwise
                                                                    : Told::kNot);
    }
    for (const Claim& claim : claims_) {
      if (claim.room() == 0) continue;
      match.unfounded.push_back({claim.block, *claim.finding});
      match.unfounded.back().finding.packets = claim.room();
    }
    return match;
  }

 private:
  struct Claim {
    size_t block;
    const Finding* finding;
    std::vector<size_t> acts;
    uint32_t regrouped = 0;  // Packets that halves of acts explain.
    size_t search = 0;       // The last that visited it.

    size_t room() const { return finding->packets - acts.size() - regrouped; }
  };

  // An act is one packet missing, one extra, or both. These say which have been told apart from the other.
  struct Halves {
    bool missing = false;
    bool extra = false;

    bool any() const { return missing || extra; }
  };

  using Fits = bool (*)(const Finding&, Kind, std::string_view);

  void place_all(Fits fits, Nanos reach) {
    for (size_t act = 0; act < acts_.size(); ++act) list_options(act, fits, reach);
    for (size_t act = 0; act < acts_.size(); ++act) {
      if (claim_of_[act] == nullptr && !halves_[act].any() && in_turn(act)) place(act, ++searches_);
    }
  }

  void regroup_all(Fits fits, Nanos reach) {
    for (Claim& claim : claims_) {
      while (claim.room() > 0 && regroup(claim, fits, reach)) ++claim.regrouped;
    }
  }

  bool in_place(const Act& act, size_t block, Nanos reach) const {
    const Verdict& told = verdicts_[block];
    const size_t home = act.packet == History::kNoPacket ? BlockMap::kNoBlock : blocks_.block_of(act.packet);
    if (home != BlockMap::kNoBlock && in_range(told, verdicts_[home])) return true;
    if (act.kind == Kind::kInject) return blocks_.near(act, block, std::min(reach, kInjectionReach));
    if (!blocks_.near(act, block, reach)) return false;
    return home == BlockMap::kNoBlock || (!same_flow(told, verdicts_[home]) && !vouches(verdicts_[home]));
  }

  // Whether lapses at the act's hop follow one another from its time to the block's. Each packet that they
  // lost may then have taken the next one's excuse.
  bool shares_lapses(const Act& act, size_t block) const {
    Nanos reached = act.time;
    for (const History::Allowance& each : allowances_) {
      if (each.place >= act.from && each.place <= act.to && (each.unlogged || act.kind != Kind::kReroute) &&
          each.from <= reached + kLongestWait)
        reached = std::max(reached, std::min(each.to, verdicts_[block].first_time));
    }
    return act.kind != Kind::kInject && reached > act.time && verdicts_[block].first_time > act.time &&
           reached + kLongestWait >= verdicts_[block].first_time;
  }

  bool near_range(const Act& act, size_t block, Nanos reach) const {
    const Verdict& told = verdicts_[block];
    if (blocks_.near(act, block, reach)) return true;
    return told.blocks_before > 0 &&
           std::ranges::any_of(std::views::iota(size_t{0}, block), [&](size_t other) {
             return in_range(told, verdicts_[other]) && blocks_.near(act, other, 0);
           });
  }

  // The likeliest come first: findings that name its connection, and of those its own block's.
  void list_options(size_t index, Fits fits, Nanos reach) {
    const Act& act = acts_[index];
    options_[index].clear();
    for (const std::optional<Connection>& named :
         {std::optional(act.connection), std::optional<Connection>()}) {
      for (Claim* claim : by_connection_[named]) {
        const bool far = !named && reach == kLongestWait && shares_lapses(act, claim->block);
        if (fits(*claim->finding, act.kind, act.where) &&
            in_place(act, claim->block, far ? kForever / 4 : reach))
          options_[index].push_back(claim);
      }
    }
    std::ranges::stable_partition(options_[index],
                                  [&](const Claim* claim) { return blocks_.near(act, claim->block, 0); });
  }

  // Finds room for the act, if need be by moving others.
  bool place(size_t act, size_t search) {
    const auto take = [&](Claim& claim, size_t& slot) {
      slot = act;
      claim_of_[act] = &claim;
      return true;
    };
    for (Claim* claim : options_[act]) {
      if (claim->room() > 0) return take(*claim, claim->acts.emplace_back());
    }
    for (Claim* claim : options_[act]) {
      if (std::exchange(claim->search, search) == search) continue;
      for (size_t& other : claim->acts) {
        if (place(other, search)) return take(*claim, other);
      }
    }
    return false;
  }

  bool among_copies(const Act& act) const {
    return act.packet != History::kNoPacket && copies_.of(act.packet).may_cancel;
  }

  // Whether another act of its connection, there and then, may be taken for its other half.
  bool crowded(const Act& act) const {
    return std::ranges::any_of(acts_of_.at(act.connection), [&](size_t index) {
      const Act& other = acts_[index];
      const bool complements = other.kind != act.kind || act.kind == Kind::kModify;
      // A rerouted copy whose return made up for another's loss is only missing, on the link that it left.
      const bool same_hop =
          other.where == act.where || (other.kind == Kind::kReroute && act.kind != Kind::kDrop &&
                                       other.from == act.from && among_copies(other));
      return &other != &act && complements && same_hop && std::abs(other.time - act.time) < kLongestWait;
    });
  }

  // Acts that must be told have their turn before those that may have been cancelled.
  bool in_turn(size_t act) const {
    return optional_too_ || !(acts_[act].optional || among_copies(acts_[act]));
  }

  std::optional<size_t> find_half(const Claim& claim, bool Halves::* half, Fits fits, Nanos reach) const {
    const Finding& finding = *claim.finding;
    const Kind without = half == &Halves::missing ? Kind::kInject : Kind::kDrop;
    if (finding.kind == without) return std::nullopt;
    std::optional<size_t> found;
    for (size_t index = 0; index < acts_.size(); ++index) {
      const Act& act = acts_[index];
      if (act.kind == without || claim_of_[index] != nullptr || halves_[index].*half ||
          (finding.connection && *finding.connection != act.connection))
        continue;
      const bool nearby = near_range(act, claim.block, reach);
      const bool same_place = fits(finding, finding.kind, act.where);
      if (fits == states && !same_place && act.kind != Kind::kReroute) continue;
      if (!(among_copies(act) ? nearby || in_place(act, claim.block, reach)
                              : nearby && same_place && crowded(act)))
        continue;
      if (in_turn(index)) return index;
      found = index;
    }
    return found;
  }

  // A drop or an injection that has a modification to itself may share it with its opposite.
  void complete(size_t index) {
    const Act& act = acts_[index];
    for (Claim* claim : by_connection_[act.connection]) {
      if (!states(*claim->finding, Kind::kModify, act.where) || !near_range(act, claim->block, kLongestWait))
        continue;
      for (const size_t other : claim->acts) {
        const Kind kind = acts_[other].kind;
        const bool opposite = (act.kind == Kind::kDrop && kind == Kind::kInject) ||
                              (act.kind == Kind::kInject && kind == Kind::kDrop);
        if (!opposite || acts_[other].where != act.where || halves_[other].any()) continue;
        halves_[other] = halves_[index] = {true, true};
        return;
      }
    }
  }

  // Explains one packet of a finding by halves of acts that, together, leave the same evidence.
  bool regroup(const Claim& claim, Fits fits, Nanos reach) {
    const Finding& finding = *claim.finding;
    const auto missing = find_half(claim, &Halves::missing, fits, reach);
    const auto extra = find_half(claim, &Halves::extra, fits, reach);
    if (!(missing && in_turn(*missing)) && !(extra && in_turn(*extra))) return false;

    // A copy that a function blocked or a tap lost, and another that was added, look like a reroute.
    const bool needs_missing = finding.kind != Kind::kInject &&
                               !(finding.kind == Kind::kReroute && extra && among_copies(acts_[*extra]));
    if ((needs_missing && !missing) || (finding.kind != Kind::kDrop && !extra)) return false;
    if (missing) halves_[*missing].missing = true;
    if (extra) halves_[*extra].extra = true;
    return true;
  }

  const std::vector<Act>& acts_;
  const std::vector<History::Allowance>& allowances_;
  const std::vector<Verdict>& verdicts_;
  const BlockMap& blocks_;
  const CopyGroups& copies_;
  std::vector<Claim> claims_;
  std::map<std::optional<Connection>, std::vector<Claim*>> by_connection_;
  std::map<Connection, std::vector<size_t>> acts_of_;
  std::vector<std::vector<Claim*>> options_;  // These three are by act.
  std::vector<Claim*> claim_of_;
  std::vector<Halves> halves_;
  size_t searches_ = 0;
  bool optional_too_ = false;
};

}  // namespace

FindingMatch match_findings(const History& history, const std::vector<Verdict>& verdicts,
                            const BlockMap& blocks, const CopyGroups& copies) {
  std::optional<std::pair<size_t, FindingMatch>> best;
  for (unsigned bits = 0; bits < 6 && (!best || best->first > 0); ++bits) {
    const Order order{(bits & 1) != 0 && bits < 4, bits % 4 >= 2 || bits == 5, bits >= 4};
    FindingMatch match = Matcher(history, verdicts, blocks, copies).match(order);
    size_t flaws = match.unfounded.size();
    for (size_t act = 0; act < history.acts.size(); ++act) {
      const Act& each = history.acts[act];
      const bool may_cancel = each.packet != History::kNoPacket && copies.of(each.packet).may_cancel;
      flaws += match.acts[act] == Told::kNot && !each.optional && !may_cancel;
    }
    if (!best || flaws < best->first) best = {flaws, std::move(match)};
  }
  return std::move(best->second);
}

}  // namespace cw::lab

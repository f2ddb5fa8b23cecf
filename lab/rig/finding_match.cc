#include "lab/rig/finding_match.h"

#include <algorithm>
#include <ranges>

#include "lab/check/matching.h"

namespace cw::lab {
namespace {

using Act = History::Act;
using Told = FindingMatch::Told;

// How far an injection may be from the block that tells of it.
constexpr Nanos kInjectionReach = 3 * kSecond;
constexpr Nanos kLatestReturn = 30 * kSecond + kLongestWait;

// An act leaves one packet missing at a hop, one extra, or both.
enum Half : uint8_t { kMissing, kExtra };

bool has(Kind kind, Half half) { return kind != (half == kMissing ? Kind::kInject : Kind::kDrop); }
bool has_both(Kind kind) { return has(kind, kMissing) && has(kind, kExtra); }

// The tap that a missing packet did not reach, or that an extra one did not come from. None for a function's.
std::string_view tap_beside(Kind kind, std::string_view where, Half half) {
  if (kind == Kind::kReroute)
    return half == kMissing ? where.substr(0, where.find(',')) : where.substr(where.rfind(',') + 1);
  const size_t arrow = where.find('>');
  if (!has(kind, half) || arrow == std::string_view::npos) return {};
  return half == kMissing ? where.substr(arrow + 1) : where.substr(0, arrow);
}

// Whether a reading of the finding has that half on the same link as the act.
bool shares(const Finding& finding, const Act& act, Half half) {
  const auto fits = [&](const Alternative& reading) {
    return tap_beside(reading.kind, reading.where, half) == tap_beside(act.kind, act.where, half);
  };
  return has(finding.kind, half) &&
         (fits({finding.kind, finding.where}) || std::ranges::any_of(finding.others, fits));
}

class Matcher {
 public:
  Matcher(const History& history, const std::vector<Verdict>& verdicts, const BlockMap& blocks,
          const CopyGroups& copies)
      : packets_(history.packets),
        acts_(history.acts),
        allowances_(history.allowances),
        verdicts_(verdicts),
        blocks_(blocks),
        copies_(copies),
        links_of_act_(acts_.size()) {
    for (size_t act = 0; act < acts_.size(); ++act) acts_of_[acts_[act].connection].push_back(act);
    for (const Act& act : acts_) hidden_for_.push_back(hidden_for(act));
    for (size_t block = 0; block < verdicts.size(); ++block) {
      for (const Finding& finding : verdicts[block].findings) add_claim(block, finding);
    }
  }

  // Each packet of a finding needs a half of its own, or one of each if it gives no reading with fewer. So
  // does each sequel, which may be the other half of a finding's act. However the halves pair up, no more
  // packets are counted than there were acts.
  std::vector<FindingMatch::Unfounded> unfounded() const {
    Matching halves;
    for (size_t half = 0; half < 2 * acts_.size(); ++half) halves.add_table(1);
    std::vector<FindingMatch::Unfounded> unfounded;
    std::map<std::optional<Connection>, int64_t> uncounted;  // Acts by connection, and all of them.
    for (const Act& act : acts_) ++uncounted[act.connection], ++uncounted[std::nullopt];
    const auto count = [&](const std::optional<Connection>& connection) {
      return --uncounted[std::nullopt] >= 0 && (!connection || --uncounted[connection] >= 0);
    };
    for (const auto& [block, finding, links] : claims_) {
      std::array<std::vector<size_t>, 2> needs;
      const bool needs_both =
          has_both(finding->kind) && std::ranges::all_of(finding->others, has_both, &Alternative::kind);
      for (const Link& link : links) {
        // The halves of a lone act are told together, so its missing one stands for both.
        if (needs_both || link.half == kMissing || !has_both(acts_[link.act].kind) || link.apart)
          needs.at(needs_both ? link.half : 0).push_back(2 * link.act + link.half);
      }
      uint32_t left = finding->packets;
      while (left > 0 && halves.seat(needs[0]) && (!needs_both || halves.seat(needs[1])) &&
             count(finding->connection))
        --left;
      if (left == 0) continue;
      unfounded.push_back({block, *finding, !links.empty()});
      unfounded.back().finding.packets = left;
      unfounded.back().finding.sequels = 0;
    }
    for (const auto& [block, finding, links] : claims_) {
      std::vector<size_t> any;
      any.reserve(links.size());
      for (const Link& link : links) any.push_back(2 * link.act + link.half);
      uint32_t left = finding->sequels;
      while (left > 0 && halves.seat(any)) --left;
      if (left == 0) continue;
      unfounded.push_back({block, *finding, !links.empty()});
      unfounded.back().finding.packets = 0;
      unfounded.back().finding.sequels = left;
    }
    return unfounded;
  }

  // Each act needs a packet of a finding. A modification or a reroute may tell of an injection besides, and a
  // reroute of a copy that got another envelope.
  std::vector<Told> told(std::span<const size_t> order) const {
    Matching any;
    Matching exact;
    for (const Claim& claim : claims_) {
      const uint32_t shown = claim.finding->packets + claim.finding->sequels;
      any.add_table(shown);
      any.add_table(has_both(claim.finding->kind) ? shown : 0);
      exact.add_table(shown);
    }
    std::vector<Told> told(acts_.size());
    for (const size_t index : order) {
      const Act& act = acts_[index];
      std::vector<size_t> places;
      std::vector<size_t> stated;
      for (const auto& [claim, apart] : links_of_act_[index]) {
        const Kind shown = claims_[claim].finding->kind;
        const bool besides =
            apart && (act.kind == Kind::kInject ? has_both(shown)
                                                : act.kind == Kind::kModify && shown == Kind::kReroute &&
                                                      copies_.of(act.packet).packets > 1);
        places.push_back(2 * claim + besides);
        if (apart && act.kind == Kind::kModify && may_be_only_extra(act)) places.push_back(2 * claim + 1);
        if (states(*claims_[claim].finding, act.kind, act.where)) stated.push_back(claim);
      }
      if (any.seat(std::move(places)))
        told[index] = exact.seat(std::move(stated)) ? Told::kExactly : Told::kOtherwise;
    }
    return told;
  }

 private:
  // A half that a finding may be about. It is `apart` if the logs may pair it with another act's.
  struct Link {
    size_t act;
    Half half;
    bool apart;
  };

  struct Claim {
    size_t block;
    const Finding* finding;
    std::vector<Link> links;
  };

  // A copy that is missing from an unbroken stream need show only as that ends.
  Nanos hidden_for(const Act& act) const {
    if (!has(act.kind, kMissing)) return 0;
    const size_t last = copies_.stream_after(act.packet, act.to).back();
    return last == act.packet ? 0 : std::max<Nanos>(packets_[last].last_seen - act.time, 0);
  }

  void add_claim(size_t block, const Finding& finding) {
    claims_.push_back({block, &finding});
    if (finding.connection && !acts_of_.contains(*finding.connection)) return;
    if (finding.connection) {
      for (const size_t act : acts_of_.at(*finding.connection)) link(act);
    } else {
      for (size_t act = 0; act < acts_.size(); ++act) link(act);
    }
  }

  // To the last claim.
  void link(size_t index) {
    auto& [block, finding, links] = claims_.back();
    const Act& act = acts_[index];
    const bool allowed = allows(*finding, act.kind, act.where);
    const auto is_shared = [&](Half half) {
      return has(act.kind, half) && shares(*claims_.back().finding, act, half);
    };
    if (!allowed && !is_shared(kMissing) && !is_shared(kExtra)) return;
    const bool far = !finding->connection && shares_lapses(act, block);
    const Nanos hidden = verdicts_[block].last_time >= act.time ? hidden_for_[index] : 0;
    const bool placed = in_place(act, block, far ? kForever / 4 : kLongestWait + hidden);
    const bool apart =
        (placed || near_range(act, block, kLongestWait)) && (among_copies(act) || crowded(act));
    const size_t before = links.size();
    for (const Half half : {kMissing, kExtra}) {
      if (has(act.kind, half) && (allowed ? placed || apart : apart && is_shared(half)))
        links.push_back({index, half, apart});
    }
    if (links.size() > before) links_of_act_[index].emplace_back(claims_.size() - 1, apart);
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

  // Whether it is of a copy, and a lapse at its link may have excused its missing half.
  bool may_be_only_extra(const Act& act) const {
    return copies_.of(act.packet).packets > 1 &&
           std::ranges::any_of(allowances_, [&](const History::Allowance& each) {
             return each.place >= act.from && each.place <= act.to && act.time + kLongestWait >= each.from &&
                    act.time - kVerifierSlack <= each.to;
           });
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
      // A copy with another envelope still has the bytes of one that went missing above.
      // In a stream, that shows only as the stream ends.
      const Nanos later = act.time - other.time;
      const bool turns_up =
          act.kind == Kind::kModify && has(other.kind, kMissing) && other.from < act.from &&
          &copies_.of(other.packet) == &copies_.of(act.packet) &&
          (copies_.of(act.packet).stream || (later > -kLongestWait && later < kLatestReturn));
      return turns_up || (&other != &act && complements && same_hop && later > -kLongestWait &&
                          later < kLongestWait + hidden_for_[index]);
    });
  }

  const std::vector<History::Packet>& packets_;
  const std::vector<Act>& acts_;
  const std::vector<History::Allowance>& allowances_;
  const std::vector<Verdict>& verdicts_;
  const BlockMap& blocks_;
  const CopyGroups& copies_;
  std::map<Connection, std::vector<size_t>> acts_of_;
  std::vector<Nanos> hidden_for_;  // By act.
  std::vector<Claim> claims_;
  std::vector<std::vector<std::pair<size_t, bool>>> links_of_act_;  // Claims, and whether `apart`.
};

}  // namespace

FindingMatch match_findings(const History& history, const std::vector<Verdict>& verdicts,
                            const BlockMap& blocks, const CopyGroups& copies, std::span<const size_t> order) {
  const Matcher matcher(history, verdicts, blocks, copies);
  return {matcher.told(order), matcher.unfounded()};
}

}  // namespace cw::lab

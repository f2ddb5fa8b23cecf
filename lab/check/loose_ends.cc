#include "lab/check/loose_ends.h"

#include "lab/check/findings.h"

namespace cw::lab {
namespace {

// How far a packet may be from the verdict that tells of it: a paused tap or a long hold may lie between
// them.
constexpr Nanos kReach = 10 * kSecond;

// How long after a packet's block that verdict may be read, as a stray that a replay finds is.
constexpr Nanos kPatience = 30 * kSecond;

constexpr Nanos kInjectionReach = 5 * kSecond;

}  // namespace

bool describes(const Finding& finding, Kind kind, size_t hop, const PathSettings& path) {
  return allows(finding, kind, kind == Kind::kReroute ? path.functions[hop].name : path.link_name(hop));
}

bool describes(const Finding& finding, const Departure& packet, const PathSettings& path) {
  if (packet.fate != Fate::kLost && packet.fate != Fate::kUnsure)
    return describes(finding, kind_of(packet.fate), packet.hop, path);
  return finding.kind == Kind::kDrop ||
         std::ranges::count(finding.others, Kind::kDrop, &Alternative::kind) > 0;
}

bool within_reach(const Injection& injection, const Verdict& verdict) {
  return injection.time > verdict.first_time - kInjectionReach &&
         injection.time < verdict.last_time + kInjectionReach;
}

bool LooseEnds::add(const Verdict& verdict, uint64_t connection) {
  const auto ends_here = [&](const Verdict& told) {
    return same_flow(told, verdict) && told.block + told.blocks_after == verdict.block;
  };
  if (vouches(verdict)) return std::ranges::none_of(ranged_, ends_here);
  const auto is_first = [&](const Doubted& earlier) {
    return same_flow(earlier.verdict, verdict) &&
           earlier.verdict.block + verdict.blocks_before == verdict.block;
  };
  const bool first_doubted = verdict.blocks_before == 0 || std::ranges::any_of(doubted_, is_first);
  doubted_.push_back({verdict, connection});
  doubted_.back().verdict.findings = {};
  if (verdict.blocks_after > 0) ranged_.push_back(doubted_.back().verdict);
  return first_doubted;
}

// The blocks that may hold the packet, and are not vouched for.
std::vector<const Verdict*> LooseEnds::homes_of(const Departure& packet) const {
  const std::vector<uint64_t> kin = ids_.kin(packet.connection);
  std::vector<const Verdict*> homes;
  for (const Doubted& home : doubted_) {
    const bool holds = home.connection == 0
                           ? home.verdict.flow != kStrayFlow
                           : ((home.connection ^ packet.connection) & ids_.flow_mask()) == 0 ||
                                 std::ranges::binary_search(kin, home.connection);
    if (holds && packet.may_be_in(home.verdict.first_time, home.verdict.last_time))
      homes.push_back(&home.verdict);
  }
  return homes;
}

bool LooseEnds::pair(const Departure& packet) {
  std::optional<std::vector<const Verdict*>> homes;
  std::vector<Paired*> near;
  Choices choices;
  for (size_t index = 0; index < claims_.size(); ++index) {
    Paired& claim = claims_[index];
    const Verdict& told = claim.verdict;
    if (claim.hopeless || (claim.connection != 0 && claim.connection != packet.connection) ||
        !packet.may_be_in(told.first_time - kReach, told.last_time + kReach))
      continue;
    if (!homes) homes = homes_of(packet);
    const auto may_stand_for = [&](const Verdict* home) {
      return in_range(told, *home) || !same_flow(told, *home);
    };
    if (packet.marks.judged && !packet.recorded && std::ranges::none_of(*homes, may_stand_for)) continue;
    near.push_back(&claim);
    if (describes(claim.finding, packet, path_)) choices.push_back(first_claim_ + index);
  }
  return place(choices, near);
}

bool LooseEnds::pair(const Injection& unreported) {
  std::vector<Paired*> near;
  Choices choices;
  for (size_t index = 0; index < claims_.size(); ++index) {
    Paired& claim = claims_[index];
    if (!within_reach(unreported, claim.verdict) || !names(claim.finding, unreported.connection)) continue;
    near.push_back(&claim);
    if (describes(claim.finding, Kind::kInject, unreported.hop, path_))
      choices.push_back(first_claim_ + index);
  }
  return place(choices, near);
}

// No claim ever gains room, so those of a search that failed need never be searched again.
bool LooseEnds::place(const Choices& choices, const std::vector<Paired*>& near) {
  std::vector<Paired*> searched;
  if (!find_room(choices, searched)) {
    for (Paired* claim : near) claim->touched = true;
    return false;
  }
  for (Paired* claim : searched) claim->hopeless = false;
  return true;
}

// Gives an event to a claim with room, or to one whose earlier event can be moved on in the same way.
bool LooseEnds::find_room(const Choices& choices, std::vector<Paired*>& searched) {
  const auto give = [&](Paired& claim) {
    if (choices.size() > 1) claim.movable.insert(choices);
    return true;
  };
  const size_t first = searched.size();
  for (const uint64_t number : choices) {
    Paired* claim = number < first_claim_ ? nullptr : &claims_[number - first_claim_];
    if (claim == nullptr || claim->hopeless) continue;
    if (claim->finding.packets > 0) {
      --claim->finding.packets;
      claim->touched = true;
      return give(*claim);
    }
    claim->hopeless = true;
    searched.push_back(claim);
  }
  for (size_t index = first, end = searched.size(); index < end; ++index) {
    Paired& claim = *searched[index];
    for (auto event = claim.movable.begin(); event != claim.movable.end();
         event = claim.movable.upper_bound(*event)) {
      if (!find_room(*event, searched)) continue;
      claim.movable.erase(event);
      return give(claim);
    }
  }
  return false;
}

void LooseEnds::settle(Nanos before, const std::function<void(const Departure&)>& take_packet,
                       const std::function<void(const Claim&)>& take_claim) {
  const Nanos forgotten = before - kPatience - kReach - kSecond;
  for (; !packets_.empty() && packets_.front().latest < before - kPatience; packets_.pop_front()) {
    packets_.front().marks.reported = pair(packets_.front());
    take_packet(packets_.front());
  }
  for (; !claims_.empty() && claims_.front().verdict.last_time < forgotten; claims_.pop_front()) {
    if (claims_.front().finding.packets > 0) take_claim(claims_.front());
    ++first_claim_;
  }
  while (!doubted_.empty() && doubted_.front().verdict.last_time < forgotten) doubted_.pop_front();
  while (!ranged_.empty() && ranged_.front().last_time < forgotten) ranged_.pop_front();
}

}  // namespace cw::lab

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

void LooseEnds::add(Claim claim) {
  claims_.push_back({std::move(claim)});
  ++round_;
}

bool LooseEnds::may_lie_in(const Departure& packet, const Verdict& told) const {
  if (!packet.marks.judged) return true;
  return std::ranges::any_of(doubted_, [&](const Doubted& home) {
    const bool holds = home.connection == 0 ? home.verdict.flow != kStrayFlow
                                            : ((home.connection ^ packet.connection) & flow_mask_) == 0;
    return holds && packet.may_be_in(home.verdict.first_time, home.verdict.last_time) &&
           (in_range(told, home.verdict) || !same_flow(told, home.verdict));
  });
}

bool LooseEnds::fits(const Departure& packet, Claim& claim) const {
  if ((claim.connection != 0 && claim.connection != packet.connection) ||
      !packet.may_be_in(claim.verdict.first_time - kReach, claim.verdict.last_time + kReach) ||
      !may_lie_in(packet, claim.verdict))
    return false;
  claim.touched = true;
  return describes(claim.finding, packet, path_);
}

bool LooseEnds::fits(const Injection& injection, Claim& claim) const {
  if (!within_reach(injection, claim.verdict) || !names(claim.finding, injection.connection)) return false;
  claim.touched = true;
  return describes(claim.finding, Kind::kInject, injection.hop, path_);
}

bool LooseEnds::pair(const Event& event) {
  const bool paired = find_room(event);
  round_ += paired;
  return paired;
}

// Gives the event to a claim with room, or to one whose earlier event can be moved on in the same way.
bool LooseEnds::find_room(const Event& event) {
  std::vector<Paired*> full;
  for (Paired& claim : claims_) {
    if (claim.searched == round_ || !std::visit([&](const auto& each) { return fits(each, claim); }, event))
      continue;
    if (claim.finding.packets > 0) {
      --claim.finding.packets;
      claim.events.push_back(event);
      return true;
    }
    claim.searched = round_;
    full.push_back(&claim);
  }
  for (Paired* claim : full) {
    const auto moved =
        std::ranges::find_if(claim->events, [&](const Event& each) { return find_room(each); });
    if (moved == claim->events.end()) continue;
    *moved = event;
    return true;
  }
  return false;
}

void LooseEnds::settle(Nanos before, const std::function<void(const Departure&)>& take_packet,
                       const std::function<void(const Claim&)>& take_claim) {
  const Nanos forgotten = before - kPatience - kReach - kSecond;
  for (; !packets_.empty() && packets_.front().latest < before - kPatience; packets_.pop_front()) {
    packets_.front().marks.reported = pair(Event(packets_.front()));
    take_packet(packets_.front());
  }
  for (; !claims_.empty() && claims_.front().verdict.last_time < forgotten; claims_.pop_front()) {
    if (claims_.front().finding.packets > 0) take_claim(claims_.front());
  }
  while (!doubted_.empty() && doubted_.front().verdict.last_time < forgotten) doubted_.pop_front();
  while (!ranged_.empty() && ranged_.front().last_time < forgotten) ranged_.pop_front();
}

}  // namespace cw::lab

#include "lab/check/loose_ends.h"

#include "lab/check/findings.h"

namespace cw::lab {
namespace {

// How far a packet may be from the verdict that tells of it: a paused tap or a long hold may lie between
// them.
constexpr Nanos kReach = 10 * kSecond;

// How long after a packet's block that verdict may be read, as a stray that a replay finds is.
constexpr Nanos kPatience = 30 * kSecond;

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

bool LooseEnds::add(const Verdict& verdict, uint64_t connection) {
  if (vouches(verdict))
    return std::ranges::none_of(ranged_, [&](const Verdict& told) { return in_range(told, verdict); });
  const auto before = [&](const Doubted& earlier) { return in_range(verdict, earlier.verdict); };
  const bool all_doubted =
      verdict.blocks_before == 0 || std::ranges::count_if(doubted_, before) == verdict.blocks_before;
  doubted_.push_back({verdict, connection});
  doubted_.back().verdict.findings = {};
  if (verdict.blocks_after > 0) ranged_.push_back(doubted_.back().verdict);
  return all_doubted;
}

bool LooseEnds::may_lie_in(const Departure& packet, const Verdict& told) const {
  if (!packet.marks.judged) return true;
  return std::ranges::any_of(doubted_, [&](const Doubted& home) {
    const bool holds = home.verdict.flow == kPoolFlow ||
                       (home.connection != 0 && ((home.connection ^ packet.connection) & flow_mask_) == 0);
    return holds && packet.may_be_in(home.verdict.first_time, home.verdict.last_time) &&
           (in_range(told, home.verdict) || !same_flow(told, home.verdict));
  });
}

void LooseEnds::pair(Departure& packet) {
  for (Claim& claim : claims_) {
    if (claim.finding.packets == 0 || (claim.connection != 0 && claim.connection != packet.connection) ||
        !packet.may_be_in(claim.verdict.first_time - kReach, claim.verdict.last_time + kReach) ||
        !may_lie_in(packet, claim.verdict))
      continue;
    claim.touched = true;
    if (!describes(claim.finding, packet, path_)) continue;
    --claim.finding.packets;
    packet.marks.reported = true;
    return;
  }
}

void LooseEnds::settle(Nanos before, const std::function<void(const Departure&)>& take_packet,
                       const std::function<void(const Claim&)>& take_claim) {
  const Nanos forgotten = before - kPatience - kReach - kSecond;
  for (; !packets_.empty() && packets_.front().latest < before - kPatience; packets_.pop_front()) {
    pair(packets_.front());
    take_packet(packets_.front());
  }
  for (; !claims_.empty() && claims_.front().verdict.last_time < forgotten; claims_.pop_front()) {
    if (claims_.front().finding.packets > 0) take_claim(claims_.front());
  }
  while (!doubted_.empty() && doubted_.front().verdict.last_time < forgotten) doubted_.pop_front();
  while (!ranged_.empty() && ranged_.front().last_time < forgotten) ranged_.pop_front();
}

}  // namespace cw::lab

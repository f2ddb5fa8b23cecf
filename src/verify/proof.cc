#include "verify/proof.h"

#include <cassert>

#include "verify/readings.h"

namespace cw::verify {
namespace {

Ruling unknown(Reason reason, size_t where) {
  return {.reason = reason, .where = static_cast<uint8_t>(where)};
}

Ruling finding(Harm harm) { return {.type = Ruling::Type::kFinding, .harms = {harm}}; }

Harm harm(Kind kind, size_t hop) { return {kind, static_cast<uint8_t>(hop)}; }

Trouble::Blame blame_of(const Missing& missing) {
  Trouble::Blame blame;
  blame.add(missing.tag);
  if (!missing.home) return blame;
  const auto add = [&](const Home& home) {
    if (home.number != Home::kUnnumbered) blame.add(home.whole_flow(), home.number);
  };
  add(*missing.home);
  for (size_t each = 0; missing.group && each < missing.group->blocks.size(); ++each) {
    const CopyGroup::Block& block = missing.group->blocks[each];
    if (block.first_sent <= std::max(missing.sent_by, missing.decided_at)) add(block.home);
  }
  return blame;
}

}  // namespace

// When the first packet was sent that this one may stand for.
Nanos Proof::earliest_copy(const Missing& missing) const {
  return std::min(missing.sent, copies_.window(missing).since);
}

// The same, for an extra packet. It is kForever if there are no copies.
Nanos Proof::earliest_copy(uint8_t hop, const Extra& extra) const {
  const Copies::Window window = copies_.window(hop, extra);
  return window.group != nullptr ? window.since - kOvertakenLimit : kForever;
}

// Whether the hop has been seen in step since the copies' last trouble, and it and those below it were so in
// this time.
bool Proof::in_step(uint8_t hop, const Copies::Window& window, Nanos from, Nanos to) const {
  return std::ranges::all_of(std::views::iota(size_t{hop}, evidence_.hops.size()), [&](size_t each) {
    return std::ranges::any_of(evidence_.hops[each].in_step, [&](Spells::Spell spell) {
      return (each > hop || window.last_trouble < spell.from) && spell.from <= from && to <= spell.to;
    });
  });
}

Inheritance Proof::inheritance(uint8_t hop, const Missing& missing, size_t last_point) const {
  const Copies::Window window = copies_.window(missing);
  if (window.group == nullptr) return {};
  bool blind = window.group->resumed || trouble(hop).guessed(window.since, missing.sent_by);
  bool forgotten = trouble(hop).forgot(window.since);
  // A stream may have been out of step before its copies were seen to overlap.
  const Nanos since = window.since - (window.group->endless ? kOvertakenLimit : 0);
  for (size_t point = hop + 1; point <= last_point; ++point) {
    blind |= trouble(point).was_blind(since,
                                      std::max(missing.sent_by, std::min(window.until, missing.decided_at)));
    forgotten |= trouble(point).forgot(window.since);
  }
  const Nanos first_half =
      missing.found_at > kLongAgo ? std::min(missing.sent, missing.found_at) : missing.sent;
  return {window,   hop, true, missing.sent, blind && !in_step(hop, window, first_half, missing.sent),
          forgotten};
}

Inheritance Proof::inheritance(uint8_t hop, const Extra& extra) const {
  const Copies::Window window = copies_.window(hop, extra);
  if (window.group == nullptr) return {};
  const Nanos from = window.since - kOvertakenLimit;
  // The copy that is missing in its place may be a later one, which a tap was blind to.
  const Nanos to = claim_of(hop, extra).to;
  const bool blind = window.group->resumed || trouble(hop).was_blind(from, to) ||
                     trouble(hop + 1).was_blind(from, to) || trouble(hop).guessed(from, to) ||
                     (evidence_.logs[0].restarted() && trouble(0).was_blind(from, extra.seen));
  // A hop that holds copies for longer than other packets only seems to be in step.
  const bool settled = in_step(hop, window, extra.arrived, to) && !window.group->ends_at(extra.arrived);
  return {window, hop, false, extra.arrived, blind && !settled, trouble(hop).forgot(from)};
}

Ruling Proof::of_missing(uint8_t hop, const Missing& missing, bool blocked) {
  assert(missing.home && missing.fate != Missing::Fate::kOpen && missing.fate != Missing::Fate::kArrived);
  Ruling ruling;
  if (missing.fate == Missing::Fate::kLost) {
    ruling = of_lost(hop, missing, blocked);
  } else if (missing.fate == Missing::Fate::kBypassed) {
    ruling = of_bypass(hop, missing, blocked);
  } else {
    ruling = finding(harm(Kind::kModify, hop));
    ruling.lacks = missing.lacks;
    // The packet that was really altered may have been excused in its place.
    Ruling shared;
    share_blame(shared, missing,
                missing.loose ? excuses_.sources(hop, claim_of(missing, blocked)) : Excuses::Sources());
    // What stands in its place shows its connection, unless that may have passed the tap above unlogged. Then
    // this may be any loss that went without an excuse.
    if (trouble(hop).passed_unlogged(missing.sent - kOvertakenLimit, missing.found_at)) {
      share_blame(shared, missing, excuses_.tried(hop, excuses_.search(hop, claim_of(missing, blocked))));
      ruling.nameless = shared.nameless;
    }
    if (shared.first_block) ruling.widen(*shared.first_block);
    if (shared.last_block) ruling.widen(*shared.last_block);
    if (missing.last_rival) ruling.widen(*missing.last_rival);
    // What stands in its place may be a late packet that is no longer remembered.
    const bool loose =
        missing.loose || evidence_.hops[hop].missing.forgotten_at + kLateLimit >= missing.found_at;
    if (loose && !evidence_.layout.may_drop(hop)) ruling.harms.push_back(harm(Kind::kDrop, hop));
    if (loose && !evidence_.layout.may_send(hop)) ruling.harms.push_back(harm(Kind::kInject, hop));
  }

  if (ruling.type != Ruling::Type::kFinding) return ruling;
  add_readings(ruling, evidence_, copies_, missing);
  if (missing.group) {
    missing.group->widen(
        ruling, *missing.home,
        std::min(missing.decided_at, std::max({evidence_.limit(hop, missing, blocked), missing.found_at,
                                               copies_.window(missing).until})));
  }
  return ruling;
}

Proof::Claim Proof::claim_of(const Missing& missing, bool blocked) const {
  // A tap sends a packet as soon as it has logged it, unless it is stalled.
  const Copies::Window window = copies_.window(missing);
  const Nanos last_copy =
      std::min(window.until, missing.fate == Missing::Fate::kOpen ? kLongAgo : missing.decided_at);
  return {Claim::kLost, std::min(missing.sent, window.since),
          std::max(evidence_.limit(missing.hop, missing, blocked), last_copy),
          trouble(missing.hop).deadline(std::max(missing.sent_by, last_copy), 0)};
}

Proof::Claim Proof::claim_of(uint8_t hop, const Extra& extra) const {
  const Nanos last_copy = std::min(copies_.window(hop, extra).until, extra.counted_until);
  return {Claim::kExtra, std::min(earliest_sent(hop, extra), earliest_copy(hop, extra)),
          std::max(extra.seen, last_copy)};
}

// The finding may instead be about any packet that could have given its budget up.
void Proof::share_blame(Ruling& ruling, const Missing& missing, const Excuses::Sources& sources) const {
  Trouble::Blame blame;
  for (const auto& [budget, point] : sources) {
    blame.add(budget->blame);
    ruling.shares_from = std::min(ruling.shares_from, budget->from);
    ruling.shares_until = std::max(ruling.shares_until, budget->to);
  }
  ruling.nameless |= blame.tags.size() > (blame.tags.contains(missing.tag) ? 1 : 0);
  if (blame.lacks_flows) ruling.widen(0);
  if (const auto blocks = blame.by_flow.find(missing.home->whole_flow()); blocks != blame.by_flow.end()) {
    ruling.widen(blocks->second.first);
    ruling.widen(blocks->second.last);
  }
}

// If the finding is about a packet that was paid for at other points too, those budgets were never needed.
void Proof::refund(const Excuses::Sources& sources, Points skipped) {
  for (const auto& [budget, own_point] : sources) {
    const Points others = budget->blame.skipped_with & ~skipped;
    for (size_t point = 1; point < evidence_.layout.points(); ++point) {
      if ((others >> point & 1) == 0) continue;
      for (const Excuses::Source& other : excuses_.sources(point - 1, *budget->paid[Claim::kPassed])) {
        if ((other.budget->blame.skipped_with >> own_point & 1) == 0) continue;
        other.budget->refund();
        break;
      }
    }
    if (others != 0) return;
  }
}

std::vector<Shed::Packet> Proof::spend_on_shed(uint8_t hop, const Missing& record, const Shed::Batch& batch) {
  if (is_blind_to(hop, record, false)) return {};
  std::vector<Shed::Packet> lost;
  std::ranges::copy_if(batch.packets, std::back_inserter(lost),
                       [](const Shed::Packet& packet) { return !packet.spared; });
  const Claim claim = claim_of(record, false);
  while (!lost.empty()) {
    const Excuses::Search search = excuses_.search(hop, claim);
    if (!search.found()) break;
    const size_t paid = std::min<uint64_t>(lost.size(), search.spare.budget->missing);
    Trouble::Blame blame;
    blame.add(record.home->whole_flow(), record.home->number);
    for (size_t each = 0; each < paid && blame.tags.size() < 2; ++each)
      blame.add((lost.end() - 1 - each)->tag);
    Excuses::spend(search, blame, record.run, paid);
    lost.resize(lost.size() - paid);
  }
  return lost;
}

Ruling Proof::of_lost(uint8_t hop, const Missing& missing, bool blocked) {
  const size_t down = hop + 1;
  const Claim claim = claim_of(missing, blocked);
  if (trouble(down).blind(missing.sent, evidence_.limit(hop, missing, blocked)))
    return unknown(Reason::kTapBlind, down);
  if (trouble(hop).guessed(missing.sent, missing.sent_by)) return unknown(Reason::kNoEvidence, hop);
  if (missing.doubt == tap::Absent::Doubt::kOverflow) return unknown(Reason::kTapOverflow, down);
  // It may have gone on in pieces, which the tagger would have announced.
  if (missing.foreign && is_uncut(missing.envelope) &&
      trouble(0).blind(missing.sent - kOvertakenLimit, missing.sent_by))
    return unknown(Reason::kTapBlind, 0);
  if (const auto point = missed_a_part(hop, missing.sent - kOvertakenLimit, claim.to);
      point && (evidence_.layout.may_drop(hop) || missing.replaced))
    return unknown(Reason::kTapOverflow, *point);

  if (!blocked && !missing.replaced && inheritance(hop, missing, down).spend()) {
    return unknown(Reason::kIdenticalCopies, hop);
  }

  if (evidence_.layout.may_drop(hop) || missing.replaced) {
    // No count can say which of these the function dropped, and which the tap lost.
    if (const auto lapses = excuses_.sources(hop, claim); !lapses.empty()) {
      // A lapse that only an endless stream reaches back to is long over.
      const bool over =
          missing.group && missing.group->endless && lapses.back().budget->to + kStallLimit < missing.sent;
      return over ? unknown(Reason::kIdenticalCopies, hop)
                  : unknown(Reason::kTapOverflow, lapses.front().point);
    }
    // Its altered form, if that is what stands in its place, is a finding of its own.
    if (!evidence_.layout.may_drop(hop)) return unknown(Reason::kIdenticalCopies, hop);
    // Or it may be excused, as a packet that came in unlogged.
    if (missing.loose && trouble(hop).passed_unlogged(missing.sent - kOvertakenLimit, claim.to))
      return unknown(trouble(hop).lapsed_unlogged(missing.sent - kOvertakenLimit, claim.to)
                         ? Reason::kTapOverflow
                         : Reason::kTapBlind,
                     hop);
    if (missing.doubt == tap::Absent::Doubt::kSilent) return unknown(Reason::kFunctionSilent, hop);
    if (const auto doubt = blocked ? std::nullopt : excuse_for_altering(hop, missing, claim.to))
      return *doubt;
    if (missing.rivalled) return unknown(Reason::kNoEvidence, hop);
    return {.type = Ruling::Type::kPolicyDrop, .where = hop};
  }

  const Excuses::Search search = excuses_.search(hop, claim);
  if (search.found()) {
    Excuses::spend(search, blame_of(missing), missing.run);
    return unknown(Reason::kTapOverflow, search.own.point);
  }
  if (auto excuse =
          excuse_part(hop, missing.tag, missing.sent - kOvertakenLimit, claim.to, blame_of(missing)))
    return std::move(*excuse);
  const Copies::Window window = copies_.window(missing);
  if (early_.take(hop, missing, window)) return unknown(Reason::kIdenticalCopies, hop);
  if (window.closes > missing.decided_at) early_.add(hop, missing);

  Ruling ruling = finding(harm(Kind::kDrop, hop));
  if (missing.loose) ruling.harms.push_back(harm(Kind::kModify, hop));
  if (missing.maybe_rejoined) ruling.harms.push_back(bypass(hop, *missing.maybe_rejoined));
  const Excuses::Sources tried = excuses_.tried(hop, search);
  share_blame(ruling, missing, tried);
  ruling.nameless |= missed_a_part(hop, missing.sent - kOvertakenLimit, claim.to).has_value();
  refund(tried, Points{1} << down);
  return ruling;
}

void Proof::spend_on_bypass(Missing& missing, const Extra& extra) {
  const Points passed = bypass(missing.hop, missing.rejoined).skipped;
  const Nanos from =
      std::min({earliest_copy(missing), earliest_copy(missing.rejoined, extra), extra.arrived});
  missing.passed = {Claim::kPassed, from, std::max(missing.sent_by, claim_of(missing.rejoined, extra).to)};
  missing.skipped = passed;
  // The extra packet may be an earlier copy, which waited in a stalled tap while that was blind.
  const Nanos sent = earliest_sent(missing.rejoined, extra);
  missing.inherits = sent < extra.earliest_sent && is_blind_to(missing.rejoined, extra) &&
                     (copies_.window(missing).group != nullptr || trouble(0).blind(sent, extra.seen));
  if (missing.inherits || blind_point_on_bypass(missing)) return;
  if (inheritance(missing.hop, missing, missing.rejoined).spend()) {
    missing.inherits = true;
    return;
  }

  boost::container::small_vector<std::pair<uint8_t, Excuses::Search>, 2> searches;
  for (uint8_t point = missing.hop + 1; point <= missing.rejoined; ++point) {
    searches.emplace_back(point, excuses_.search(point - 1, missing.passed));
    if (searches.back().second.found()) missing.skipped &= ~(Points{1} << point);
  }
  // One that is a finding anyway leaves the budgets to the packets that the tap may really have missed.
  if (missing.skipped != 0) {
    for (const auto& [point, search] : searches) {
      if (!search.found()) refund(excuses_.tried(point - 1, search), passed);
    }
    return;
  }
  Trouble::Blame blame = blame_of(missing);
  blame.skipped_with = passed;
  for (const auto& [point, search] : searches) {
    // Further down it is in no run, and a replay may or may not come to it.
    Excuses::spend(search, blame,
                   point == missing.hop + 1 ? missing.run : evidence_.logs[point - 1].next_id());
    const Claim as_extra{Claim::kExtra, from, missing.passed.to};
    if (const Excuses::Search other = excuses_.search(point, as_extra); other.found())
      Excuses::spend(other, {}, missing.run);
  }
}

// A tap that was blind may have had other settings, and sent it elsewhere by those.
std::optional<uint8_t> Proof::blind_point_on_bypass(const Missing& missing) const {
  for (uint8_t point = missing.hop + 1; point <= missing.rejoined; ++point) {
    if (trouble(point).blind(std::min(missing.sent, missing.found_at),
                             std::max(missing.sent_by, missing.found_at)))
      return point;
  }
  return std::nullopt;
}

Ruling Proof::of_bypass(uint8_t hop, const Missing& missing, bool blocked) {
  if (missing.found_at <= evidence_.old_path_until(hop, missing.rejoined) + kClockError)
    return unknown(Reason::kLateOrInjected, hop);
  if (trouble(hop).guessed(missing.sent, missing.passed.to)) return unknown(Reason::kNoEvidence, hop);
  if (const auto point = blind_point_on_bypass(missing)) return unknown(Reason::kTapBlind, *point);
  if (missing.inherits && copies_.window(missing).group == nullptr)
    return unknown(Reason::kTapBlind, missing.rejoined);
  if (missing.inherits) return unknown(Reason::kIdenticalCopies, hop);
  if (missing.skipped == 0) return unknown(Reason::kTapOverflow, hop + 1);

  // The copy that it really is may go missing only when they pause.
  if (blocked && copies_.window(missing).closes > missing.decided_at) early_.add_found(missing);
  Ruling ruling = accuse_bypass(missing, blocked);
  for (uint8_t point = hop + 1; point <= missing.rejoined; ++point) {
    if ((missing.skipped >> point & 1) == 0) continue;
    // A refund may have made room since it went without.
    share_blame(ruling, missing, excuses_.sources(point - 1, missing.passed));
    share_blame(ruling, missing, excuses_.tried(point - 1, excuses_.search(point - 1, missing.passed)));
  }
  return ruling;
}

Ruling Proof::accuse_bypass(const Missing& missing, bool blocked) const {
  const uint8_t hop = missing.hop;
  Ruling ruling = finding(bypass(hop, missing.rejoined));
  if (missing.skipped != 0) ruling.harms.insert(ruling.harms.begin(), {Kind::kReroute, hop, missing.skipped});
  // The two halves may be different packets.
  if (missing.loose && !evidence_.layout.may_drop(hop)) ruling.harms.push_back(harm(Kind::kDrop, hop));
  // Or the packet itself was lost by its witness, or is still on its way.
  const bool awaited = !blocked && missing.overtaken > missing.decided_at;
  if (missing.loose || awaited || missing.doubt != tap::Absent::Doubt::kNone)
    ruling.harms.push_back(harm(Kind::kInject, missing.rejoined));
  return ruling;
}

// A witness's count of missed packets holds for the links. At a function that cuts and joins, see
// MissedParts.
std::optional<uint8_t> Proof::missed_a_part(uint8_t hop, Nanos from, Nanos to) const {
  for (uint8_t point = hop; evidence_.layout.may_recut(hop) && point <= hop + 1; ++point) {
    if (trouble(point).lapsed_unlogged(from, to)) return point;
  }
  return std::nullopt;
}

std::optional<Ruling> Proof::excuse_part(uint8_t hop, Tag tag, Nanos from, Nanos to,
                                         const Trouble::Blame& blame) {
  const std::optional<uint8_t> missed_at = missed_a_part(hop, from, to);
  if (!missed_at) return std::nullopt;
  MissedParts& parts = missed_parts_[hop];
  for (uint8_t point = hop; point <= hop + 1; ++point) {
    for (Trouble::Budget& budget : trouble(point).budgets(from, to)) {
      if (budget.kind == tap::Lapse::Kind::kUnlogged && !std::exchange(budget.granted, true))
        parts.add(budget.packets, std::max(budget.to, to));
    }
  }
  if (!parts.excuses(tag, to)) return std::nullopt;
  for (Trouble::Budget& budget : trouble(*missed_at).budgets(from, to) | std::views::take(1))
    budget.blame.add(blame);
  return unknown(Reason::kTapOverflow, *missed_at);
}

// A function must not have a packet counted as blocked while its altered form would be excused.
std::optional<Ruling> Proof::excuse_for_altering(uint8_t hop, const Missing& missing, Nanos limit) const {
  for (uint8_t point = hop; point <= hop + 1; ++point) {
    if (evidence_.logs[point].restarted() &&
        trouble(point).blind(missing.sent - kStallLimit - tap::kMaxRunTime, limit))
      return unknown(Reason::kTapBlind, point);
  }
  if (trouble(hop).lapsed_unlogged(missing.sent - kOvertakenLimit, limit))
    return unknown(Reason::kTapOverflow, hop);
  if (missing.sent <= evidence_.old_path_until(hop, hop)) return unknown(Reason::kLateOrInjected, hop);
  return std::nullopt;
}

// It may have waited in any tap that was stalled.
Nanos Proof::earliest_sent(uint8_t hop, const Extra& extra) const {
  Nanos sent = extra.earliest_sent;
  for (size_t point = hop + 2; point-- > 0;) sent = trouble(point).stalled_from(sent, extra.seen);
  return sent;
}

// The point of a tap that may have had other settings, and have sent it straight here by those.
std::optional<uint8_t> Proof::misdirected_by(uint8_t hop, const Extra& extra) const {
  const Nanos from = trouble(hop + 1).stalled_from(extra.earliest_sent, extra.seen);
  if (evidence_.logs[0].restarted() && trouble(0).blind(from, extra.seen)) return 0;
  return std::nullopt;
}

std::optional<Ruling> Proof::excuse_extra(uint8_t hop, const Extra& extra) {
  const Nanos from = earliest_sent(hop, extra);
  if (trouble(hop).blind(from, extra.seen)) return unknown(Reason::kTapBlind, hop);
  if (trouble(hop).guessed(from, extra.seen)) return unknown(Reason::kNoEvidence, hop);
  if (const auto point = missed_a_part(hop, from, extra.seen); point && evidence_.layout.may_send(hop))
    return unknown(Reason::kTapOverflow, *point);
  if (const auto point = misdirected_by(hop, extra); point && !evidence_.layout.may_send(hop))
    return unknown(Reason::kTapBlind, *point);
  if (inheritance(hop, extra).spend() || extra.spare) {
    return unknown(Reason::kIdenticalCopies, hop);
  }
  if (const Excuses::Search search = excuses_.search(hop, claim_of(hop, extra)); search.found()) {
    Excuses::spend(search, {}, extra.segment.run);
    return unknown(Reason::kTapOverflow, hop);
  }
  if (evidence_.layout.may_send(hop)) return Ruling{.type = Ruling::Type::kPolicySend, .where = hop};

  if (std::min(extra.arrived, copies_.window(hop, extra).since) <= evidence_.old_path_until(hop, hop))
    return unknown(Reason::kLateOrInjected, hop);
  return excuse_part(hop, extra.tag, from, extra.seen, {});
}

// After the lower tap's restart, a packet may be late with no record that it is awaited: the witness has
// forgotten what its function holds, and a replay what was excused before it.
bool Proof::may_be_forgotten(uint8_t hop, const Extra& extra) const {
  const PointLog& up = evidence_.logs[hop];
  const PointLog& down = evidence_.logs[hop + 1];
  if (!down.restarted()) return false;
  if (evidence_.layout.may_drop(hop))
    return down.trouble.blind(extra.arrived - kStallLimit - tap::kMaxRunTime, extra.seen);
  const Nanos from = earliest_sent(hop, extra);
  const Nanos read_from = up.began_at(up.first_life());
  return from < read_from && down.trouble.blind(from, read_from);
}

// The witness says how many copies its function may hold unseen. Only this side knows which ones those are.
bool Proof::take_unseen_copy(uint8_t hop, const Extra& extra) {
  if (extra.tie != packet::TieKind::kUnknown || extra.piece_of == 0) return false;
  if (extra.arrived > std::exchange(last_unseen_copy_, extra.arrived) + kLateLimit) unseen_copies_.clear();
  return ++unseen_copies_[{hop, extra.digest}] <= extra.piece_of;
}

Ruling Proof::of_extra(uint8_t hop, const Extra& extra, std::optional<Lost> lost) {
  if (extra.tie == packet::TieKind::kAnswer) return {.type = Ruling::Type::kPolicySend, .where = hop};
  if (extra.tie == packet::TieKind::kForgotten) return unknown(Reason::kTapOverflow, hop);
  if (std::optional<Ruling> excuse = excuse_extra(hop, extra)) return std::move(*excuse);
  if (early_.take(hop, extra, copies_.window(hop, extra))) return unknown(Reason::kIdenticalCopies, hop);

  Ruling ruling = accuse_extra(hop, extra, lost);
  ruling.of_no_block |= lost.has_value();
  if (ruling.type != Ruling::Type::kFinding) return ruling;
  add_readings(ruling, evidence_, copies_, hop, extra);
  if (extra.counted_early) early_.add(hop, extra);
  return ruling;
}

Ruling Proof::of_chatter(uint8_t hop, const Extra& extra) const {
  if (evidence_.layout.may_send(hop)) return {.type = Ruling::Type::kPolicySend, .where = hop};
  if (is_blind_to(hop, extra)) return unknown(Reason::kTapBlind, hop);
  return in_doubt(hop, extra) ? unknown(Reason::kLateOrInjected, hop) : finding(harm(Kind::kInject, hop));
}

Ruling Proof::accuse_extra(uint8_t hop, const Extra& extra, std::optional<Lost> lost) {
  const Nanos from = claim_of(hop, extra).from;
  const Harm injected = harm(Kind::kInject, hop);
  Ruling ruling = finding(injected);
  ruling.lacks = extra.lacks;
  if (lost && lost->hop == hop) {
    // Its loss was excused. So either it was held past the limit, or this is a copy. The limit was a short
    // one if the tap was blind.
    const bool in_time =
        extra.arrived <= trouble(hop + 1).deadline(lost->sent, kStallLimit) + tap::kMaxRunTime;
    if (in_time && trouble(hop + 1).blind(lost->sent, extra.seen)) return unknown(Reason::kTapBlind, hop + 1);
    if (trouble(hop).guessed(lost->sent, extra.seen)) return unknown(Reason::kNoEvidence, hop);
    if (evidence_.layout.may_drop(hop)) return unknown(Reason::kLateOrInjected, hop);
    ruling.harms.push_back(harm(Kind::kDrop, hop));
    ruling.of_no_block = true;
  } else if (lost) {
    // If it may have passed every point in between, it is only late.
    const Nanos sent = std::max(lost->sent, from - kLateLimit);
    // In a stream that has been seen in step, it stands for no copy that met a blind tap long ago.
    const Nanos unseen_from = in_step(hop, copies_.window(hop, extra), extra.arrived, extra.seen)
                                  ? earliest_sent(hop, extra)
                                  : from;
    bool all_missed = true;
    for (size_t point = lost->hop + 1; point <= hop; ++point) {
      if (trouble(point).blind(std::max(sent, unseen_from), extra.seen))
        return unknown(Reason::kTapBlind, point);
      all_missed &= trouble(point).passed_unlogged(sent, extra.seen);
    }
    if (all_missed && (evidence_.layout.may_drop(hop) || trouble(hop).passed_unlogged(from, extra.seen)))
      return unknown(Reason::kLateOrInjected, hop);
    ruling.harms = {bypass(lost->hop, hop), injected};
    if (all_missed) ruling.harms = {injected, harm(Kind::kDrop, hop), bypass(lost->hop, hop)};
    ruling.of_no_block = true;
  } else if (may_be_forgotten(hop, extra) || take_unseen_copy(hop, extra)) {
    return unknown(Reason::kTapBlind, hop + 1);
  } else if (!extra.replaces && extra.segment.run >= evidence_.logs[hop + 1].first_new_run &&
             evidence_.hops[hop].missing.forgotten_drops.take(extra.arrived, extra.segment.run)) {
    return unknown(Reason::kLateOrInjected, hop);
  } else if (hop > 0 && trouble(0).guessed(from, extra.seen)) {
    // The tagger cannot say whether it sent this packet.
    ruling.harms.insert(ruling.harms.begin() + !trouble(0).guessed_short(from, extra.seen), bypass(0, hop));
  }

  // It may be the altered form of a packet whose loss is excused, or one that was lost and is not remembered.
  const bool was_losing = trouble(hop + 1).missed(extra.earliest_sent, extra.seen);
  if (extra.loose) ruling.harms.push_back(harm(Kind::kModify, hop));
  const bool may_be_late = evidence_.hops[hop].missing.forgotten_at + kLateLimit >= extra.arrived ||
                           trouble(hop).passed_unlogged(extra.arrived - kTroubleLingers, extra.seen) ||
                           ((evidence_.logs[hop].restarted() || evidence_.logs[hop].has_gap) &&
                            trouble(hop).blind(extra.arrived - kLateLimit, extra.seen));
  if (may_be_late) ruling.harms.push_back(harm(Kind::kDrop, hop));
  for (size_t left = 0; left < hop; ++left) {
    if (evidence_.hops[left].missing.forgotten_at + kLateLimit >= extra.arrived)
      ruling.harms.push_back(bypass(left, hop));
  }
  if (extra.replaces) ruling.harms.insert(ruling.harms.begin(), harm(Kind::kModify, hop));
  ruling.nameless =
      !trouble(hop).budgets(from, extra.seen).empty() && trouble(hop).passed_unlogged(from, extra.seen);
  if (missed_a_part(hop, from, extra.seen)) ruling.nameless = ruling.of_no_block = true;
  ruling.of_no_block |= was_losing || may_be_late || extra.replaces;
  return ruling;
}

bool Proof::may_have_passed(const Missing& missing, uint8_t hop, const Extra& extra) const {
  const Nanos from = std::min({earliest_copy(missing), earliest_copy(hop, extra), extra.arrived});
  const Nanos to = std::max(missing.sent_by, claim_of(hop, extra).to);
  return std::ranges::all_of(std::views::iota(missing.hop + 1, hop + 1), [&](int point) {
    return trouble(point).blind(from, to) || excuses_.search(point - 1, {Claim::kPassed, from, to}).found();
  });
}

bool Proof::is_blind_to(uint8_t hop, const Missing& missing, bool blocked) const {
  return trouble(hop + 1).blind(missing.sent, evidence_.limit(hop, missing, blocked)) ||
         trouble(hop).guessed(missing.sent, missing.sent_by);
}

bool Proof::is_blind_to(uint8_t hop, const Extra& extra) const {
  const Nanos from = earliest_sent(hop, extra);
  return trouble(hop).blind(from, extra.seen) || trouble(hop).guessed(from, extra.seen);
}

bool Proof::in_doubt(uint8_t hop, const Missing& missing, bool blocked) const {
  return is_blind_to(hop, missing, blocked) || inheritance(hop, missing, hop + 1) ||
         excuses_.has_some_left(hop, claim_of(missing, blocked));
}

bool Proof::in_doubt(uint8_t hop, const Extra& extra) const {
  return is_blind_to(hop, extra) || missed_a_part(hop, earliest_sent(hop, extra), extra.seen) ||
         misdirected_by(hop, extra) || extra.arrived <= evidence_.old_path_until(hop, hop) ||
         inheritance(hop, extra) || excuses_.has_some_left(hop, claim_of(hop, extra));
}

}  // namespace cw::verify

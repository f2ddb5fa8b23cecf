#include "verify/proof.h"

#include <cassert>

namespace cw::verify {
namespace {

using Budget = Trouble::Budget;
using LapseKind = tap::Lapse::Kind;

Ruling unknown(Reason reason, size_t where) {
  return {.reason = reason, .where = static_cast<uint8_t>(where)};
}

Ruling finding(Harm harm) { return {.type = Ruling::Type::kFinding, .harms = {harm}}; }

Harm harm(Kind kind, size_t hop) { return {kind, static_cast<uint8_t>(hop)}; }

// Of the point's lapses of that time in which it passed packets on unlogged, the first with some budget left.
Budget* unlogged_budget(Trouble& trouble, Nanos from, Nanos to, uint64_t Budget::* left) {
  for (Budget& budget : trouble.budgets(from, to)) {
    if (budget.kind == LapseKind::kUnlogged && budget.*left > 0) return &budget;
  }
  return nullptr;
}

void note_excused(Budget& budget, const Missing& missing) {
  if (budget.tags.size() < 2) budget.tags.insert(missing.tag);
  if (!missing.home) return;
  Ruling copies;
  copies.widen(missing.home->number);
  if (missing.group) missing.group->widen(copies, missing.home->flow, missing.sent_by);
  if (copies.first_block) budget.first_block_by_flow.try_emplace(missing.home->flow, *copies.first_block);
}

// The finding may instead be about any packet that the budget has excused.
void share_with_excused(Ruling& ruling, const Missing& missing, const Budget& budget) {
  ruling.nameless |= budget.tags.size() > (budget.tags.contains(missing.tag) ? 1 : 0);
  const auto first = budget.first_block_by_flow.find(missing.home->flow);
  if (first != budget.first_block_by_flow.end()) ruling.widen(first->second);
}

}  // namespace

// The earlier copies that a missing packet may stand for, if any.
Exposure::Entry* Proof::exposed_copies(uint8_t hop, const Missing& missing) const {
  Exposure::Entry* entry =
      missing.follows_exposed ? evidence_.hops[hop].exposure.find_recent(missing.digest, kLongAgo) : nullptr;
  return entry != nullptr && entry->missing > 0 ? entry : nullptr;
}

Nanos Proof::earliest_copy(uint8_t hop, const Missing& missing) const {
  const Exposure::Entry* entry = exposed_copies(hop, missing);
  return entry != nullptr ? std::min(missing.sent, entry->since) : missing.sent;
}

// The same for an extra packet, which would be the own arrival of the last of them.
Exposure::Entry* Proof::exposed_copies(uint8_t hop, const Extra& extra) const {
  Exposure::Entry* entry = evidence_.hops[hop].exposure.find_recent(extra.digest, kLongAgo);
  const bool in_time =
      entry != nullptr && entry->since <= extra.seen && earliest_sent(hop, extra) <= entry->last_sent;
  return in_time && entry->extra + entry->old > 0 ? entry : nullptr;
}

// Whichever of the two a tap's trouble may account for leaves its excuse to the copies that follow.
void Proof::note_arrival(uint8_t hop, const Missing& missing, const Extra& extra, bool blocked) {
  Exposure& exposure = evidence_.hops[hop].exposure;
  Exposure::Entry* entry = exposure.find_recent(missing.digest, kLongAgo);
  if (entry == nullptr || !entry->exposed()) return;
  entry->missing += in_doubt(hop, missing, blocked);
  entry->extra += in_doubt(hop, extra);
  entry->old += extra.segment.run < evidence_.logs[hop + 1].first_new_run;
  entry->follow(missing.sent_by, kLongAgo);
}

bool Proof::spend_on_old(uint8_t hop, const Extra& extra) {
  Exposure::Entry* entry = exposed_copies(hop, extra);
  if (entry == nullptr || entry->old == 0) return false;
  // Much later, it is a replay of one that had no copies.
  if (extra.arrived > entry->until + Copies::kTrailing && !evidence_.old_copies.contains(extra.digest))
    return false;
  --entry->old;
  return true;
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
    if (missing.loose && !evidence_.layout.may_drop(hop)) ruling.harms.push_back(harm(Kind::kDrop, hop));
    if (missing.loose && !evidence_.layout.may_send(hop)) ruling.harms.push_back(harm(Kind::kInject, hop));
  }

  if (ruling.type == Ruling::Type::kFinding && missing.group) {
    missing.group->widen(ruling, missing.home->flow, evidence_.limit(hop, missing, blocked));
    add_readings(ruling, *missing.group, missing.decided_at);
  }
  return ruling;
}

// Copies cannot be told apart, so where several went missing or were extra, the halves can be paired in any
// way.
void Proof::add_readings(Ruling& ruling, const CopyGroup& group, Nanos known_by) const {
  if (group.second_sent > known_by) return;
  auto known = group.mishaps |
               std::views::filter([&](const CopyGroup::Mishap& each) { return each.time <= known_by; });
  for (const CopyGroup::Mishap& gone : known) {
    if (!gone.missing) continue;
    if (!evidence_.layout.may_drop(gone.hop)) ruling.harms.push_back(harm(Kind::kDrop, gone.hop));
    for (const CopyGroup::Mishap& come : known) {
      if (come.missing || come.hop < gone.hop) continue;
      ruling.harms.push_back(come.hop == gone.hop ? harm(Kind::kModify, gone.hop)
                                                  : bypass(gone.hop, come.hop));
      ruling.harms.push_back(harm(Kind::kInject, come.hop));
    }
  }
}

// The lower end's on receiving, and the upper end's on sending.
Proof::Lapses Proof::lapses_that_lose(uint8_t hop, Nanos from, Nanos to) const {
  Lapses lapses;
  for (Budget& budget : trouble(hop + 1).budgets(from, to)) {
    if (budget.kind != LapseKind::kSendFailed) lapses.emplace_back(&budget, hop + 1);
  }
  for (Budget& budget : trouble(hop).budgets(from, to)) {
    if (budget.kind == LapseKind::kSendFailed) lapses.emplace_back(&budget, hop);
  }
  return lapses;
}

std::vector<Shed::Packet> Proof::spend_on_shed(uint8_t hop, const Missing& record, const Shed::Batch& batch) {
  const Nanos limit = evidence_.limit(hop, record, false);
  if (trouble(hop + 1).blind(record.sent, limit) || trouble(hop).guessed(record.sent, record.sent_by))
    return {};

  auto lost = batch.packets | std::views::filter([](const Shed::Packet& packet) { return !packet.spared; });
  auto next = lost.begin();
  Lapses lapses = lapses_that_lose(hop, record.sent, limit);
  std::ranges::stable_sort(lapses, {}, [](const auto& each) { return each.first->to; });
  for (Budget* budget : lapses | std::views::keys) {
    if (next == lost.end() || budget->missing == 0) continue;
    budget->first_block_by_flow.try_emplace(record.home->flow, record.home->number);
    for (; next != lost.end() && budget->missing > 0; ++next, --budget->missing) {
      if (budget->tags.size() < 2) budget->tags.insert(next->tag);
    }
  }
  return {next, lost.end()};
}

Ruling Proof::of_lost(uint8_t hop, const Missing& missing, bool blocked) {
  const size_t down = hop + 1;
  const Nanos limit = evidence_.limit(hop, missing, blocked);
  if (trouble(down).blind(missing.sent, limit)) return unknown(Reason::kTapBlind, down);
  if (trouble(hop).guessed(missing.sent, missing.sent_by)) return unknown(Reason::kNoEvidence, hop);
  if (missing.doubt == tap::Absent::Doubt::kOverflow) return unknown(Reason::kTapOverflow, down);

  const Nanos from = evidence_.layout.may_drop(hop) ? missing.sent : earliest_copy(hop, missing);
  Lapses lapses = lapses_that_lose(hop, from, limit);
  const auto failed_later = [&](const auto& each) {
    return each.second == hop && each.first->from > sent_on_by(hop, missing);
  };
  lapses.erase(std::ranges::remove_if(lapses, failed_later).begin(), lapses.end());

  if (evidence_.layout.may_drop(hop)) {
    // No count can say which of these the function dropped, and which the tap lost.
    if (!lapses.empty()) return unknown(Reason::kTapOverflow, lapses.front().second);
    if (missing.doubt == tap::Absent::Doubt::kSilent) return unknown(Reason::kFunctionSilent, hop);
    return {.type = Ruling::Type::kPolicyDrop, .where = hop};
  }

  // It was taken for a packet that passed unlogged, and has spent a budget as one.
  if ((missing.paid >> down & 1) != 0) return unknown(Reason::kTapOverflow, down);

  // Its altered form, if that is what stands in its place, is a finding of its own.
  if (missing.replaced) return unknown(Reason::kTapOverflow, lapses.empty() ? down : lapses.front().second);

  // Taking the budget that ends first never leaves a later packet without one that it could have had.
  const auto end_if_unspent = [](const auto& each) {
    return each.first->missing > 0 ? each.first->to : kForever;
  };
  if (const auto best = std::ranges::min_element(lapses, {}, end_if_unspent);
      best != lapses.end() && best->first->missing > 0) {
    Budget& budget = *best->first;
    --budget.missing;
    note_excused(budget, missing);
    return unknown(Reason::kTapOverflow, best->second);
  }
  if (Exposure::Entry* copies = exposed_copies(hop, missing);
      copies != nullptr && (trouble(down).unbounded(from, limit) || trouble(hop).forgot(from))) {
    --copies->missing;
    return unknown(Reason::kIdenticalCopies, hop);
  }

  Ruling ruling = finding(harm(Kind::kDrop, hop));
  for (const auto& [budget, point] : lapses) {
    share_with_excused(ruling, missing, *budget);
    ruling.covers_excused_from =
        std::min(ruling.covers_excused_from.value_or(kForever), budget->from - kStallLimit);
  }
  if (missing.loose || trouble(down).missed(missing.sent, limit))
    ruling.harms.push_back(harm(Kind::kModify, hop));
  // It may have been led to a point that missed it.
  for (size_t point = down + 1; point < evidence_.layout.points(); ++point) {
    const Harm around = bypass(hop, point - 1);
    const auto same_place = [&](const Harm& other) {
      return other.kind == Kind::kReroute && evidence_.layout.where(other) == evidence_.layout.where(around);
    };
    if (trouble(point).missed(missing.sent, limit) && std::ranges::none_of(ruling.harms, same_place))
      ruling.harms.push_back(around);
  }
  return ruling;
}

// A packet that passed a tap unlogged has the first claim on its budget, since it is known to have gone on.
void Proof::spend_on_bypass(uint8_t hop, Missing& missing) {
  missing.skipped = bypass(hop, missing.rejoined).skipped & ~missing.paid;
  const Nanos from = std::min(earliest_copy(hop, missing), missing.found_at);
  const Nanos to = std::max(missing.sent_by, missing.found_at);
  boost::container::small_vector<Budget*, 4> budgets;
  bool excused = true;
  for (size_t point = hop + 1; point <= missing.rejoined; ++point) {
    if ((missing.paid >> point & 1) != 0) continue;
    if (Budget* budget = unlogged_budget(trouble(point), from, to, &Budget::missing)) {
      budgets.push_back(budget);
      missing.skipped &= ~(Points{1} << point);
    } else {
      excused &= trouble(point).blind(from, to);
    }
  }
  // One that is a finding anyway leaves them to the packets that the tap may really have missed.
  if (!excused) return;
  missing.paid |= bypass(hop, missing.rejoined).skipped & ~missing.skipped;
  for (Budget* budget : budgets) {
    --budget->missing;
    budget->extra -= budget->extra > 0;
    note_excused(*budget, missing);
  }
}

Ruling Proof::of_bypass(uint8_t hop, const Missing& missing, bool blocked) {
  if (missing.found_at <= evidence_.old_packets_until + kClockError)
    return unknown(Reason::kLateOrInjected, hop);
  const Nanos from = std::min(earliest_copy(hop, missing), missing.found_at);
  const Nanos to = std::max(missing.sent_by, missing.found_at);
  if (trouble(hop).guessed(missing.sent, to)) return unknown(Reason::kNoEvidence, hop);

  // A tap that was blind may have had other settings, and sent it elsewhere by those.
  for (size_t point = hop + 1; point <= missing.rejoined; ++point) {
    if (trouble(point).blind(std::min(missing.sent, missing.found_at), to))
      return unknown(Reason::kTapBlind, point);
    if (Exposure::Entry* copies = exposed_copies(hop, missing);
        copies != nullptr && trouble(point).unbounded(from, to)) {
      --copies->missing;
      return unknown(Reason::kIdenticalCopies, hop);
    }
  }
  if (missing.skipped == 0) return unknown(Reason::kTapOverflow, hop + 1);

  Ruling ruling = finding({Kind::kReroute, hop, missing.skipped});
  ruling.harms.push_back(bypass(hop, missing.rejoined));
  // The packets that took a budget from it may be the harmed ones.
  for (size_t point = hop + 1; point <= missing.rejoined; ++point) {
    for (const Budget& budget : trouble(point).budgets(from, to)) {
      if (budget.kind != LapseKind::kUnlogged || budget.tags.empty()) continue;
      share_with_excused(ruling, missing, budget);
      ruling.harms.push_back(harm(Kind::kDrop, point - 1));
    }
  }
  // The two halves may be different copies.
  const bool loose = missing.loose || missing.copy_position < missing.position;
  if (loose && !evidence_.layout.may_drop(hop)) ruling.harms.push_back(harm(Kind::kDrop, hop));
  // Or the packet itself was lost by a tap, or is still on its way.
  const bool awaited = !blocked && missing.overtaken > missing.decided_at;
  if (loose || awaited || missing.doubt != tap::Absent::Doubt::kNone || in_doubt(hop, missing, blocked))
    ruling.harms.push_back(harm(Kind::kInject, missing.rejoined));
  return ruling;
}

// It may have waited in any tap that was stalled.
Nanos Proof::earliest_sent(uint8_t hop, const Extra& extra) const {
  Nanos sent = extra.earliest_sent;
  for (size_t point = hop + 2; point-- > 0;) sent = trouble(point).stalled_from(sent, extra.seen);
  return sent;
}

std::optional<Ruling> Proof::excuse_extra(uint8_t hop, const Extra& extra) {
  const Nanos from = earliest_sent(hop, extra);
  if (trouble(hop).blind(from, extra.seen)) return unknown(Reason::kTapBlind, hop);
  if (trouble(hop).guessed(from, extra.seen)) return unknown(Reason::kNoEvidence, hop);
  if ((extra.paid >> hop & 1) != 0) return unknown(Reason::kTapOverflow, hop);
  if (Budget* budget = unlogged_budget(trouble(hop), from, extra.seen, &Budget::extra)) {
    --budget->extra;
    return unknown(Reason::kTapOverflow, hop);
  }
  if (evidence_.layout.may_send(hop)) return Ruling{.type = Ruling::Type::kPolicySend, .where = hop};

  // A tagger with other settings may have sent it straight here.
  if (trouble(0).blind(from, extra.seen)) return unknown(Reason::kTapBlind, 0);
  if (extra.arrived <= evidence_.old_packets_until) return unknown(Reason::kLateOrInjected, hop);
  return std::nullopt;
}

// An unlogged copy may have been taken for an earlier one, and so have left this one over.
bool Proof::spend_on_surplus(uint8_t hop, const Extra& extra) {
  Exposure::Entry* copies = exposed_copies(hop, extra);
  if (copies == nullptr || copies->extra == 0) return false;
  const Nanos from = copies->since - kOvertakenLimit;
  Budget* budget = unlogged_budget(trouble(hop), from, extra.seen, &Budget::extra);
  if (budget == nullptr && !trouble(hop).unbounded(from, extra.seen)) return false;
  if (budget != nullptr) --budget->extra;
  --copies->extra;
  return true;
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

Ruling Proof::of_extra(uint8_t hop, const Extra& extra, std::optional<Lost> lost, CopyGroup* group) {
  if (extra.tie == packet::TieKind::kAnswer) return {.type = Ruling::Type::kPolicySend, .where = hop};
  if (extra.tie == packet::TieKind::kForgotten) return unknown(Reason::kTapOverflow, hop);
  if (std::optional<Ruling> excuse = excuse_extra(hop, extra)) return std::move(*excuse);
  if (extra.surplus) return unknown(Reason::kIdenticalCopies, hop);

  const Nanos from = earliest_sent(hop, extra);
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
    bool all_missed = true;
    for (size_t point = lost->hop + 1; point <= hop; ++point) {
      if (trouble(point).blind(std::max(sent, from), extra.seen)) return unknown(Reason::kTapBlind, point);
      all_missed &= trouble(point).passed_unlogged(sent, extra.seen);
    }
    if (all_missed) return unknown(Reason::kLateOrInjected, hop);
    ruling.harms = {bypass(lost->hop, hop), injected};
    ruling.of_no_block = true;
  } else if (may_be_forgotten(hop, extra)) {
    return unknown(Reason::kTapBlind, hop + 1);
  } else if (hop > 0 && trouble(0).guessed(from, extra.seen)) {
    // The tagger cannot say whether it sent this packet.
    ruling.harms.insert(ruling.harms.begin() + !trouble(0).guessed_short(from, extra.seen), bypass(0, hop));
  } else {
    // A point that missed it may be where it left the chain, or came in.
    for (size_t point = hop; point-- > 0;) {
      if (!trouble(point).passed_unlogged(from, extra.seen)) continue;
      const Harm around = bypass(point, hop);
      if (ruling.harms.size() == 1 ||
          evidence_.layout.where(around) != evidence_.layout.where(ruling.harms.back()))
        ruling.harms.push_back(around);
    }
  }

  // It may have come in above the points that were passing packets unlogged, whatever their budgets went to.
  for (size_t point = hop; point > 0 && trouble(point).passed_unlogged(from, extra.seen); --point) {
    if (!evidence_.layout.may_send(point - 1)) ruling.harms.push_back(harm(Kind::kInject, point - 1));
    ruling.harms.push_back(harm(Kind::kModify, point - 1));
  }

  if (group != nullptr) add_readings(ruling, *group, extra.seen + kOvertakenLimit);

  // It may be the altered form of a packet whose loss is excused, or one that was lost and is not remembered.
  const bool was_losing = trouble(hop + 1).missed(extra.earliest_sent, extra.seen);
  if (extra.loose || was_losing) ruling.harms.push_back(harm(Kind::kModify, hop));
  const bool may_be_late = evidence_.hops[hop].missing.forgotten_at + kLateLimit >= extra.arrived ||
                           trouble(hop).passed_unlogged(extra.arrived - kTroubleLingers, extra.seen);
  if (may_be_late) ruling.harms.push_back(harm(Kind::kDrop, hop));
  if (extra.replaces) ruling.harms.insert(ruling.harms.begin(), harm(Kind::kModify, hop));
  ruling.nameless =
      !trouble(hop).budgets(from, extra.seen).empty() && trouble(hop).passed_unlogged(from, extra.seen);
  ruling.of_no_block |= was_losing || may_be_late || extra.replaces;
  return ruling;
}

bool Proof::in_doubt(uint8_t hop, const Missing& missing, bool blocked) const {
  const Nanos limit = evidence_.limit(hop, missing, blocked);
  if (trouble(hop + 1).blind(missing.sent, limit) || trouble(hop).guessed(missing.sent, missing.sent_by))
    return true;
  const auto may_have_it = [](bool on_sending) {
    return [=](const Budget& budget) {
      return (budget.kind == LapseKind::kSendFailed) == on_sending && budget.missing > 0;
    };
  };
  return std::ranges::any_of(trouble(hop + 1).budgets(missing.sent, limit), may_have_it(false)) ||
         std::ranges::any_of(trouble(hop).budgets(missing.sent, sent_on_by(hop, missing)), may_have_it(true));
}

bool Proof::in_doubt(uint8_t hop, const Extra& extra) const {
  const Nanos from = earliest_sent(hop, extra);
  return trouble(hop).blind(from, extra.seen) || trouble(hop).guessed(from, extra.seen) ||
         unlogged_budget(trouble(hop), from, extra.seen, &Budget::extra) != nullptr ||
         trouble(0).blind(from, extra.seen) || extra.arrived <= evidence_.old_packets_until;
}

}  // namespace cw::verify

// How a hop takes in gaps, and which packets those excuse.
#include <algorithm>

#include "decide/counter.h"

namespace cw::decide {

Nanos Counter::shadow_until() const {
  Nanos until = kLongAgo;
  for (const Lane& lane : lanes_) extend(until, lane.shadow.until());
  return until;
}

// A datagram's later fragments have no ports, and so are of another connection.
uint32_t Counter::budget_of(const Gap& gap) const {
  return rules_.recuts ? std::min(gap.count, Gap::kUnbounded / 2) * 2 : gap.count;
}

// A gap's count is so many halves that can make up for those of the other kind.
void Counter::note_gap(const Gap& gap, bool extra, Nanos reach, Tick& tick) {
  if (gap.from - kStallLimit > std::max(shadow_until(), exit_gaps_.widest().until)) gaps_from_ = gap.from;
  if (!gap.is_start) extend(hiding_until_, reach);
  if (gap.count == Gap::kUnbounded || gap.count == 0) return;
  tick.counts.emplace_back(
      gap, Half{.hop = hop_, .extra = extra, .budget = budget_of(gap), .from = gap.from, .to = reach});
}

void Counter::add_entry_gap(const Gap& gap, Tick& tick) {
  note_gap(gap, false, gap.to + kStallLimit, tick);
  lane_of(gap.source).shadow.add(gap);
  unlogged_.add(gap);
  // Nobody knows what a function had blocked before its chain was watched.
  if (gap.forgot || (gap.is_start && rules_.may_drop)) return forget(gap);
  if (!rules_.may_drop || rules_.may_send || gap.count == 0) return;
  if (gap.count == Gap::kUnbounded) return rules_.rewrites ? forget(gap) : void();
  missed_.add({.budget = budget_of(gap), .to = gap.to + kBlockedKept});
  missed_cause_ = gap.cause;
  if (rules_.rewrites) extend(rewritten_until_, gap.to + kBlockedKept);
}

// Takes a count if it may be. In a shadow the matching decides that, and this only leaves fewer for later.
bool Counter::may_be_missed(const Stranger& stranger, Nanos now) {
  const Half exit{.extra = true, .seen = stranger.seen};
  if (!stranger.near_gap && parted_.has(exit.seen.connection)) return true;
  if (!missed_.pay(exit)) return false;
  is_further_part(exit.seen.connection, exit.seen.hi, now);
  return true;
}

void Counter::forget(const Gap& gap) {
  const Nanos own_until = forgot_own_until_.value_or(forgot_until_);
  forget_until(gap.to + kBlockedKept, true);
  if (gap.is_joining && !gap.forgot) forgot_own_until_ = own_until;
  forgot_cause_ = gap.cause;
}

void Counter::add_exit_gap(const Gap& gap, Tick& tick) {
  note_gap(gap, true, gap.to, tick);
  if (gap.from - kStallLimit > exit_gaps_.widest().until) unlogged_exits_ = parked_ever_ = 0;
  if (gap.kind == Gap::kUnlogged) unlogged_exits_ = std::min(unlogged_exits_ + gap.count, kLastPlace);
  exit_gaps_.add(gap, tick.now);
}

// It is a gap with no count at both ends, whichever end sheds, since the hop passes over the other's packets.
void Counter::add_shed(const Gap& gap) {
  shed_.add({gap.shed, gap.to, gap.cause});
  extend(hiding_until_, gap.to + kShedSlack + kStallLimit);
  unlogged_.add({.from = gap.from, .to = gap.to + kShedSlack});
}

ExitGaps::Reach Counter::gaps_of(const Copies& copies) const {
  ExitGaps::Reach reach =
      copies.mixed || copies.born > exit_gaps_.widest().until
          ? exit_gaps_.widest()
          : exit_gaps_.of(hop_, copies.source, kind_ == Hop::kFunction ? kForever : copies.entries.back().hi,
                          barred_);
  if (shed_.empty()) return reach;
  const ShedTimes::Spell& spell = copies.shared ? shed_.last() : last_shed(copies.names);
  if (spell.until > kLongAgo) reach.cover({spell.until, spell.until, spell.cause});
  return reach;
}

Counter::Excuse Counter::shadow_over(const Sighting& exit, uint8_t instance, const Tick& tick) const {
  if (const ShedTimes::Spell* spell = shed_over(exit)) return {true, true, spell->cause};
  Excuse excuse;
  for (const Lane& lane : lanes_) {
    if (exit.lo > lane.shadow.until() || is_barred(barred_, lane.source(), instance) ||
        (exit.not_from >> lane.source().point & 1) != 0)
      continue;
    const bool is_foreign = kind_ == Hop::kLink && exit.lo > opaque_until_ &&
                            exit.lo + kAskedWithin > tick.now && !tick.may_have_passed(lane.source(), exit);
    if (is_foreign && tick.is_watched(lane.source())) continue;
    excuse = {true, excuse.unbounded || exit.lo <= lane.shadow.unbounded_until(), lane.shadow.cause(),
              is_foreign};
  }
  return excuse;
}

// Only a function that has had `may_drop` can let a forgotten packet go honestly. One that is the harmed form
// of a packet that it holds is not that.
void Counter::excuse_as_old(Stranger& stranger, const Sighting& exit, bool by_twin, Tick& tick) {
  const auto excuse = [&](Cause cause) {
    stranger.excused = true;
    stranger.forgot = may_hold(exit.lo);
    stranger.cause = cause;
  };
  const uint64_t name = name_of(stranger.names);
  if (by_twin) return excuse(kByTwin);
  if (forgotten_.may_have(name, exit.lo) || (exit.alias != 0 && forgotten_.may_have(exit.alias, exit.lo)))
    return excuse(kOverCap);
  if (!may_hold(exit.lo) || stranger.harmed || exit.lo > forgot_until_) return;
  if (exit.lo <= forgot_all_until_ || recall_.has(name)) return excuse(forgot_cause_);

  // It must have passed both taps above unlogged. Once their counts are spent, it may be any that spent them.
  Unlogged& above = tick.unlogged_into(hop_ - 1);
  if (unlogged_.empty() || above.empty()) {
    stranger.lone = stranger.named = false;
    stranger.near_gap &= !unlogged_.empty();
    return;
  }
  unlogged_.take();
  above.take();
  excuse(forgot_cause_);
}

// For a packet that is missing or extra beside a gap. The first of each connection takes the gap's count.
bool Counter::is_further_part(uint32_t connection, Nanos time, Nanos now) {
  if (!rules_.recuts) return false;
  if (parted_.has(connection)) return true;
  parted_.add(connection, time, now);
  return false;
}

void Counter::credit(const std::function<void(const Copies&, Nanos)>& expect) {
  std::vector<std::pair<const Copies::Entry*, const Copies*>> credits;
  unfold_if([&](const Single& single) { return single.lo <= exit_gaps_.widest().until; });
  for (auto& [key, copies] : classes_) {
    uint32_t& next = copies.credited;
    for (const Nanos until = gaps_of(copies).until; next < copies.size() && copies.entries[next].lo <= until;
         ++next) {
      credits.emplace_back(&copies.entries[next], &copies);
    }
  }
  std::ranges::sort(credits, {}, [](const auto& credit) { return credit.first->id; });
  for (const auto& [entry, copies] : credits) expect(*copies, entry->hi);
}

void Counter::credit_again() {
  for (auto& [key, copies] : classes_) copies.credited = 0;
  parked_.credit_again();
}

void Counter::expect(const Copies& copies, Nanos by, bool is_watched, Nanos now) {
  if (is_one_to_one()) expected_.add(name_of(copies.names), std::min(now, entry_gap_end()), now);
  if (rules_.may_drop) return recall(copies, by, now);
  if (!is_watched) return extend(opaque_until_, by + 2 * kStallLimit);
  expected_.add(name_of(copies.names), by, now);
}

void Counter::expect_any(Nanos until, Unlogged& above) {
  extend(opaque_until_, until + kStallLimit);
  if (!rules_.may_drop) return;
  for (Unlogged* each : {&unlogged_, &above}) each->keep_until(until + kLateLimit);
  if (until + kLateLimit > forgot_until_) forgot_cause_ = lanes_.front().shadow.cause();
  forget_until(until + kLateLimit, !is_one_to_one());
}

bool Counter::may_pass_on(const Sighting& packet) const {
  if (rules_.may_make() || packet.lo <= shed_.last().until + shed_shadow() + kStallLimit) return true;
  const auto has = [&](uint64_t name) {
    return holds(name) || recall_.has(name) || held_.has(name) || expected_.has(name) ||
           expected_filter_.may_have(name, packet.lo) || forgotten_.may_have(name, packet.lo - kStallLimit);
  };
  const Nanos forgot_until = std::min(forgot_until_, forgot_own_until_.value_or(kForever));
  return packet.lo <= std::max(opaque_until_, forgot_until + kStallLimit) || has(packet.digest) ||
         (packet.alias != 0 && has(packet.alias));
}

}  // namespace cw::decide

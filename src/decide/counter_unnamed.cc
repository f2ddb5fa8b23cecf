// How a checkpoint keeps a crowded hop's entries by their number, and how the next owner settles them.
#include <algorithm>

#include "decide/counter.h"

namespace cw::decide {

size_t Counter::owed_before(Nanos time) const {
  size_t count = 0;
  for (const auto& [key, single] : singles_) count += single.hi < time && rules_.owes(single.lo, single.hi);
  for (const auto& [key, copies] : classes_) {
    const auto owed = std::span(copies.entries.data(), copies.size()).subspan(copies.must);
    if (owes(copies)) count += std::ranges::lower_bound(owed, time, {}, &Copies::Entry::hi) - owed.begin();
  }
  return count;
}

// Copies of one packet stay while they are few, since a filter cannot tell a stream from its own past. So
// does a packet that a finding is about to name.
Counter::Abridgement Counter::take_entries(size_t most_copies, Tick& tick) {
  Abridgement taken;
  const auto give_up = [&](Id id) { tick.fates.release(id, ending(Fate::kGap, kOverCap), tick.out); };
  const auto take = [&](const Names& names, Source source, Nanos lo, Nanos hi, uint32_t owed,
                        bool has_copies) {
    taken.classes.push_back({.name = name_of(names), .has_copies = has_copies});
    taken.entered_by = std::max(taken.entered_by, hi);
    if (!rules_.owes(lo, hi) || (tick.excuses != nullptr && tick.excuses->would_excuse(hop_, source, names)))
      return;
    const uint64_t way = names.envelope & rules_.way;
    auto debt = std::ranges::find(taken.debts, way, &Unnamed::Debt::way);
    if (debt == taken.debts.end()) debt = taken.debts.insert(debt, {source, way, hi, hi});
    extend(debt->hi, hi);
    // One that may have left unlogged needs no exit.
    if (owed == 0 || lo <= std::max(exit_gaps_.widest().unbounded_until, last_shed(names).until)) return;
    debt->lo = std::min(debt->lo, lo);
    debt->packets += owed;
    taken.classes.back().debt = debt - taken.debts.begin();
    taken.classes.back().connection = rules_.translates() ? 0 : names.connection;
  };
  for (const auto& [key, single] : std::exchange(singles_, {})) {
    give_up(single.id);
    take(single.names, source_of(single.id), single.lo, single.hi, 1, false);
    --inside_;
  }
  size_t copies_inside = 0;
  for (const auto& [key, copies] : classes_) copies_inside += copies.entered > 1 ? copies.size() : 0;
  erase_if(classes_, [&](const auto& each) {
    const auto& [key, copies] = each;
    if ((copies.entered > 1 && copies_inside <= most_copies) || (copies.suspects > 0 && owes(copies)))
      return false;
    for (uint32_t index = copies.open; index < copies.size(); ++index) give_up(copies.entries[index].id);
    uint32_t owed = copies.size() - std::min(copies.must + copies.traced, copies.size());
    // Each class of copies may use all of a gap's count.
    if (copies.entered > 1 &&
        (copies.born <= exit_gaps_.widest().until || !owes(copies) || !unnamed_.add_copies(key, owed)))
      owed = 0;
    take(copies.names, copies.source, copies.born, copies.entries.back().hi, owed, copies.entered > 1);
    inside_ -= copies.size();
    return true;
  });
  return taken;
}

// An extra packet waits until the entry is overdue that it may be the altered form of, so those may be as
// many.
void Counter::take_altered(uint8_t instance, Abridgement& taken, Teller& teller) const {
  boost::unordered_flat_map<uint32_t, std::vector<Abridgement::Class*>> by_connection;
  teller.give_up_extras([&](const Half& extra) {
    if (extra.hop != hop_ || (kind_ == Hop::kFunction && extra.seen.source.instance != instance))
      return false;
    if (by_connection.empty()) {
      for (Abridgement::Class& each : taken.classes) {
        if (each.debt) by_connection[each.connection].push_back(&each);
      }
    }
    auto& owed = by_connection[rules_.translates() ? 0 : extra.names.connection];
    if (owed.empty()) return false;
    owed.back()->is_altered = !owed.back()->has_copies;
    Unnamed::Debt& debt = taken.debts[*owed.back()->debt];
    debt.lo = std::min(debt.lo, extra.seen.lo);
    ++debt.altered;
    owed.pop_back();
    return true;
  });
}

void Counter::abridge(uint8_t instance, Room room, const Teller& whole, const NextName& next_name,
                      Tick& tick) {
  Abridgement taken = take_entries(room.copies, tick);
  if (taken.classes.empty()) return;
  const size_t names = taken.classes.size() * (next_name ? 2 : 1);
  forgotten_.open(names, std::min(8 * static_cast<double>(room.filter_bytes) / static_cast<double>(names),
                                  Forgotten::kBits));
  for (const Abridgement::Class& each : taken.classes)
    add_to_filter(each.name, taken.entered_by + longest_hold(), 0, next_name);
  if (taken.debts.empty()) return;

  take_altered(instance, taken, tick.teller);
  Half missing{.hop = hop_, .from = kForever, .to = taken.entered_by + kStallLimit + kTick};
  uint64_t owed = 0;
  uint64_t altered = 0;
  for (const Unnamed::Debt& debt : taken.debts) {
    missing.from = std::min(missing.from, debt.lo);
    owed += debt.packets;
    altered += debt.altered;
  }
  unnamed_.add(taken.debts, whole.extras_near(missing) - altered);
  tick.teller.pass_over(missing, owed);
  std::erase_if(taken.classes, [](const Abridgement::Class& each) { return each.is_altered; });
  taken.classes.resize(std::min(taken.classes.size(), LostFilter::kMostSaved));
  if (!taken.classes.empty()) lost_filter_.open_saved(taken.classes.size());
  for (const Abridgement::Class& each : taken.classes)
    lost_filter_.add(each.name, each.has_copies, missing.to);
  for (Nanos* time : {&hiding_until_, &last_missing_}) extend(*time, missing.to);
}

void Counter::pay_unnamed(uint64_t name, uint64_t key, const Sighting& exit, Copies* copies) {
  const bool in_filter =
      forgotten_.may_have(name, exit.lo) || (exit.alias != 0 && forgotten_.may_have(exit.alias, exit.lo));
  const uint64_t way = exit.envelope & rules_.way;
  if (copies == nullptr || copies->must == copies->size()) {
    if (in_filter || recall_.has(name)) unnamed_.pay(way);
  } else {
    unnamed_.pay_by_twin(key, {copies->source, way, copies->entries.back().lo, copies->entries.back().hi},
                         in_filter);
  }
  // Its entry is not vouched for by what may be another's exit.
  if (copies != nullptr) copies->spoilt |= in_filter;
}

void Counter::expire_unnamed(Nanos bound, Tick& tick) {
  const Nanos since = unnamed_.since();
  const ExitGaps::Reach& gaps = exit_gaps_.widest();
  for (const Unnamed::Debt& debt : unnamed_.take_before(bound - kStallLimit)) {
    Half half = half_of({.envelope = debt.way}, 0, {debt.source, 0, since, debt.hi});
    half.from = since;
    half.to = tick.now;
    half.near_gap = since <= gaps.until;
    const bool is_echo = kind_ == Hop::kMirror;  // Its link's may be among the unnamed too.
    const bool is_owed =
        rules_.owes(since, debt.hi) && since > unbounded_until() && !(half.near_gap && rules_.recuts);
    if (tick.excuses != nullptr) tick.excuses->lose_unnamed(hop_, half.seen, debt.packets);
    uint32_t missing = is_owed ? debt.packets : 0;
    if (half.near_gap) missing -= tick.teller.pay_unnamed(half, missing);
    const uint32_t altered = std::min(missing, debt.altered);
    const uint32_t sequels = unnamed_.take_spoken_for(missing - altered);
    tick.teller.add_unnamed(half, missing - altered - sequels, is_echo);
    tick.teller.add_unnamed(half, sequels, true);
    half.extra = true;
    unnamed_.speak_for(debt.altered - altered);  // Their entries' debts may have moved on.
    tick.teller.add_unnamed(half, debt.altered - altered, is_echo);
    half.clue = Half::kAltered;
    half.clue_hop = hop_;
    tick.teller.add_unnamed(half, altered, is_echo);
  }
  if (unnamed_.empty()) unnamed_ = {};
}

}  // namespace cw::decide

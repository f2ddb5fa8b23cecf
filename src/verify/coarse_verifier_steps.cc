// How a CoarseVerifier takes the packets that wait into its hops, and out again.
#include "base/stages.h"
#include "verify/coarse_verifier.h"

namespace cw::verify {

using decide::Transit;

// Returns how many names it has counted.
size_t CoarseVerifier::step() {
  change_keys();
  now_ += kCountEvery;
  exit_copies_.advance(now_);
  for (Source& source : sources_) {
    for (; !source.sheds.empty() && source.sheds.begin()->first <= now_;
         source.sheds.erase(source.sheds.begin())) {
      const auto& spell = source.sheds.begin()->second;
      for_each_hop(source, kBoth, [&](Hop& hop) {
        if (hop.transit) hop.transit->shed(spell.first, spell.second);
      });
    }
  }
  for (size_t index = 0; index < hops_.size(); ++index) {
    if (hops_[index].transit) hops_[index].transit->advance(now_, deeds_);
    if (hops_[index].passed) hops_[index].passed->advance(now_);
    weigh(index);
  }
  for (Source& source : sources_) {
    for (; source.entered < source.waiting.size() && source.waiting[source.entered].time.lo <= now_;
         ++source.entered) {
      note_refusable(source, source.waiting[source.entered]);
      enter(source, source.waiting[source.entered]);
    }
  }
  size_t names = 0;
  Nanos left_through = now_;
  for (Source& source : sources_) {
    for (; source.entered > 0 && source.waiting.front().time.hi <= now_; --source.entered) {
      const Stretch& stretch = source.waiting.front();
      if (source.id.point > 0) leave(source, stretch);
      names += stretch.own.packets.names.size();
      source.names_waiting -= stretch.weight();
      source.waiting.pop_front();
    }
    if (source.entered > 0) left_through = std::min(left_through, source.waiting.front().time.lo);
  }
  tell_unanswered();
  std::vector<SteepFalls::Killing> killings;
  steep_falls_->advance(left_through, killings);
  for (const auto& [hop, deeds] : killings) {
    deeds_.push_back(deeds);
    weigh(hop);
  }
  return names;
}

// All that any of a link's taps logged under an earlier key has entered by now, and nothing that enters later
// leaves at a tap without this one.
void CoarseVerifier::change_keys() {
  bool has_changed = std::exchange(has_new_source_, false);
  for (Source& source : sources_) {
    for (; source.lasting.size() > 1 && source.lasting[1].first <= now_; has_changed = true)
      source.lasting.pop_front();
  }
  if (!has_changed) return;
  for (Hop& hop : hops_) hop.key = UINT32_MAX;
  for (const Source& source : sources_) {
    if (source.lasting.empty()) continue;
    for_each_hop(source, kBoth,
                 [&](Hop& hop) { hop.key = std::min(hop.key, source.lasting.front().second); });
  }
}

void CoarseVerifier::enter(const Source& source, const Stretch& stretch) {
  const size_t point = source.id.point;
  if (point == layout_.exit()) return;
  if (point % 2 == 1) {
    const Named& named = stretch.inner ? stretch.inner->named : stretch.own;
    return enter(hops_[point], source, stretch.time, named.key, named.packets,
                 stretch.inner ? stretch.inner->former : stretch.former.packets);
  }
  if (!steering_) return enter_link(hops_[point], source, stretch, std::nullopt);
  static_assert(2 * kBackMark <= 32);
  uint32_t all_marks = 0;
  for (const tap::Tally::Alike& alike : stretch.own.packets.envelopes)
    all_marks |= 1U << steering_->marks_in(alike.envelope);
  for (uint32_t left = all_marks; left != 0; left &= left - 1) {
    const auto marks = static_cast<Marks>(std::countr_zero(left));
    for (uint32_t hops = hops_after(source, marks); hops != 0; hops &= hops - 1) {
      enter_link(hops_[std::countr_zero(hops)], source, stretch,
                 std::has_single_bit(all_marks) ? std::nullopt : std::optional(marks));
    }
  }
}

// With `only`, the stretch's packets that have those marks.
void CoarseVerifier::enter_link(Hop& hop, const Source& source, const Stretch& stretch,
                                std::optional<Marks> only) {
  const auto choose = [&](const Tallied& all) {
    Tallied some;
    for (ptrdiff_t next = 0; const tap::Tally::Alike& alike : all.envelopes) {
      const ptrdiff_t first = std::exchange(next, next + alike.packets);
      if (steering_->marks_in(alike.envelope) != only) continue;
      some.add(std::span(all.names).subspan(first, alike.packets), alike);
      if (!all.levels.empty())
        some.levels.insert(some.levels.end(), all.levels.begin() + first, all.levels.begin() + next);
    }
    return some;
  };
  std::array<Tallied, 2> chosen;
  if (only) chosen = {choose(stretch.own.packets), choose(stretch.former.packets)};
  const Tallied& own = only ? chosen[0] : stretch.own.packets;
  const Tallied& former = only ? chosen[1] : stretch.former.packets;
  if (stretch.own.key == hop.key) return enter(hop, source, stretch.time, hop.key, own, former);
  if (stretch.former.key == hop.key) return enter(hop, source, stretch.time, hop.key, former, {});
  excuse_entries(hop, stretch.time, own.names.size());
}

void CoarseVerifier::enter(Hop& hop, const Source& source, Time time, uint32_t key, const Tallied& packets,
                           const Tallied& former) {
  if (!hop.transit) return;
  Held& held = hop.held[{source.id.point % 2 == 1 ? source.id.instance : 0, key}];
  held = {std::max(held.inside, time.hi + hold_ + kWidestTime), std::max(held.recalled, time.hi + hop.kept)};
  const Transit::Packets own = hop.envelopes.read(packets, {}, source.id, room_[0]);
  const Transit::Packets by_former = former.names.size() == packets.names.size()
                                         ? hop.envelopes.read(former, {}, source.id, room_[1])
                                         : Transit::Packets();
  // No drop of theirs can be proven, and they would fill the hop until they are overdue.
  if (time.lo < hop.exits_since) return hop.transit->recall(own, by_former);
  const size_t refused = hop.transit->enter(own, time, by_former);
  excuse_entries(hop, time, refused);
}

// The hop may hold packets by a key that the stretch has no names by, as when one tap is long deaf to a
// change.
void CoarseVerifier::excuse_unnamed(Hop& hop, uint8_t instance, const Stretch& stretch) {
  const bool is_tied = hop.rewrites && stretch.former.key != 0;
  for (const auto& [of, held] : hop.held) {
    if (of.first != instance || of.second >= stretch.own.key || of.second == stretch.former.key) continue;
    if (stretch.time.lo <= held.inside && !is_tied) add_gap(hop, stretch.time);
    if (stretch.time.lo <= held.recalled)
      hop.old_packets.add(stretch.time.lo, stretch.time.hi, Allowances::kAny);
  }
}

void CoarseVerifier::leave(const Source& source, const Stretch& stretch) {
  const size_t index = source.id.point - 1;
  Hop& hop = hops_[index];
  if (!hop.transit) return;
  for (size_t each = 0; hop.passed && each < stretch.accesses.size(); ++each)
    hop.passed->add(stretch.accesses[each]);
  const bool is_function = Layout::is_function(index);
  const uint8_t instance = is_function ? source.id.instance : 0;
  excuse_unnamed(hop, instance, stretch);
  const Inner* inner = is_function ? stretch.inner.get() : nullptr;
  const bool is_by_former = !is_function && stretch.former.key == hop.key;
  const Named& named = inner != nullptr ? inner->named : is_by_former ? stretch.former : stretch.own;
  Transit::Packets former;
  // An exit may have its name recalled.
  Nanos& recalled = hop.held[{instance, named.key}].recalled;
  recalled = std::max(recalled, stretch.time.hi + hop.kept);
  if (const auto held = hop.held.find({instance, stretch.former.key});
      !is_by_former && held != hop.held.end() && stretch.time.lo <= held->second.recalled) {
    former = hop.envelopes.read(inner != nullptr ? inner->former : stretch.former.packets,
                                stretch.former.routed, source.id, room_[1]);
  }
  const bool may_be_unlogged = hop.injections.meet(stretch.time.lo, now_) ||
                               (hop.has_other_permissions && may_send(index, stretch.time));
  const bool may_be_old = hop.old_packets.meet(stretch.time.lo, now_);
  const bool has_low_ttl =
      !may_be_unlogged && std::ranges::any_of(named.packets.envelopes, [&](const tap::Tally::Alike& alike) {
        return (padded(alike.envelope) & kTtlMask) <= hop.low_ttl;
      });
  entered_.resize(has_low_ttl ? named.packets.names.size() : 0);
  Transit::Packets exits = hop.envelopes.read(named.packets, named.routed, source.id, room_[0]);
  const bool may_have_copies = source.id.point == layout_.exit() && exit_copies_.is_wanted();
  if (may_have_copies) note_copies(source, stretch);
  exits.note_of_extra = [&](size_t each) {
    return note_of_extra(source, stretch.time, named.packets.names[each],
                         may_have_copies && take_copy(source, stretch, each));
  };
  hop.transit->leave(exits, stretch.time, may_be_unlogged || may_be_old, deeds_, former, entered_);
  weigh(index);
  if (has_low_ttl) note_passages(source, stretch, named.packets, may_be_old);
}

// `left` have just left the hop, and `entered_` says how they entered.
void CoarseVerifier::note_passages(const Source& source, const Stretch& stretch, const Tallied& left,
                                   bool may_be_old) {
  const size_t index = source.id.point - 1;
  const Hop& hop = hops_[index];
  const bool is_function = Layout::is_function(index);
  const Inner* inner = is_function ? stretch.inner.get() : nullptr;
  const Tallied& former = stretch.former.key != 0 ? stretch.former.packets : stretch.own.packets;
  for (size_t next = 0; const tap::Tally::Alike& alike : left.envelopes) {
    const auto ttl = static_cast<uint8_t>(padded(alike.envelope) & kTtlMask);
    for (size_t each = std::exchange(next, next + alike.packets); ttl <= hop.low_ttl && each < next; ++each) {
      if (entered_[each] == Transit::kAnyState || (may_be_old && !alike.is_harmed)) continue;
      const uint8_t before = hop.envelopes.ttl_in(entered_[each]);
      const size_t place = inner != nullptr ? inner->places[each] : each;
      SteepFalls::Passage passage{.time = stretch.time,
                                  .left_as = {stretch.own.packets.names[place], former.names[place]},
                                  .entered_ttl = before,
                                  .left_ttl = ttl,
                                  .is_steep = is_function &&
                                              Transit::health_in(entered_[each]) == Health::kHealthy &&
                                              ttl + kMostRouters < before,
                                  .dies = alike.health == Health::kDead};
      passage.entered_as = passage.left_as;
      if (inner != nullptr)
        passage.entered_as = {left.names[each],
                              (inner->former.names.empty() ? left : inner->former).names[each]};
      if (passage.is_steep || before != ttl || passage.entered_as != passage.left_as)
        steep_falls_->add(index, passage);
    }
  }
}

bool CoarseVerifier::may_send(size_t index, Time left) const {
  return grants_.may_have_held(static_cast<int>(index), &decide::Rules::may_send, {left.lo - hold_, left.hi});
}

bool CoarseVerifier::may_drop(size_t index, Time entered) const {
  return grants_.may_have_held(static_cast<int>(index), &decide::Rules::may_drop, {entered.lo, entered.hi});
}

// Takes the hop's permissions and allowances off `deeds_`.
void CoarseVerifier::weigh(size_t index) {
  Hop& hop = hops_[index];
  for (Deeds& deeds : deeds_) {
    if (deeds.kind == Kind::kDrop && may_drop(index, deeds.time)) continue;
    if (deeds.kind == Kind::kInject && may_send(index, deeds.time)) continue;
    const auto take = [&](Allowances& allowances) {
      const auto [untold, unseen, congested] = allowances.take(deeds.time.lo, deeds.time.hi, deeds.packets);
      deeds.packets -= untold + unseen;
      // These may be halves of changed packets. Those that the allowance was for are then told in their
      // place.
      if (unseen > 0) missing_.add_dropped(index, deeds.time, unseen);
      if (deeds.kind == Kind::kDrop) {
        const int64_t halves =
            hop.second_halves.take(deeds.time.lo, deeds.time.hi, untold + unseen)[Allowances::kUntold];
        hop.second_halves.add(deeds.time.lo, deeds.time.hi + (untold > 0 ? ToldDrops::kReach : hold_),
                              halves);
      }
      return congested;
    };
    const bool may_be_unlogged = !are_copies(deeds);
    const bool is_labelled = weigh_marks(index, deeds);
    if (deeds.packets == 0) continue;
    deeds.note &= sources_.front().wanted.marks;
    if (deeds.kind == Kind::kInject && !deeds.are_unentered) take(hop.old_packets);
    if (deeds.kind != Kind::kDrop) take(hop.told_injections);
    if (deeds.kind == Kind::kInject && may_be_unlogged) take(hop.injections);
    const int64_t congested = deeds.kind == Kind::kDrop ? take(hop.drops) : 0;
    if (deeds.packets == 0) continue;
    const Allowances& spent = deeds.kind == Kind::kDrop ? hop.drops : hop.injections;
    found_.push_back(
        {index, deeds, congested, spent.earliest_for(deeds.time.lo, deeds.time.hi), is_labelled});
  }
  deeds_.clear();
}

size_t CoarseVerifier::bytes_held() const {
  constexpr size_t kWaitingNameBytes = 2 * sizeof(uint64_t);  // With its state.
  size_t bytes = marked_.bytes() + exit_copies_.bytes();
  for (const Source& source : sources_) bytes += source.names_waiting * kWaitingNameBytes;
  for (const Hop& hop : hops_)
    bytes += (hop.transit ? hop.transit->bytes() : 0) + (hop.passed ? hop.passed->bytes() : 0);
  return bytes;
}

}  // namespace cw::verify

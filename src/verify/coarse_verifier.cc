#include "verify/coarse_verifier.h"

#include <bit>

#include "verify/recover/untie.h"

namespace cw::verify {
namespace {

using decide::Transit;

static_assert(tap::Tally::kMarksAt == Transit::kNoteAt);

constexpr Nanos kCountEvery = 10 * kMillisecond;
constexpr size_t kNamesForAStep = 100;          // One takes about as long as so many.
constexpr Nanos kSidesSkew = 2 * kMillisecond;  // A witness may date an entry so much after its exit.

// A tap's stall of up to this is added to every packet's limit. A longer one is a gap.
constexpr Nanos kShortStall = 250 * kMillisecond;

// So is the width of an exit's time, with the step in which it is counted.
constexpr Nanos kWidestTime = 2 * kClockError;

// What a function that may drop has held so long is only recalled, which takes far less memory.
constexpr Nanos kBlockedAfter = 100 * kMillisecond;

// A saved core has had some packets from after its present, so no report ends sooner after it.
constexpr Nanos kCoreAhead = kSecond;

// A core that follows a count may excuse the drops of what entered so soon after its last report.
constexpr Nanos kSeamWidth = 2 * kClockError;

// An extra packet waits so long to be told. Any entry that it may be the altered form of is then still
// inside, and on most hops no other of its time is.
constexpr Nanos kExtraWaits = 400 * kMillisecond;

// The next count reads from so long before the last report, so that it misses nothing after it.
constexpr Nanos kRunUp = 500 * kMillisecond;
constexpr Nanos kPositionGrain =
    50 * kMillisecond;  // Or from so much earlier, since not every run's place is kept.

// A function may still treat what it holds as its earlier permissions let it.
bool keeps_permissions(const recover::Span& span, size_t hop) {
  const int index = legs_of(span.chain())[hop / 2].function;
  const pb::Function& last = span.chain().functions(index);
  return std::ranges::all_of(span.changes(), [&](const recover::Change& change) {
    const pb::Function& earlier = change.chain->functions(index);
    return earlier.may_drop() == last.may_drop() && earlier.may_send() == last.may_send() &&
           std::ranges::equal(earlier.allow(), last.allow());
  });
}

bool has_two_headers(const tap::Steering* steering, size_t hops) {
  for (int step = 1; steering != nullptr && step <= recover::step_of(hops); ++step) {
    for (int marks = 0; marks < 2 * kBackMark; ++marks) {
      if (steering->is_routed_for_some(step, marks)) return true;
    }
  }
  return false;
}

}  // namespace

bool CoarseVerifier::can_follow(const recover::Span& span, const Checkpoint& saved) {
  return saved.fits(span) && !saved.place.cursors_only;
}

CoarseVerifier::CoarseVerifier(const recover::Span& span, const Checkpoint& saved, size_t bytes)
    : saved_(saved),
      gaps_(span.chain()),
      shape_(recover::shape_of(span.chain())),
      layout_(span.chain()),
      steering_(tap::Steering::of(span.chain())),
      code_(*Key::from_bytes(span.chain().key())),
      settings_version_(span.chain().version()),
      has_one_version_(span.changes().size() == 1),
      hold_(kStallLimit + span.chain().max_delay_us() * kMicrosecond + kShortStall),
      follows_count_(!saved.counted.empty()) {
  const size_t most_inside =
      std::clamp(bytes / shape_.size() / Transit::kBytesAnEntry, Transit::kLeastInside, Transit::kMostInside);
  for (const decide::Hop& shaped : shape_) {
    const decide::Rules& rules = shaped.rules;
    const size_t index = hops_.size();
    const Nanos kept = hold_ + kWidestTime + (rules.may_drop ? kLateLimit : 0);
    Hop& hop = hops_.emplace_back(Hop{.envelopes = {shaped, has_two_headers(steering_.get(), shape_.size())},
                                      .kept = kept,
                                      .recuts = rules.recuts});
    if (Layout::is_function(index) && (shaped.kind != decide::Hop::kFunction ||
                                       (rules.may_drop && rules.may_send) || !keeps_permissions(span, index)))
      continue;
    hop.transit.emplace(Transit::Rules{rules.may_drop ? kBlockedAfter : kept, kept, rules.may_drop,
                                       rules.may_send, most_inside});
  }
  const Marks marks = steering_ ? steering_->marks_in(~Envelope{0}) : 0;
  for (const Layout::Source& listed : layout_.sources()) {
    const Source& source = sources_.emplace_back(Source{.id = listed.id, .wanted = {marks}});
    if (span.lacks_instances(source.id.point))
      for_each_hop(source, kBoth, [](Hop& hop) { hop.transit.reset(); });
  }
}

// Visits the hop that leads to a source, or those that it may send into.
void CoarseVerifier::for_each_hop(const Source& source, Sides sides, const auto& visit) {
  if ((sides & kBefore) != 0 && source.id.point > 0) visit(hops_[source.id.point - 1]);
  uint32_t after = 0;
  for (int marks = 0; (sides & kAfter) != 0 && marks <= source.wanted.marks; ++marks)
    after |= (marks & ~source.wanted.marks) == 0 ? hops_after(source, marks) : 0;
  for (; after != 0; after &= after - 1) visit(hops_[std::countr_zero(after)]);
}

// A bit for each hop.
uint32_t CoarseVerifier::hops_after(const Source& source, Marks marks) const {
  const size_t point = source.id.point;
  if (point == layout_.exit()) return 0;
  if (!steering_ || point % 2 == 1) return 1U << point;
  return recover::route_of(*steering_, point, Envelope{marks} << tap::Steering::kMarksAt) << point;
}

// So many may have left the hop unlogged in that time. One that is joined may be any number that entered.
void CoarseVerifier::excuse_exits(Hop& hop, Time time, uint64_t packets) const {
  hop.drops.add(time.lo - hold_, time.hi + kSidesSkew,
                hop.recuts && packets > 0 ? Allowances::kAny : packets);
}

// Or may have entered it.
void CoarseVerifier::excuse_entries(Hop& hop, Time time, uint64_t packets) {
  hop.injections.add(time.lo, time.hi + hop.kept, hop.recuts && packets > 0 ? Allowances::kAny : packets);
}

// What a tap missed looks like a drop on the hop above, and an injection on the one below.
void CoarseVerifier::add_unlogged(const Source& source, Time time, uint64_t packets) {
  for_each_hop(source, kBefore, [&](Hop& hop) { excuse_exits(hop, time, packets); });
  for_each_hop(source, kAfter, [&](Hop& hop) { excuse_entries(hop, time, packets); });
}

// The tap may have missed, lost, held or misdated any number.
void CoarseVerifier::add_gap(const Source& source, Time time) {
  for_each_hop(source, kBoth, [&](Hop& hop) {
    excuse_exits(hop, time, Allowances::kAny);
    excuse_entries(hop, time, Allowances::kAny);
  });
}

void CoarseVerifier::start(size_t index, const tap::LogStart& start, Nanos offset, Nanos error) {
  Source& source = sources_[index];
  const Nanos since = start.since > kLongAgo ? start.since + offset + error : kLongAgo;
  const bool is_first = source.positions.empty();
  // As when its feed has been paused.
  if (!is_first && source.positions.back().cursor.log == start.log &&
      source.positions.back().cursor.run == start.run)
    return;
  if (const auto present = saved_.present_in(source.id, start.log); present && is_first)
    told_until_ = std::max(told_until_, *present + offset + error);
  source.is_counted = start.settings_version == settings_version_;
  if (now_ == kLongAgo && source.waiting.empty()) {
    source.since = since;
  } else {
    add_gap(source, {source.last, since});
  }
  if (source.is_counted && since > kLongAgo) source.last = since - 2 * error;
  source.positions.push_back({is_first ? kLongAgo : since, {source.id, start.log, start.run}, offset});
}

void CoarseVerifier::add(size_t index, tap::Tally tally, Nanos offset, Nanos error) {
  Source& source = sources_[index];
  const auto place = [&](Nanos first, Nanos last) {
    return Time{first + offset - error - kSidesSkew, last + offset + error};
  };
  const Time whole = place(tally.stretches.front().first, tally.stretches.back().last);
  Counted next = source.positions.back().cursor;
  ++next.run;
  if (const size_t known = source.positions.size();
      known > 1 && whole.hi < source.positions[known - 2].time + kPositionGrain)
    source.positions.pop_back();
  source.positions.push_back({whole.hi, next, offset});
  if (!source.is_counted) return;
  source.last = whole.lo;
  if (tally.is_evicted()) {
    // A witness's ties are gone too, so it may stand for any number.
    const bool is_witness = source.id.point > 0 && source.id.point < layout_.exit();
    const bool is_tied = is_witness && shape_[(source.id.point - 1) | 1].rules.rewrites;
    return add_unlogged(source, whole,
                        is_tied ? Allowances::kAny : tally.stretches.front().packets + tally.aliases);
  }
  for_each_hop(source, kBefore, [&](Hop& hop) {
    excuse_exits(hop, whole, tally.aliases);
    hop.injections.add(whole.lo, whole.hi, tally.aliases);
  });

  const recover::InnerNames inner =
      tally.ties.empty() ? recover::InnerNames()
                         : recover::inner_names(tally.ties, source.id.point % 2 == 0, code_, tally.names);
  auto next_inner = inner.begin();
  auto alike = tally.envelopes.begin();
  for (uint32_t first = 0; const tap::Tally::Stretch& listed : tally.stretches) {
    if (listed.packets == 0) continue;
    Stretch& stretch = source.waiting.emplace_back(Stretch{place(listed.first, listed.last)});
    stretch.routed = tally.routed;
    stretch.packets.names.reserve(listed.packets);
    if (!tally.ties.empty()) stretch.inner.emplace();
    for (const uint32_t end = first + listed.packets; first < end;) {
      const uint32_t packets = std::min(alike->packets, end - first);
      stretch.packets.add(std::span(tally.names).subspan(first, packets), *alike);
      first += packets;
      for (; next_inner != inner.end() && next_inner->first < first; ++next_inner)
        stretch.inner->add({&next_inner->second, 1}, *alike);
      alike->packets -= packets;
      if (alike->packets == 0) ++alike;
    }
    // The limits allow for no wider time, nor for one that the count has passed.
    if (stretch.time.hi - stretch.time.lo + 2 * kCountEvery > kWidestTime || stretch.time.lo <= now_)
      add_gap(source, {stretch.time.lo, std::max(stretch.time.hi, now_)});
    source.names_waiting += stretch.packets.weight();
    busiest_second_ =
        std::max(busiest_second_, source.packets_by_second[stretch.time.hi / kSecond] += listed.packets);
  }
}

void CoarseVerifier::add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error) {
  using enum tap::Lapse::Kind;
  Source& source = sources_[index];
  if (!gaps_.concerns(source.id, lapse)) return;
  const Time time{lapse.from + offset - error - kSidesSkew, lapse.to + offset + error};
  const auto excuse_drops = [&](Sides sides, Allowances::Sort sort) {
    for_each_hop(source, sides, [&](Hop& hop) {
      hop.drops.add(time.lo - hold_, time.hi + kSidesSkew, lapse.packets, sort);
    });
  };
  switch (lapse.kind) {
    case kOverloaded:
    case kElsewhere:
    case kMisaddressed:
      return;
    case kCongested:
      return excuse_drops(kAfter, Allowances::kCongestion);
    case kSendFailed:
      return excuse_drops(kAfter, Allowances::kUntold);
    case kStall:
      source.stall = time.lo > source.stall.hi
                         ? time
                         : Time{std::min(source.stall.lo, time.lo), std::max(source.stall.hi, time.hi)};
      if (source.stall.hi - source.stall.lo > kShortStall) add_gap(source, source.stall);
      return;
    case kOverflow:
    case kUnchecked:
      return for_each_hop(source, kBefore, [&](Hop& hop) { excuse_exits(hop, time, lapse.packets); });
    case kUnlogged:
    case kDoubt:
      return add_unlogged(source, time, lapse.packets);
    case kUnwatched:
    case kRemoved:
      return add_gap(source, time);
  }
}

// If no log goes on from the checkpoint, none has a deed that was told.
void CoarseVerifier::follow_saved() {
  if (told_until_ > kLongAgo) told_drops_ = saved_.told_drops.shifted(told_until_);
  // The saved core goes on after the count, and tells what it had proven.
  std::optional<decide::Core> core;
  if (told_until_ > kLongAgo && !follows_count_) {
    if (Result<decide::Core> loaded = decide::Core::load(shape_, told_until_, saved_.core)) {
      core.emplace(std::move(*loaded));
      for (const auto& [hop, entry] : core->untold(false)) {
        told_drops_.add(hop, entry.hi, 1);
        ++unpaired_drops_;
        paired_at_ = told_until_;
      }
      for (const auto& [hop, exit] : core->untold(true))
        told_drops_.add(hop | ToldDrops::kInjected, exit.hi, 1);
    }
  }
  const bool has_names =
      core && has_one_version_ && saved_.place.renaming.next_key == 0 && saved_.leftovers.parts.empty();
  saved_ = {};
  for (size_t index = 0; index < hops_.size(); ++index) {
    Hop& hop = hops_[index];
    hop.drops.add(kLongAgo, told_drops_.since, Allowances::kAny);
    hop.told_injections.add(kLongAgo, told_until_ - ToldDrops::kInjectionsReach, Allowances::kAny);
    if (!hop.transit) continue;
    hop.transit->advance(now_, deeds_);
    if (Layout::is_function(index)) follow_function(index, has_names ? &*core : nullptr);
  }
  for (const auto& [key, packets] : told_drops_.packets) {
    const size_t hop = key.second & ~ToldDrops::kInjected;
    if (hop < hops_.size())
      (hop == key.second ? hops_[hop].drops : hops_[hop].told_injections).add(kLongAgo, key.first, packets);
  }
  for (const Source& source : sources_) {
    const Time before{kLongAgo, source.since};
    if (before.hi == kLongAgo) continue;
    for_each_hop(source, kBefore, [&](Hop& hop) { excuse_exits(hop, before, Allowances::kAny); });
    // The core has said what a function held at its present.
    if (has_names && source.id.point % 2 == 1 && source.id.point < layout_.exit() &&
        shape_[source.id.point].rules.may_drop && before.hi < told_until_ - kClockError)
      continue;
    for_each_hop(source, kAfter, [&](Hop& hop) {
      hop.injections.add(kLongAgo, before.hi + hold_ + kWidestTime, Allowances::kAny);
      hop.old_packets.add(kLongAgo, before.hi + hop.kept, Allowances::kAny);
    });
  }
}

// A function may let go what it blocked before the logs begin, even if it may no longer drop.
void CoarseVerifier::follow_function(size_t index, const decide::Core* core) {
  Hop& hop = hops_[index];
  // An old packet may leave in its twin's place again and again. Only the witness knows what such a twin is
  // rewritten to, so once one may be inside, only the exits that it lists are told.
  const auto allow_for_twins = [&](Nanos from) {
    constexpr Nanos kLongerThanAnyCount = 3600 * kSecond;
    if (shape_[index].rules.may_drop && shape_[index].rules.rewrites)
      hop.old_packets.add(from, now_ + kLongerThanAnyCount, Allowances::kAny);
  };
  allow_for_twins(now_ + hop.kept);
  if (core == nullptr) return;
  const int number = static_cast<int>(index);
  const decide::Late held = core->held({&number, 1});
  Nanos any_until = std::max(held.any_until, held.unlogged_until);
  for (const auto& [name, until] : held.named) {
    // Its witness may no longer know what such a packet was before it was rewritten.
    const bool is_named = shape_[index].rules.may_drop && !shape_[index].rules.rewrites;
    is_named ? hop.transit->recall(name) : void(any_until = std::max(any_until, until));
  }
  if (any_until > told_until_) allow_for_twins(kLongAgo);
  // The core no longer lists what came out before its present, and the count never saw that enter.
  if (shape_[index].rules.may_drop) any_until = std::max({any_until, core->troubled_until(), told_until_});
  hop.old_packets.add(kLongAgo, any_until + kWidestTime, Allowances::kAny);
}

void CoarseVerifier::advance(Nanos through, Nanos doubt_until, size_t most) {
  if (through <= kLongAgo) return;
  if (std::ranges::any_of(sources_, [](const Source& each) { return each.positions.empty(); })) return;
  if (now_ == kLongAgo) {
    now_ = std::min(through, told_until_ > kLongAgo ? told_until_ : through) - 2 * hold_;
    follow_saved();
  }
  for (const Source& source : sources_) {
    if (doubt_until > doubt_until_) add_gap(source, {kLongAgo, doubt_until});
    if (!source.is_counted) add_gap(source, {source.last, through});
  }
  doubt_until_ = std::max(doubt_until_, doubt_until);
  for (size_t work = 0; now_ + kCountEvery <= through && work < most;) work += kNamesForAStep + step();
}

Nanos CoarseVerifier::next_step() const { return now_ + kCountEvery; }

// Returns how many names it has counted.
size_t CoarseVerifier::step() {
  now_ += kCountEvery;
  for (size_t index = 0; index < hops_.size(); ++index) {
    if (hops_[index].transit) hops_[index].transit->advance(now_, deeds_);
    weigh(index);
  }
  for (Source& source : sources_) {
    for (; source.entered < source.waiting.size() && source.waiting[source.entered].time.lo <= now_;
         ++source.entered)
      enter(source, source.waiting[source.entered]);
  }
  size_t names = 0;
  for (Source& source : sources_) {
    for (; source.entered > 0 && source.waiting.front().time.hi <= now_; --source.entered) {
      const Stretch& stretch = source.waiting.front();
      if (source.id.point > 0) leave(source, stretch);
      names += stretch.packets.names.size();
      source.names_waiting -= stretch.packets.weight();
      source.waiting.pop_front();
    }
  }
  return names;
}

void CoarseVerifier::enter(const Source& source, const Stretch& stretch) {
  const auto give = [&](uint32_t hops, const Tallied& packets) {
    for (; hops != 0; hops &= hops - 1) {
      Hop& hop = hops_[std::countr_zero(hops)];
      if (!hop.transit) continue;
      const auto& [names, states] = hop.envelopes.read(packets, source.id, read_);
      excuse_entries(hop, stretch.time, hop.transit->enter(names, stretch.time, states));
    }
  };
  if (!steering_ || source.id.point % 2 == 1)
    return give(hops_after(source, 0),
                source.id.point % 2 == 1 && stretch.inner ? *stretch.inner : stretch.packets);
  std::array<Tallied, size_t{2} * kBackMark> by_marks;
  for (std::span names(stretch.packets.names); const tap::Tally::Alike& alike : stretch.packets.envelopes) {
    by_marks[steering_->marks_in(alike.envelope)].add(names.first(alike.packets), alike);
    names = names.subspan(alike.packets);
  }
  for (size_t marks = 0; marks < by_marks.size(); ++marks) {
    if (!by_marks[marks].names.empty()) give(hops_after(source, marks), by_marks[marks]);
  }
}

void CoarseVerifier::leave(const Source& source, const Stretch& stretch) {
  Hop& hop = hops_[source.id.point - 1];
  if (!hop.transit) return;
  const bool leaves_function = source.id.point % 2 == 0 && stretch.inner;
  const auto& [names, states] =
      hop.envelopes.read(leaves_function ? *stretch.inner : stretch.packets, source.id, read_);
  hop.transit->leave(
      names, stretch.time,
      hop.injections.meet(stretch.time.lo, now_) || hop.old_packets.meet(stretch.time.lo, now_), deeds_,
      states,
      [&](uint64_t entered, uint64_t left) { return hop.envelopes.allows(entered, left, stretch.routed); });
  weigh(source.id.point - 1);
}

// Takes the hop's allowances off `deeds_`.
void CoarseVerifier::weigh(size_t index) {
  Hop& hop = hops_[index];
  for (Deeds& deeds : deeds_) {
    const auto take = [&](Allowances& allowances) {
      const auto [untold, congested] = allowances.take(deeds.time.lo, deeds.time.hi, deeds.packets);
      deeds.packets -= untold;
      return congested;
    };
    deeds.note &= sources_.front().wanted.marks;
    if (deeds.kind == Kind::kInject && !deeds.are_unentered) take(hop.old_packets);
    if (deeds.kind == Kind::kInject) take(hop.told_injections);
    const int64_t congested = take(deeds.kind == Kind::kDrop ? hop.drops : hop.injections);
    if (deeds.packets > 0) found_.push_back({index, deeds, congested});
  }
  deeds_.clear();
}

// A count cannot tell a drop from one half of a change or a detour, nor an injection from a late packet.
Finding CoarseVerifier::finding_of(const Found& found) const {
  const bool back = (found.deeds.note & kBackMark) != 0;
  const bool is_drop = found.deeds.kind == Kind::kDrop;
  Finding finding{.kind = found.deeds.kind, .where = layout_.hop_name(found.hop, back, found.deeds.note)};
  finding.others.push_back({Kind::kModify, finding.where});
  if (!is_drop) finding.others.push_back({Kind::kDrop, finding.where});
  if (!Layout::is_function(found.hop) && (is_drop ? found.hop + 2 < hops_.size() : found.hop >= 2)) {
    const size_t first = is_drop ? found.hop : found.hop - 2;
    finding.others.push_back(
        {Kind::kReroute, layout_.where(Kind::kReroute, first, first + 2, back, found.deeds.note)});
  }
  // Nor does it say how its packets were addressed.
  if (!Layout::is_function(found.hop) && layout_.has_receivers())
    finding.others.push_back({Kind::kModify, finding.where.substr(0, finding.where.find('>'))});
  return finding;
}

// An extra packet is a sequel if a drop may be its other half, or one of `still_owed` packets may turn out
// so.
void CoarseVerifier::tell(const Found& found, int64_t still_owed, Stray& stray) {
  const Deeds& deeds = found.deeds;
  int64_t packets = std::min<int64_t>(deeds.packets, INT32_MAX);
  const auto take = [&](int64_t most) {
    const int64_t taken = std::clamp<int64_t>(most, 0, packets);
    packets -= taken;
    return taken;
  };
  const auto add = [&](int64_t count, bool are_sequels, bool congestion) {
    Finding finding = finding_of(found);
    (are_sequels ? finding.sequels : finding.packets) = count;
    finding.congestion = congestion;
    if (count > 0) stray.notes.add(std::move(finding));
  };
  told_drops_.add(ToldDrops::key_of(found.hop, deeds.kind), deeds.time.hi, packets);
  told_ahead_.add_ahead(found.hop, deeds.kind, deeds.time.hi, packets);
  // A core may take it for the altered form of a packet that was blocked.
  if (shape_[found.hop].rules.may_drop)
    told_ahead_.add_ahead(found.hop, Kind::kModify, deeds.time.hi, packets);
  if (now_ > paired_at_ + 2 * hold_) unpaired_drops_ = 0;
  if (deeds.kind == Kind::kDrop) {
    unpaired_drops_ += packets;
    paired_at_ = now_;
    add(take(found.congested), false, true);
  } else {
    stray.notes.extras += packets;
    const int64_t paired = take(unpaired_drops_ + still_owed);
    unpaired_drops_ -= paired;
    if (paired > 0) paired_at_ = now_;
    add(paired, true, false);
  }
  add(packets, false, false);
  stray.first = std::min(stray.first, deeds.time.lo);
  stray.last = std::max(stray.last, deeds.time.hi + (deeds.kind == Kind::kDrop ? hold_ : 0));
}

// Whoever goes on from a report excuses the drops of its first kSeamWidth, and the injections of its first
// shadow. The count has found both by now, so it tells them, and lists them as told.
std::optional<CoarseVerifier::Report> CoarseVerifier::take_report() {
  const Nanos moment = now_ - hold_ - kWidestTime - decide::kTransitGrain - kSeamWidth;
  if (now_ == kLongAgo ||
      moment <= std::max(reported_through_, told_until_ + (follows_count_ ? 0 : kCoreAhead)))
    return std::nullopt;
  reported_through_ = moment;
  Report report;
  std::ranges::stable_partition(found_, [](const Found& each) { return each.deeds.kind == Kind::kDrop; });
  std::optional<int64_t> still_owed;
  std::erase_if(found_, [&](const Found& found) {
    const bool is_extra = found.deeds.kind == Kind::kInject;
    if (is_extra && found.deeds.time.hi > now_ - kExtraWaits) return false;
    if (is_extra && !still_owed) {
      still_owed = 0;
      for (const Hop& hop : hops_)
        *still_owed += hop.transit ? hop.transit->owed_since(now_ - kExtraWaits) : 0;
    }
    tell(found, still_owed.value_or(0), report.stray);
    return true;
  });
  told_drops_.forget_out_of_reach(moment);
  told_ahead_.forget_ahead_before(moment - kSeamWidth);
  ToldDrops told = told_drops_;
  for (const auto& [key, packets] : told_ahead_.ahead) told.ahead[key] += packets;
  report.told_drops = told.saved_at(moment);
  for (Source& source : sources_) {
    std::deque<Position>& positions = source.positions;
    while (positions.size() > 1 && positions[1].time <= moment - kRunUp) positions.pop_front();
    report.counted.push_back(positions.front().cursor);
    report.counted.back().time = moment - positions.front().offset;
    std::erase_if(source.packets_by_second,
                  [&](const auto& second) { return second.first < moment / kSecond - 1; });
  }
  return report;
}

bool CoarseVerifier::has_eased() const {
  return std::ranges::all_of(sources_, [&](const Source& source) {
    return std::ranges::all_of(source.packets_by_second,
                               [&](const auto& second) { return 2 * second.second <= busiest_second_; });
  });
}

}  // namespace cw::verify

#include "verify/coarse_verifier.h"

#include <ranges>

#include "base/stages.h"
#include "tap/namer.h"
#include "tap/witness.h"

namespace cw::verify {
namespace {

using decide::Transit;

static_assert(tap::Tally::kMarksAt == Transit::kNoteAt);

constexpr size_t kLeastForMarks = 256 << 10;
constexpr size_t kNamesForAStep = 100;  // One takes about as long as so many.

// A tap's stall of up to this is added to every packet's limit. A longer one is a gap.
constexpr Nanos kShortStall = 250 * kMillisecond;

// What a function that may drop has held so long is only recalled, which takes far less memory.
constexpr Nanos kBlockedAfter = 100 * kMillisecond;

// A saved core has had some packets from after its present, so no report ends sooner after it.
constexpr Nanos kCoreAhead = kSecond;

// A core that follows a count may excuse the drops of what entered so soon after its last report.
constexpr Nanos kSeamWidth = 2 * kClockError;

// An extra packet waits so long to be told. Any entry that it may be the altered form of is then still
// inside, and on most hops no other of its time is.
constexpr Nanos kExtraWaits = 400 * kMillisecond;

// A packet that comes out of another hop within so many times its limit is a sequel of its drop.
constexpr int kHoldsOfADetour = 3;

// The next count reads from so long before the last report, so that it misses nothing after it.
constexpr Nanos kRunUp = 500 * kMillisecond;
constexpr Nanos kPositionGrain =
    50 * kMillisecond;  // Or from so much earlier, since not every run's place is kept.

}  // namespace

bool CoarseVerifier::can_follow(const recover::Span& span, const Checkpoint& saved) {
  return saved.fits(span) && !saved.place.cursors_only;
}

CoarseVerifier::CoarseVerifier(const recover::Span& span, const Checkpoint& saved, size_t bytes,
                               size_t filter_bytes)
    : saved_(saved),
      gaps_(span.chain()),
      shape_(recover::shape_of(span.chain())),
      layout_(span.chain()),
      steering_(tap::Steering::of(span.chain())),
      keys_(span),
      marked_(span.chain(), std::max(bytes / 4, kLeastForMarks)),
      exit_copies_(span.chain(), std::max(bytes / 4, kLeastForMarks)),
      follows_count_(!saved.counted.empty()) {
  for (const recover::Change& change : span.changes()) {
    grants_.add(change);
    hold_ = std::max(hold_, kStallLimit + change.chain->max_delay_us() * kMicrosecond + kShortStall);
  }
  add_hops(span, bytes, filter_bytes);
  missing_ = MissingPackets(hops_.size(), kHoldsOfADetour * hold_);
  const Marks marks = steering_ ? steering_->marks_in(~Envelope{0}) : 0;
  const bool may_shed = std::ranges::any_of(
      layout_.sources(), [&](const Layout::Source& each) { return gaps_.is_in_kernel(each.id.point); });
  if (may_shed && !keys_.are_several() && stated_edition(span.chain().edition()) >= tap::kSheddingEdition)
    key_print_ = tap::Namer::key_print_of(packet::Digester(*Key::from_bytes(span.chain().key())));
  for (const Layout::Source& listed : layout_.sources()) {
    Source& source = sources_.emplace_back(
        Source{.id = listed.id,
               .wanted = {.marks = marks, .formers = keys_.are_several(), .levels = key_print_.has_value()}});
    if (const recover::Place::Point* point = saved.place.find(source.id))
      source.cores_log = point->last_log();
    if (const auto& joined = span.stays(source.id).front().joined)
      source.listed = joined->not_before(kForever);
    if (span.lacks_instances(source.id.point))
      for_each_hop(source, kBoth, [](Hop& hop) { hop.transit.reset(); });
  }
  watch_switched_links(span.chain(), bytes);
}

// A function's table has the permissions that all the settings give it. The others are weighed by their time.
void CoarseVerifier::add_hops(const recover::Span& span, size_t bytes, size_t filter_bytes) {
  const size_t most_inside =
      std::clamp(bytes / shape_.size() / Transit::kBytesAnEntry, Transit::kLeastInside, Transit::kMostInside);
  std::vector<decide::Chain> shapes;
  for (const recover::Change& change : span.changes()) shapes.push_back(recover::shape_of(*change.chain));
  const auto lowers_ttl = [](const decide::Hop& hop) {
    return hop.kind == decide::Hop::kFunction || hop.rules.ttl_fall != 0;
  };
  for (const decide::Hop& shaped : shape_) {
    const size_t index = hops_.size();
    const auto count = [&](bool decide::Rules::* permission) -> size_t {
      return std::ranges::count_if(shapes, [&](const auto& shape) { return shape[index].rules.*permission; });
    };
    const size_t drops = count(&decide::Rules::may_drop);
    const size_t sends = count(&decide::Rules::may_send);
    const auto later = std::ranges::count_if(shape_ | std::views::drop(index + 1), lowers_ttl);
    Hop& hop = hops_.emplace_back(
        Hop{.envelopes = {shaped, recover::has_two_headers(steering_.get(), shape_.size())},
            .kept = hold_ + kWidestTime + (drops > 0 ? kLateLimit : 0),
            .recuts = count(&decide::Rules::recuts) > 0,
            .rewrites = count(&decide::Rules::rewrites) > 0,
            .has_other_permissions = drops % shapes.size() + sends % shapes.size() > 0,
            .low_ttl = static_cast<uint8_t>(1 + kMostRouters * later)});
    if (hop.rewrites || count(&decide::Rules::may_answer) > 0) hop.envelopes.forget_levels();
    Transit::Rules rules{hold_ + kWidestTime,    hop.kept,    drops == shapes.size(),
                         sends == shapes.size(), most_inside, drops > 0};
    rules.filter_bytes = filter_bytes / shape_.size();
    if (rules.may_drop) rules.limit = kBlockedAfter;
    if (shaped.kind == decide::Hop::kFunction) rules.low_ttl = hop.low_ttl + kMostRouters;
    if (!Layout::is_function(index) || (rules.low_ttl && !(rules.may_drop && rules.may_send)))
      hop.transit.emplace(rules);
  }
  steep_falls_.emplace(hops_.size(), most_inside / 4,
                       std::ranges::max(hops_ | std::views::transform(&Hop::kept)));
}

// A bit for each hop.
uint32_t CoarseVerifier::hops_after(const Source& source, Marks marks) const {
  const size_t point = source.id.point;
  if (point == layout_.exit()) return 0;
  if (!steering_ || point % 2 == 1) return 1U << point;
  return recover::route_of(*steering_, point, Envelope{marks} << tap::Steering::kMarksAt) << point;
}

// So many may have left the hop unlogged in that time. One that is joined may be any number that entered.
void CoarseVerifier::excuse_exits(Hop& hop, Time time, uint64_t packets) {
  if (is_link(hop)) marked_.add_hidden({time.lo, time.hi}, packets);
  if (hop.recuts && packets > 0) packets = Allowances::kAny;
  hop.drops.add(time.lo - hold_, time.hi + kSidesSkew, packets,
                packets == Allowances::kAny ? Allowances::kUntold : Allowances::kUnseen);
}

// Or may have entered it.
void CoarseVerifier::excuse_entries(Hop& hop, Time time, uint64_t packets) {
  if (is_link(hop)) marked_.add_hidden({time.lo, time.hi}, packets);
  hop.injections.add(time.lo, time.hi + hop.kept, hop.recuts && packets > 0 ? Allowances::kAny : packets);
}

// What a tap missed looks like a drop on the hop above, and an injection on the one below.
void CoarseVerifier::add_unlogged(const Source& source, Time time, uint64_t packets) {
  if (source.id.point % 2 == 0) marked_.add_unlogged({time.lo, time.hi}, packets);
  for_each_hop(source, kBefore, [&](Hop& hop) { excuse_exits(hop, time, packets); });
  for_each_hop(source, kAfter, [&](Hop& hop) { excuse_entries(hop, time, packets); });
}

// A share by another key says nothing, so only its count holds.
void CoarseVerifier::add_shed(Source& source, const tap::Lapse& lapse, Time time) {
  if (lapse.key_print != key_print_ || lapse.shed.is_all()) return add_unlogged(source, time, lapse.packets);
  if (source.id.point % 2 == 0) marked_.add_unlogged({time.lo, time.hi}, lapse.packets);
  marked_.add_hidden({time.lo, time.hi}, recover::Troubles::kAny);
  source.sheds.emplace(time.lo, std::pair(lapse.shed, time.hi + kSidesSkew));
}

// The tap may have missed, lost, held or misdated any number.
void CoarseVerifier::add_gap(const Source& source, Time time) {
  if (source.id.point % 2 == 0) marked_.add_unlogged({time.lo, time.hi}, recover::Troubles::kAny);
  for_each_hop(source, kBoth, [&](Hop& hop) { add_gap(hop, time); });
}

void CoarseVerifier::add_gap(Hop& hop, Time time) {
  excuse_exits(hop, time, Allowances::kAny);
  excuse_entries(hop, time, Allowances::kAny);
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
  if (start.continues && !is_first) {
    grants_.note_log(start.settings_version, since);
  } else if (now_ == kLongAgo && source.waiting.empty()) {
    source.since = since;
  } else {
    add_gap(source, {source.last, since});
  }
  if (since > kLongAgo) source.last = since - 2 * error;
  change_settings(source, keys_.of(start.settings_version), {source.last, since});
  const bool continues_core = start.log == source.cores_log ||
                              (start.continues && !is_first && source.positions.back().continues_core);
  source.positions.push_back(
      {is_first ? kLongAgo : since, {source.id, start.log, start.run}, offset, continues_core});
}

const pb::Function& CoarseVerifier::function_at(const Source& witness,
                                                const CoarseKeys::Version& version) const {
  return version.settings->functions(legs_of(*version.settings)[(witness.id.point - 1) / 2].function);
}

void CoarseVerifier::change_settings(Source& source, const CoarseKeys::Version& version, Time time) {
  const CoarseKeys::Version* before = std::exchange(source.version, &version);
  has_new_source_ |= before == nullptr;
  source.lasting.emplace_back(time.hi, version.lasting);
  if (before == nullptr || !is_witness(source) || source.id.point % 2 == 1) return;
  // With new ties, a witness knows nothing of what its function holds.
  if (!tap::Witness::keeps_ties(permissions_of(function_at(source, *before)),
                                permissions_of(function_at(source, version))))
    add_gap(hops_[source.id.point - 1], time);
}

// A witness that has not heard of a change judges its function by the permissions before.
void CoarseVerifier::excuse_unheard_of(const Source& source, Time time) {
  if (!is_witness(source) || source.id.point % 2 == 1 || source.version == &keys_.versions().back()) return;
  const pb::Chain& settings = *source.version->settings;
  grants_.date_for_witnesses();
  const int function = legs_of(settings)[(source.id.point - 1) / 2].function;
  if (grants_.unheard_of(settings.version(), function, time.hi).gained.permissions != 0)
    add_gap(hops_[source.id.point - 1], time);
}

// A function's ties give the name by which a packet entered, under whichever key. They leave out one that
// kept its name, which must then be by a key that the witness will still have when it leaves. The places of
// `tied` count from `first`.
std::shared_ptr<CoarseVerifier::Inner> CoarseVerifier::inner_of(
    const Source& source, const Stretch& stretch, uint32_t first,
    std::span<const recover::InnerName> tied) const {
  const CoarseKeys::Version& version = *source.version;
  const bool has_former = stretch.former.key != 0;
  const bool rewrites = (permissions_of(function_at(source, version)) & kRewrites) != 0;
  const bool is_passed_over = has_former && version.lasting != version.own;
  auto inner = std::make_shared<Inner>(Inner{{is_passed_over && !rewrites ? version.former : version.own}});
  const Tallied& own = stretch.own.packets;
  auto alike = own.envelopes.begin();
  uint32_t alike_end = alike->packets;
  for (const recover::InnerName& each : tied) {
    const uint32_t place = each.place - first;
    while (place >= alike_end) alike_end += (++alike)->packets;
    uint64_t name = each.name;
    if (each.is_piece) inner->named.packets.pieces.push_back(inner->places.size());
    inner->places.push_back(place);
    if (!own.levels.empty()) inner->named.packets.levels.push_back(own.levels[place]);
    // A tie says what a packet was, whatever its id.
    const auto alias_in = [&](const Tallied& packets) {
      return each.name == own.names[place] && !packets.aliases.empty() ? packets.aliases[place] : 0;
    };
    if (!own.aliases.empty()) {
      inner->named.packets.aliases.push_back(alias_in(own));
      if (has_former) inner->former.aliases.push_back(alias_in(stretch.former.packets));
    }
    if (has_former) {
      const uint64_t listed = stretch.former.packets.names[place];
      const bool is_untied = name == own.names[place];
      const uint64_t former = is_untied || !rewrites ? (name & ~kDigestMask) | (listed & kDigestMask) : name;
      if (is_passed_over && is_untied && (!rewrites || (listed & tap::Tally::Former::kIsNotIp) != 0))
        name = former;
      inner->former.add({&former, 1}, *alike);
    }
    inner->named.packets.add({&name, 1}, *alike);
  }
  inner->former.pieces = inner->named.packets.pieces;
  return inner;
}

void CoarseVerifier::add(size_t index, tap::Tally tally, Nanos offset, Nanos error) {
  Source& source = sources_[index];
  const auto place = [&](Nanos first, Nanos last) {
    return Time{first + offset - error - kSidesSkew, last + offset + error};
  };
  const Time whole = place(tally.stretches.front().first, tally.stretches.back().last);
  Position next{whole.hi, source.positions.back().cursor, offset, source.positions.back().continues_core};
  ++next.cursor.run;
  if (const size_t known = source.positions.size();
      known > 1 && whole.hi < source.positions[known - 2].time + kPositionGrain)
    source.positions.pop_back();
  source.positions.push_back(next);
  source.last = whole.lo;
  if (!tally.marked.empty()) add_marks(source, tally, offset, error);
  if (tally.is_evicted()) {
    // A witness's ties are gone too, so it may stand for any number.
    const bool is_tied = is_witness(source) && hops_[(source.id.point - 1) | 1].rewrites;
    return add_unlogged(source, whole,
                        is_tied ? Allowances::kAny : tally.stretches.front().packets + tally.aliases);
  }
  excuse_unheard_of(source, whole);

  const bool has_former = !tally.former.names.empty() && source.version->former != 0;
  const bool has_inner = is_witness(source) && (has_former || !tally.ties.empty());
  const recover::InnerNames inner = has_inner ? recover::inner_names(tally.ties, source.id.point % 2 == 0,
                                                                     source.version->code, tally.names)
                                              : recover::InnerNames();
  auto next_inner = inner.begin();
  std::span own_envelopes(tally.envelopes);
  std::span former_envelopes(tally.former.envelopes);
  for (uint32_t first = 0; const tap::Tally::Stretch& listed : tally.stretches) {
    if (listed.packets == 0) continue;
    Stretch& stretch = source.waiting.emplace_back(Stretch{place(listed.first, listed.last)});
    stretch.own = {source.version->own,
                   Tallied::take(std::span(tally.names).subspan(first, listed.packets), own_envelopes),
                   tally.routed};
    if (has_former) {
      stretch.former = {
          source.version->former,
          Tallied::take(std::span(tally.former.names).subspan(first, listed.packets), former_envelopes),
          tally.former.routed};
    }
    if (!tally.accesses.empty())
      stretch.accesses.assign(tally.accesses.begin() + first,
                              tally.accesses.begin() + first + listed.packets);
    if (!tally.levels.empty())
      stretch.own.packets.levels.assign(tally.levels.begin() + first,
                                        tally.levels.begin() + first + listed.packets);
    const auto part_of = [&](std::span<const Digest> all) {
      return all.empty() ? std::vector<uint64_t>()
                         : std::vector(all.begin() + first, all.begin() + first + listed.packets);
    };
    stretch.own.packets.aliases = part_of(tally.alias_names);
    if (has_former) stretch.former.packets.aliases = part_of(tally.former.alias_names);
    const auto inner_end = std::ranges::lower_bound(next_inner, inner.end(), first + listed.packets, {},
                                                    &recover::InnerName::place);
    if (has_inner)
      stretch.inner = inner_of(source, stretch, first, {std::exchange(next_inner, inner_end), inner_end});
    for (size_t each = 0; has_former && each < listed.packets; ++each) {
      uint64_t& name = stretch.former.packets.names[each];
      name = (name & kDigestMask) | (stretch.own.packets.names[each] & ~kDigestMask);
    }
    first += listed.packets;
    // The limits allow for no wider time, nor for one that the count has passed.
    if (stretch.time.hi - stretch.time.lo + 2 * kCountEvery > kWidestTime || stretch.time.lo <= now_)
      add_gap(source, {stretch.time.lo, std::max(stretch.time.hi, now_)});
    source.names_waiting += stretch.weight();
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
      return excuse_drops(kAfter, Allowances::kUnseen);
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
      // A port's only says that frames may wait for its guest, and a count cannot tell whose are missing.
      if (!lapse.port.empty()) return;
      [[fallthrough]];
    case kDoubt:
      return add_unlogged(source, time, lapse.packets);
    case kShed:
      return add_shed(source, lapse, time);
    case kRemoved:
      if (source.id.point == 0) return end_entries(time.lo);
      [[fallthrough]];
    case kUnwatched:
      return add_gap(source, time);
  }
}

void CoarseVerifier::write_off(size_t index, Nanos from, Nanos until) {
  Source& source = sources_[index];
  source.is_awaited = false;
  from = std::max({from, source.written_off, source.listed});
  if (until <= from) return;
  add_gap(source, {from, until});
  source.written_off = until;
}

void CoarseVerifier::end_path(Nanos time) {
  for (Hop& hop : hops_) add_gap(hop, {time, kForever / 2});
}

// The later taps still watch, so what entered before then is owed as ever.
void CoarseVerifier::end_entries(Nanos time) {
  for (Hop& hop : hops_) {
    hop.drops.add(time, kForever / 2, Allowances::kAny);
    excuse_entries(hop, {time, kForever / 2}, Allowances::kAny);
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
        missing_.add_dropped(hop, {entry.lo, entry.hi}, 1);
      }
      for (const auto& [hop, exit] : core->untold(true)) {
        told_drops_.add(hop | ToldDrops::kInjected, exit.hi, 1);
        // It will tell that as a deed, and has not yet missed the packet that was changed or rerouted.
        hops_[hop].second_halves.add(exit.lo - hold_, exit.hi, 1);
        if (!Layout::is_function(hop) && hop >= 2)
          hops_[hop - 2].second_halves.add(exit.lo - hold_, exit.hi, 1);
      }
    }
  }
  const uint32_t cores_key = keys_.of(std::max(saved_.place.renaming.key, saved_.settings_version)).own;
  const bool has_names = core && saved_.leftovers.parts.empty();
  if (told_until_ > kLongAgo && !follows_count_)
    grants_.resume({0, saved_.place.granting.heard_ago}, told_until_);
  saved_ = {};
  for (size_t index = 0; index < hops_.size(); ++index) {
    Hop& hop = hops_[index];
    hop.drops.add(kLongAgo, told_drops_.since, Allowances::kAny);
    hop.told_injections.add(kLongAgo, told_until_ - ToldDrops::kInjectionsReach, Allowances::kAny);
    if (!hop.transit) continue;
    hop.exits_since = kForever;
    for (const Source& source : sources_) {
      if (source.id.point == index + 1) hop.exits_since = std::min(hop.exits_since, source.since);
    }
    hop.transit->advance(now_, deeds_);
    if (Layout::is_function(index)) follow_function(index, has_names ? &*core : nullptr, cores_key);
  }
  for (const auto& [key, packets] : told_drops_.packets) {
    const size_t hop = key.second & ~ToldDrops::kInjected;
    if (hop < hops_.size())
      (hop == key.second ? hops_[hop].drops : hops_[hop].told_injections).add(kLongAgo, key.first, packets);
  }
  for (const auto& [key, packets] : std::exchange(told_drops_.alone, {})) {
    const auto [by, marked_hop] = key;
    const size_t hop = marked_hop & ~(ToldDrops::kInjected | ToldDrops::kByCount);
    const Nanos from = by - ToldDrops::kAloneGrain;
    if (hop >= hops_.size()) continue;
    if ((marked_hop & ToldDrops::kInjected) != 0) {
      hops_[hop].second_halves.add(from - ToldDrops::kInjectionsReach - hold_, by, packets);
    } else {
      missing_.add_dropped(hop, {from, by}, packets);
    }
  }
  for (const Source& source : sources_) {
    const Time before{source.listed, source.since};
    if (before.hi <= before.lo) continue;
    marked_.add_stall({before.lo, before.hi});
    for_each_hop(source, kBefore, [&](Hop& hop) { excuse_exits(hop, before, Allowances::kAny); });
    // The core has said what a function held at its present.
    if (has_names && source.id.point % 2 == 1 && is_witness(source) &&
        shape_[source.id.point].rules.may_drop && !hops_[source.id.point].has_other_permissions &&
        before.hi < told_until_ - kClockError)
      continue;
    for_each_hop(source, kAfter, [&](Hop& hop) {
      hop.injections.add(before.lo, before.hi + hold_ + kWidestTime, Allowances::kAny);
      hop.old_packets.add(before.lo, before.hi + hop.kept, Allowances::kAny);
    });
  }
}

// A function may let go what it blocked before the logs begin, even if it may no longer drop.
void CoarseVerifier::follow_function(size_t index, const decide::Core* core, uint32_t key) {
  Hop& hop = hops_[index];
  // An old packet may leave in its twin's place again and again. Only the witness knows what such a twin is
  // rewritten to, so once one may be inside, only the exits that it lists are told.
  const auto allow_for_twins = [&](Nanos from) {
    constexpr Nanos kLongerThanAnyCount = 3600 * kSecond;
    if (may_drop(index, {kLongAgo, kForever}) && hop.rewrites)
      hop.old_packets.add(from, now_ + kLongerThanAnyCount, Allowances::kAny);
  };
  allow_for_twins(now_ + hop.kept);
  if (core == nullptr) return;
  const int number = static_cast<int>(index);
  const decide::Late held = core->held({&number, 1});
  Nanos any_until = std::max(held.any_until, held.unlogged_until);
  // Its witness may no longer know what such a packet was before it was rewritten.
  const bool is_named = shape_[index].rules.may_drop && !hop.rewrites;
  for (const auto& [name, until] : held.named) {
    if (!is_named) any_until = std::max(any_until, until);
    for (const Source& source : sources_) {
      if (!is_named || source.id.point != index) continue;
      hop.transit->recall(EnvelopeRule::in_instance(name, source.id.instance));
      Nanos& recalled = hop.held[{source.id.instance, key}].recalled;
      recalled = std::max(recalled, until + kWidestTime);
    }
  }
  if (any_until > told_until_) allow_for_twins(kLongAgo);
  // The core no longer lists what came out before its present, and the count never saw that enter.
  if (shape_[index].rules.may_drop) any_until = std::max({any_until, core->troubled_until(), told_until_});
  hop.old_packets.add(kLongAgo, any_until + kWidestTime, Allowances::kAny);
}

void CoarseVerifier::advance(Nanos through, Nanos doubt_until, size_t most) {
  if (through <= kLongAgo) return;
  if (std::ranges::any_of(sources_,
                          [](const Source& each) { return each.is_awaited && each.positions.empty(); }))
    return;
  if (now_ == kLongAgo) {
    now_ = std::min(through, told_until_ > kLongAgo ? told_until_ : through) - 2 * hold_;
    follow_saved();
  }
  for (const Source& source : sources_) {
    if (doubt_until > doubt_until_) add_gap(source, {kLongAgo, doubt_until});
  }
  doubt_until_ = std::max(doubt_until_, doubt_until);
  for (size_t work = 0; now_ + kCountEvery <= through && work < most;) work += kNamesForAStep + step();
}

Nanos CoarseVerifier::next_step() const { return now_ + kCountEvery; }

// A count cannot tell a drop from one half of a change or a detour, nor an injection from a late packet.
Finding CoarseVerifier::finding_of(const Found& found) const {
  const bool back = (found.deeds.note & kBackMark) != 0;
  const bool is_drop = found.deeds.kind == Kind::kDrop;
  Finding finding{.kind = found.deeds.kind, .where = layout_.hop_name(found.hop, back, found.deeds.note)};
  if (finding.kind == Kind::kModify) return finding;
  finding.switched = found.is_labelled;
  finding.others.push_back({Kind::kModify, finding.where});
  if (!is_drop) finding.others.push_back({Kind::kDrop, finding.where});
  if (!Layout::is_function(found.hop) && (is_drop ? found.hop + 2 < hops_.size() : found.hop >= 2)) {
    const size_t first = is_drop ? found.hop : found.hop - 2;
    finding.others.push_back(
        {Kind::kReroute, layout_.where(Kind::kReroute, first, first + 2, back, found.deeds.note)});
  }
  // Nor does it say how its packets were addressed.
  if (!Layout::is_function(found.hop) && (layout_.has_receivers() || found.is_labelled))
    finding.others.push_back({Kind::kModify, finding.where.substr(0, finding.where.find('>'))});
  return finding;
}

void CoarseVerifier::note_owed() {
  for (size_t index = 0; index < hops_.size(); ++index) {
    const bool owes = hops_[index].transit && !may_drop(index, {now_ - hold_ - kWidestTime, now_});
    missing_.set_owed(index,
                      owes ? hops_[index].transit->owed_since(now_ - kExtraWaits) : std::vector<Deeds>());
  }
}

// An extra packet is a sequel if a drop may be its other half, or a packet that is still owed may turn out
// so.
void CoarseVerifier::tell(const Found& found, Stray& stray) {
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
    finding.switched &= !congestion;
    if (count > 0) stray.notes.add(std::move(finding));
  };
  told_drops_.add(ToldDrops::key_of(found.hop, deeds.kind == Kind::kDrop ? Kind::kDrop : Kind::kInject),
                  deeds.time.hi, packets);
  told_ahead_.add_ahead(found.hop, deeds.kind, deeds.time.hi, packets);
  // A core may take it for the altered form of a packet that was blocked.
  if (deeds.kind == Kind::kInject && may_drop(found.hop, deeds.time))
    told_ahead_.add_ahead(found.hop, Kind::kModify, deeds.time.hi, packets);
  if (deeds.kind == Kind::kDrop) {
    add(take(hops_[found.hop].second_halves.take(deeds.time.lo, deeds.time.hi, packets)[Allowances::kUntold]),
        true, false);
    missing_.add_dropped(found.hop, deeds.time, packets);
    add(take(found.congested), false, true);
  } else if (deeds.kind == Kind::kInject) {
    stray.notes.extras += packets;
    add(take(missing_.pair(found.hop, deeds.time, packets)), true, false);
  }
  add(packets, false, false);
  stray.first = std::min(stray.first, found.since);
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
  bool knows_owed = false;
  std::erase_if(found_, [&](const Found& found) {
    const bool is_extra = found.deeds.kind == Kind::kInject;
    if (is_extra && found.deeds.time.hi > now_ - kExtraWaits) return false;
    if (is_extra && !std::exchange(knows_owed, true)) note_owed();
    tell(found, report.stray);
    return true;
  });
  missing_.forget_before(moment);
  told_drops_.forget_out_of_reach(moment);
  told_ahead_.forget_ahead_before(moment - kSeamWidth);
  ToldDrops told = told_drops_;
  for (const auto& [key, packets] : told_ahead_.ahead) told.ahead[key] += packets;
  missing_.for_each_unpaired([&](size_t hop, Nanos entered_by, int64_t packets) {
    told.add_alone(hop | ToldDrops::kByCount, entered_by, packets);
  });
  report.told_drops = told.saved_at(moment);
  for (Source& source : sources_) {
    std::deque<Position>& positions = source.positions;
    if (positions.empty()) continue;
    while (positions.size() > 1 && positions[1].time <= moment - kRunUp) positions.pop_front();
    report.counted.push_back(positions.front().cursor);
    report.counted.back().time = moment - positions.front().offset;
    if (positions.front().continues_core) report.continuing.push_back(report.counted.back());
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

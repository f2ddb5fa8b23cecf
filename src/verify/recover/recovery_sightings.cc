// How a Recovery gives a run that it has recovered to the core: in brief, or as a sighting for each packet.
#include <cassert>
#include <ranges>

#include "verify/recover/recovery.h"

namespace cw::recover {
namespace {

// Digests have 56 bits, so no packet has this one.
constexpr uint64_t kNoPacket = uint64_t{1} << 63;

void describe(const Trace& trace, decide::Sighting& sighting) {
  const Envelope envelope = padded(trace.envelope);
  sighting.digest = sighting.family = trace.digest;
  sighting.envelope = envelope & ~kTtlMask;
  sighting.connection = sighting.label = trace.tag;
  sighting.ttl = envelope & kTtlMask;
  sighting.health = trace.health;
  sighting.unpadded = envelope != trace.envelope ? trace.envelope & kTtlMask : 0;
}

decide::Sighting sighting_of(const Trace& trace, Bounds bounds) {
  decide::Sighting sighting{{}, bounds.lo, bounds.hi};
  describe(trace, sighting);
  return sighting;
}

uint64_t remark_key(size_t hop, Tag tag) { return uint64_t{tag} << 8 | hop; }

}  // namespace

void Recovery::give_run(Source& source, Rebuilder::Result result, decide::Core& core) {
  const PointLog::Run& run = source.log.runs().front();
  const size_t point = source.id.point;
  const bool is_new = run.id >= source.first_new;
  Bounds bounds = bounds_of(source, run.summary.first, run.summary.last);
  bounds.hi = source.latest = std::max(source.latest, bounds.hi);

  if (point == 0 && is_new)
    sending_[index_of(source)].next =
        core.added(source.id) -
        static_cast<decide::Place>(run.id == source.first_new ? source.sightings_had : 0);
  packets_.sightings.clear();
  std::vector<Slice>& slices = packets_.slices;
  if (!packets_.traces.empty()) slices = {Slice::of(std::exchange(packets_.traces, {}))};
  // The core counts just the packets that the tap did.
  assert(result == Rebuilder::Result::kLost || result == Rebuilder::Result::kUnchecked ||
         count_of(slices) == run.summary.count);
  give_marks(source);
  const bool sent_elsewhere = addressing_.has_sent_elsewhere(source.id, bounds.lo, bounds.hi);
  const bool briefs = !sent_elsewhere && can_be_brief(source, result);
  if (!briefs) packets_.traces = flatten(slices);
  if (!briefs) sight(source, result);
  for (decide::Sighting& sighting : packets_.sightings) sighting.sent_by = sent_by(source, sighting.hi);
  if (result != Rebuilder::Result::kLost && run.summary.count > 0) name_for_core(source, bounds);
  if (result != Rebuilder::Result::kLost && point == sources_.back().id.point) {
    note_copies(source);
    if (unread_ports_.is_wanted() && !slices.empty())
      unread_ports_.add(source.id.instance, slices.front(), bounds);
  }
  if (sent_elsewhere) addressing_.note_sent(source.id, packets_.sightings);
  if (is_new && run.summary.link_talk > 0) link_talk_.push_back({bounds.lo, run.summary.link_talk});
  if (is_new && source.function >= 0 && point % 2 == 0) excuse_unheard_of(source, bounds);
  if (result == Rebuilder::Result::kLost && is_new) lose_run(source, bounds);
  if (!briefs && result != Rebuilder::Result::kLost && !run.summary.ties.empty()) read_ties(source, is_new);

  const auto count = briefs ? ptrdiff_t{run.summary.count} : std::ssize(packets_.sightings);
  const auto had = !is_new                      ? count
                   : run.id == source.first_new ? std::min<ptrdiff_t>(source.sightings_had, count)
                                                : 0;
  const decide::Place place = point == 0 ? sending_[index_of(source)].next : core.added(source.id) - had;
  if (briefs) give_briefs(source, result, is_new ? &core : nullptr);
  if (!briefs && (!run.summary.ties.empty() || !run.summary.routed.empty())) {
    packets_.slices.clear();
    if (!packets_.traces.empty()) packets_.slices.push_back(Slice::of(std::exchange(packets_.traces, {})));
  }
  if (had < count && !briefs) core.add(source.id, std::span(packets_.sightings).subspan(had));
  source.given.add(
      {run.id, {bounds.lo, sent_by(source, bounds.hi)}, place, place + count, run.offset - run.error});

  pass_up(source, packets_.slices, bounds);
  if (point == 0) note_sent(source, result);
}

// Each point above is guessed from the packets that its selectors would have sent here.
void Recovery::pass_up(const Source& source, std::span<const Slice> slices, Bounds bounds) {
  const decide::Routes* routes = source.likely_routes.get();
  for (Source* above : source.above) {
    const auto is_its_own = [&](const decide::Routes::Way& way) {
      return (way.not_from >> above->id.point & 1) == 0;
    };
    if (routes == nullptr || std::ranges::all_of(routes->ways, is_its_own)) {
      above->rebuilder.below.append(slices, bounds.lo, bounds.hi);
      continue;
    }
    std::vector<Trace> own(count_of(slices));
    size_t count = 0;
    for (const Slice& slice : slices) {
      for (const Trace& trace : slice.traces()) {
        own[count] = trace;
        count += is_its_own(routes->of(trace)) ? 1 : 0;
      }
    }
    own.resize(count);
    if (count > 0) above->rebuilder.below.append(std::array{Slice::of(std::move(own))}, bounds.lo, bounds.hi);
  }
}

int Recovery::stage_at(uint8_t point) const {
  return std::ranges::lower_bound(sources_, decide::Source{point}, {}, &Source::id)->function + 1;
}

void Recovery::find_routes() {
  for (Source& source : sources_ | std::views::reverse) {
    const auto routes_with = [&](Makers makers) {
      return std::make_shared<const decide::Routes>(
          routes_at(*steering_, source.id.point, std::bind_front(&Recovery::stage_at, this), makers));
    };
    source.routes = routes_with(makers_);
    source.likely_routes = makers_.of_any == 0 && makers_.of_answers == 0 ? source.routes : routes_with({});
    source.rebuilder.fork = source.routes->fork        ? source.routes
                            : source.below.size() == 1 ? source.below.front()->rebuilder.fork
                                                       : nullptr;
  }
}

// For packets of the source's first run.
Bounds Recovery::bounds_of(const Source& source, Nanos first, Nanos last) const {
  const PointLog::Run& run = source.log.runs().front();
  Bounds bounds = run.place(first, last);
  bounds.lo = std::max(bounds.lo, run.after + 1);
  bounds.hi = std::max(bounds.hi, bounds.lo);
  const Nanos seam = bounds.lo <= seam_end_ + seam_error_ ? seam_error_ : 0;
  return {bounds.lo - seam, bounds.hi + seam};
}

Nanos Recovery::sent_by(const Source& source, Nanos time) const {
  return source.log.sent_by(time) + (source.id.point == 0 ? max_delay_ : 0);
}

std::span<const Bounds> Recovery::own_bounds(const Source& source) const {
  if (!options_.bounds_of) return {};
  return options_.bounds_of(source.id.point, source.log.runs().front().id.number);
}

// Whether there is nothing special to say of the run or any of its packets.
bool Recovery::can_be_brief(const Source& source, Rebuilder::Result result) const {
  const PointLog::Run& run = source.log.runs().front();
  const tap::Run& summary = run.summary;
  const Bounds whole = bounds_of(source, summary.first, summary.last);
  const auto is_at_seam = [&](Nanos time) {
    return seam_error_ > 0 && std::max(run.place(time, time).lo, run.after + 1) <= seam_end_ + seam_error_;
  };
  const Nanos first = run.details.empty() ? summary.first : run.details.front().sighting.time;
  const Nanos last = run.details.empty() ? summary.last : run.details.back().sighting.time;
  return result != Rebuilder::Result::kLost && summary.count > 0 && summary.routed.empty() &&
         !options_.bounds_of && source.keys[run.id.life].own == renamer_.key() && summary.aliases.empty() &&
         summary.unentered.empty() && source.log.stalls.end_of_those_begun_by(whole.hi) <= whole.lo &&
         (run.id != source.first_new || source.sightings_had == 0) &&
         (summary.ties.empty() || (source.id.point % 2 == 0 && are_simple(summary.ties))) &&
         is_at_seam(first) == is_at_seam(last) && last - first <= UINT32_MAX &&
         std::ranges::all_of(packets_.slices, [](const Slice& slice) { return slice.slab->is_plain; });
}

// Does all that sight() and read_ties() would. There is no core if a saved one has had the run.
void Recovery::give_briefs(Source& source, Rebuilder::Result result, decide::Core* core) {
  const PointLog::Run& run = source.log.runs().front();
  const tap::Run& summary = run.summary;
  const bool is_timed = result == Rebuilder::Result::kFetched;
  const auto time_of = [&](size_t index) {
    return run.details.empty() ? summary.sightings[index].time : run.details[index].sighting.time;
  };
  const Nanos first = is_timed ? time_of(0) : summary.first;
  const Bounds bounds = run.place(first, is_timed ? first : summary.last);
  const Nanos seam = std::max(bounds.lo, run.after + 1) <= seam_end_ + seam_error_ ? seam_error_ : 0;
  std::shared_ptr<uint32_t[]> after;
  if (is_timed) {
    after = std::make_shared_for_overwrite<uint32_t[]>(summary.count);
    for (size_t index = 0, most = 0; index < summary.count; ++index)
      after[index] = most = std::clamp<Nanos>(time_of(index) - first, most, UINT32_MAX);
    const Nanos latest = bounds_of(source, summary.first, summary.last).hi;
    for (size_t index = 0; index < run.details.size(); ++index) {
      if (!packets_.slices.front().traces()[index].delivered())
        source.given.remember(run.details[index], latest);
    }
  }
  Slice entered;
  if (!summary.ties.empty()) {
    std::vector<Trace> traces = flatten(packets_.slices);
    untie_in_place(summary.ties, code_of(renamer_.key()), traces);
    entered = Slice::of(std::move(traces));
  }
  for (size_t index = 0; const Slice& slice : packets_.slices) {
    if (core == nullptr) break;
    decide::Briefs briefs{bounds.lo - seam,
                          bounds.hi + seam,
                          run.after + 1 - seam,
                          run.after + 1 + seam,
                          source.id.point == 0 ? max_delay_ : 0,
                          slice.count,
                          {slice.slab, slice.traces().data()}};
    if (entered.slab) briefs.entered = {entered.slab, &entered.traces()[index]};
    briefs.routes = source.routes;
    if (after) briefs.after = {after, &after[index]};
    core->add(source.id, std::move(briefs));
    index += slice.count;
  }
  if (entered.slab) packets_.slices = {std::move(entered)};
}

void Recovery::sight(Source& source, Rebuilder::Result result) {
  const PointLog::Run& run = source.log.runs().front();
  const std::vector<Trace>& traces = packets_.traces;
  std::vector<decide::Sighting>& sightings = packets_.sightings;
  sightings.clear();
  const Bounds whole = bounds_of(source, run.summary.first, run.summary.last);
  if (result == Rebuilder::Result::kLost) {
    // The tagger's packets keep their places, so that each is answered for.
    while (source.id.point == 0 && sightings.size() < run.summary.count)
      sightings.push_back(sighting_of({.digest = kNoPacket | uint64_t{source.id.instance} << 56 |
                                                 (sending_[index_of(source)].next + sightings.size())},
                                      whole));
    return;
  }
  sightings.assign(traces.size(), {{}, whole.lo, whole.hi});
  for (size_t index = 0; index < traces.size(); ++index) describe(traces[index], sightings[index]);
  for (size_t index = 0; !run.summary.unentered.empty() && index < traces.size(); ++index)
    sightings[index].is_unentered = std::ranges::binary_search(run.summary.unentered, traces[index].digest);
  if (result == Rebuilder::Result::kFetched) {
    const std::span<const Bounds> own = own_bounds(source);
    for (size_t index = 0; index < traces.size(); ++index) {
      const Nanos time =
          run.details.empty() ? run.summary.sightings[index].time : run.details[index].sighting.time;
      const Bounds bounds = own.empty() ? bounds_of(source, time, time) : own[index];
      sightings[index].lo = bounds.lo;
      sightings[index].hi = bounds.hi;
      if (!traces[index].delivered()) source.given.remember(run.details[index], whole.hi);
    }
  }
  for (size_t index = 0; source.routes && index < traces.size(); ++index) {
    sightings[index].route = source.routes->of(traces[index]).route;
    sightings[index].not_from = source.routes->of(traces[index]).not_from;
  }
}

void Recovery::name_for_core(Source& source, Bounds bounds) {
  const PointLog::Run& run = source.log.runs().front();
  const Renamer::Keys& keys = source.keys[run.id.life];
  renamer_.note_given(keys, sent_by(source, bounds.hi));
  source.last_given.note(keys.own, sent_by(source, bounds.hi));
  const bool gives_families =
      keys.own == renamer_.key() || source.function < 0 ||
      (permissions_of(version_of(source.log.lives()[run.id.life]).settings->functions(source.function)) &
       kRewrites) != 0;
  if (!run.summary.aliases.empty()) give_aliases(run.summary.aliases, keys.own);
  for (size_t index = 0; keys.own != renamer_.key() && index < run.details.size(); ++index) {
    const tap::KeyedName& former = *run.details[index].former;
    renamer_.give_former(
        keys.own,
        sighting_of({.digest = former.digest, .envelope = former.envelope, .tag = former.tag}, bounds),
        packets_.sightings[index]);
    packets_.sightings[index].has_family = gives_families;
  }
  if (steering_ && !run.summary.routed.empty()) give_routed(source, keys.own);
}

// Of a packet's two envelopes, the one that fits its marks comes first, and is the guess for the tap above.
void Recovery::give_routed(const Source& source, uint32_t key) {
  const std::vector<tap::RoutedHeader>& headers = source.log.runs().front().summary.routed;
  for (size_t index = 0; index < packets_.traces.size(); ++index) {
    Envelope& logged = packets_.traces[index].envelope;
    const auto header =
        std::ranges::lower_bound(headers, logged & kHeaderMask, {}, &tap::RoutedHeader::plain);
    if (header == headers.end() || header->plain != (logged & kHeaderMask)) continue;
    decide::Sighting& sighting = packets_.sightings[index];
    const Envelope clear = sighting.envelope & ~kHeaderMask;
    sighting.other_envelope =
        key == renamer_.key() ? header->routed | clear
                              : renamer_.former_envelope(key, header->former | clear, header->routed | clear);
    const Marks marks = steering_->marks_in(logged);
    if (!steering_->is_routed_to(steering_->next_step(step_of(source.id.point) - 1, marks), marks)) continue;
    std::swap(sighting.envelope, sighting.other_envelope);
    sighting.is_other_plain = true;
    logged = header->routed | (logged & ~kHeaderMask);
  }
}

void Recovery::give_aliases(std::span<const tap::Alias> aliases, uint32_t key) {
  for (decide::Sighting& sighting : packets_.sightings) {
    const auto alias = std::ranges::lower_bound(aliases, sighting.digest, {}, &tap::Alias::packet);
    if (alias == aliases.end() || alias->packet != sighting.digest) continue;
    sighting.alias =
        key != renamer_.key() ? renamer_.former_digest(key, alias->former, alias->digest) : alias->digest;
  }
}

void Recovery::read_ties(Source& source, bool is_new) {
  const tap::Ties& ties = source.log.runs().front().summary.ties;
  if (source.id.point % 2 == 1) {
    source.last_lookalike = source.latest;
    return name_families(ties, packets_);
  }
  untie(ties, code_of(source.keys[source.log.cursor().life].own), code_of(renamer_.key()), packets_);
  const int hop = source.id.point - 1;
  for (const Remark& remark : std::exchange(packets_.remarks, {})) {
    const decide::Sighting& seen = packets_.sightings[remark.sighting];
    remarks_.put(remark_key(hop, seen.connection), {remark.lacks, remark.left_as}, seen.hi);
    if (remark.kind != packet::TieKind::kForgotten || !is_new || seen.lo <= start_) continue;
    unchecked_.push_back({.hop = hop,
                          .seen = {source.id, seen.connection, seen.lo, seen.hi},
                          .cause = Cause{source.id, Reason::kUncheckedChange}.packed()});
  }
}

void Recovery::lose_run(const Source& source, Bounds bounds) {
  const size_t point = source.id.point;
  // The core dates the stand-ins for a run that was written off no earlier than its present.
  if (point == 0 && source.written_off > kLongAgo) bounds.hi = std::max(bounds.hi, now_ + decide::kLookAhead);
  gaps_.add_blind(source.id, bounds, point == 0 ? Reason::kNoEvidence : Reason::kTapBlind);
  if (point == 0) return gaps_.add_unsent(source.id, bounds, Reason::kNoEvidence);
  const auto last = std::ranges::find(lost_logs_, source.id, &LostLog::source);
  if (last == lost_logs_.end()) return lost_logs_.push_back({source.id, bounds.lo, bounds.hi});
  last->to = bounds.hi;
}

Tag Recovery::left_as(size_t hop, Tag tag) const {
  const Remarked* remark = remarks_.find(remark_key(hop, tag));
  return remark != nullptr ? remark->left_as : tag;
}

Permissions Recovery::lacks(size_t hop, Tag tag) const {
  const Remarked* remark = remarks_.find(remark_key(hop, tag));
  return remark != nullptr ? remark->lacks : 0;
}

}  // namespace cw::recover

#include "verify/recover/recovery.h"

#include <google/protobuf/util/message_differencer.h>

#include <ranges>

#include "tap/log.h"

namespace cw::recover {
namespace {

using Result = Rebuilder::Result;

constexpr size_t kMostAskedAhead = 128;  // Runs, while each must be fetched.
constexpr size_t kPacketsAtOnce = 4096;  // Of each point.

// A point is recovered no further ahead of the others, so a backlog waits as runs and not in the core.
constexpr Nanos kLead = kSecond;

// A saved core's packets have all left their hops so long after it.
constexpr Nanos kSeam = decide::kStallLimit + 2 * tap::kMaxRunTime;
// It has had no packet that passed a tap later than this after it.
constexpr Nanos kSavedAhead = decide::kTick + tap::kMaxRunTime;
constexpr Nanos kDriftDivisor = 1000;

// A finding is named by runs that are so far behind the core at most, and a replay begins with them.
constexpr Nanos kNamesReach = decide::kStallLimit + kSecond;
constexpr Nanos kLongestReplay = 10 * kSecond;

// A witness may date a packet's entry this much after its exit, if the two came on different cores.
constexpr Nanos kSidesApart = 2 * kMillisecond;

// Digests have 56 bits, so no packet has this one.
constexpr uint64_t kNoPacket = uint64_t{1} << 63;

uint64_t remark_key(size_t hop, Tag tag) { return uint64_t{tag} << 8 | hop; }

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

template <typename T>
std::vector<T> take_if(std::vector<T>& items, const auto& is_due) {
  const auto due = std::ranges::stable_partition(items, std::not_fn(is_due));
  std::vector<T> taken(due.begin(), due.end());
  items.erase(due.begin(), due.end());
  return taken;
}

}  // namespace

bool goes_on_under(const pb::Chain& before, const pb::Chain& after) {
  pb::Chain rest = after;
  rest.set_version(before.version());
  rest.set_key(before.key());
  rest.set_flows(before.flows());
  rest.set_max_delay_us(before.max_delay_us());
  rest.set_mac_bits(before.mac_bits());
  rest.set_carries(before.carries());
  return after.version() > before.version() &&
         google::protobuf::util::MessageDifferencer::Equals(before, rest);
}

// The exit's point is odd too.
Nanos Recovery::error_at(const Source& source, Nanos error) const {
  return error + (source.id.point % 2 == 1 && source.id.point < sources_.back().id.point ? kSidesApart : 0);
}

Recovery::Recovery(const pb::Chain& chain, Options options)
    : options_(std::move(options)),
      may_drop_(2 * legs_of(chain).size() + 2),
      lets_out_unknown_(may_drop_.size()),
      instances_version_(chain.instances_version()),
      steering_(tap::Steering::of(chain)),
      gaps_(chain),
      queue_losses_(chain) {
  for (size_t point = 0; const decide::Hop& hop : shape_of(chain)) {
    may_drop_[point] = hop.rules.may_drop;
    lets_out_unknown_[point++] = hop.rules.may_drop && hop.rules.rewrites;
  }
  if (!options_.saved.has_points(may_drop_.size())) options_.saved = {};
  add_sources(chain);
  add_settings(chain);
}

Recovery::Source* Recovery::find(decide::Source id) {
  const auto found = std::ranges::lower_bound(sources_, id, {}, &Source::id);
  return found != sources_.end() && found->id == id ? &*found : nullptr;
}

void Recovery::add_settings(const pb::Chain& chain) {
  const Version* last = versions_.empty() ? nullptr : &versions_.back();
  const uint32_t key =
      last == nullptr ? Renamer::kFirstKey : last->key + (last->settings->key() != chain.key() ? 1 : 0);
  versions_.push_back({std::make_shared<pb::Chain>(chain), key});
  max_delay_ = std::max(max_delay_, chain.max_delay_us() * kMicrosecond);
}

// The logs that are made from capture files have no version.
Recovery::Version& Recovery::version_of(const PointLog::Life& life) {
  return *std::ranges::lower_bound(versions_.begin(), versions_.end() - 1, life.start.settings_version, {},
                                   [](const Version& each) { return each.settings->version(); });
}

void Recovery::start(size_t index, const tap::LogStart& start, Nanos offset, Nanos error) {
  PointLog& log = sources_[index].log;
  log.start(start, offset, error);
  const PointLog::Life& life = log.lives().back();
  std::vector<Renamer::Keys>& keys = sources_[index].keys;
  Renamer::Keys own{.own = version_of(life).key, .since = life.since()};
  const bool is_same_log = !keys.empty() && log.lives()[keys.size() - 1].start.log == start.log;
  if (is_same_log || (!keys.empty() && start.continues)) {
    own.former = keys.back().own;
    if (keys.back().own == own.own) own = keys.back();
  }
  keys.push_back(own);
  if (log.lives().size() > 1 && !start.continues)
    gaps_.add_blind(sources_[index].id, {life.after, std::max(life.after, life.since_at_most())},
                    Reason::kTapBlind, !is_same_log && lets_out_unknown_[sources_[index].id.point]);
}

void Recovery::add(size_t index, tap::Run&& run, Nanos offset, Nanos error) {
  sources_[index].log.add(std::move(run), offset, error_at(sources_[index], error));
}

void Recovery::add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error) {
  if (!gaps_.concerns(sources_[index].id, lapse)) return;
  if (lapse.kind == tap::Lapse::Kind::kStall)
    return sources_[index].log.stalls.add(lapse.from + offset - error, lapse.to + offset + error);
  if (lapse.kind == tap::Lapse::Kind::kCongested)
    return queue_losses_.add(sources_[index].id, lapse, offset, error);
  gaps_.add(sources_[index].id, lapse, offset, error);
}

void Recovery::progress(size_t index, Nanos through, Nanos error) {
  sources_[index].log.progress(through, error_at(sources_[index], error));
}

void Recovery::set_offset(size_t index, Nanos offset) { sources_[index].log.set_offset(offset); }

// The gaps last until every packet that was logged is past its limit, so the core says all that it can.
Nanos Recovery::end_logs() {
  Bounds ends{kForever, kLongAgo};
  for (const Source& source : sources_) {
    const PointLog& log = source.log;
    ends.lo = std::min(ends.lo, log.through());
    ends.hi = std::max({ends.hi, log.through(), source.latest,
                        log.runs().empty() ? kLongAgo : log.runs().back().bounds().hi});
  }
  const Nanos until = ends.hi + kSeam;
  for (Source& source : sources_) {
    gaps_.add_blind(source.id, {source.log.through(), until + kSeam}, Reason::kSettingsChanged);
    source.log.progress(until + source.log.error(), source.log.error());
  }
  return ends.lo;
}

std::vector<Recovery::Question> Recovery::take_questions() {
  std::vector<Question> questions;
  for (size_t index = 0; index < sources_.size(); ++index) {
    for (const tap::Question& question : sources_[index].log.take_questions())
      questions.push_back({index, question});
  }
  return questions;
}

void Recovery::answer(size_t index, tap::Evidence evidence) {
  Source& source = sources_[index];
  if (!source.log.answer(evidence) && evidence.question.sums == 0) source.given.answer(evidence, source.log);
}

std::optional<Recovery::Start> Recovery::begin(bool core_lost) {
  if (std::ranges::any_of(sources_, [](const Source& each) { return each.log.lives().empty(); }))
    return std::nullopt;
  const bool has_core = !options_.saved.cursors_only;
  const std::optional<Nanos> resumed = has_core && !core_lost ? resume() : std::nullopt;
  const std::optional<Nanos> time = resumed ? resumed : start_anew(has_core);
  if (!time) return std::nullopt;
  for (const Source& source : sources_) {
    if (options_.doubt_until > *time) gaps_.add_blind(source.id, {*time, options_.doubt_until});
  }
  start_ = now_ = *time;
  seam_end_ = start_ + kSeam;
  const Start start{*time, resumed.has_value()};
  note_leavers(start);
  return start;
}

// Each tap that still has its log says when the core was saved. One whose clock has stood still says too
// late.
std::optional<Nanos> Recovery::resume() {
  const auto has_its_log = [](const Source& source) {
    return source.saved != nullptr && source.log.lives().front().start.log == source.saved->log;
  };
  const auto goes_on = [&](const Source& source) {
    return has_its_log(source) && source.log.lives().front().start.run <= source.saved->next_run;
  };
  // The core's places for the tagger's packets are counted from its cursor.
  for (const Source& tagger : sources_ | std::views::take(taggers())) {
    if (goes_on(tagger) && tagger.log.lives().front().start.run != tagger.saved->run) return std::nullopt;
  }

  Bounds now{kForever, kLongAgo};
  for (const Source& source : sources_) {
    if (!has_its_log(source) || source.saved->written_off) continue;
    const PointLog::Life& life = source.log.lives().front();
    const Nanos said = source.saved->now + life.offset;
    if (said < now.lo) now = {said, said + source.saved->error + life.error};
  }
  if (now.lo == kForever) return std::nullopt;
  seam_error_ = now.hi - now.lo + (std::max(options_.began, now.lo) - now.lo) / kDriftDivisor;

  for (Source& source : sources_) {
    const PointLog::Life& life = source.log.lives().front();
    const Place::Point* saved = source.saved;
    if (saved != nullptr ? saved->written_off : life.since() < now.lo)
      source.written_off = std::max(source.written_off, now.lo + seam_error_);
    if (goes_on(source)) {
      source.first_new = {0, saved->next_run};
      source.sightings_had = saved->next_sighting;
      gaps_.resume(source.id, saved->counted, options_.began);
    } else if (saved == nullptr && life.start.run == 0) {
      gaps_.add_first_start(source.id, life.since_at_most());
    } else {
      gaps_.add_blind(source.id, {kLongAgo, life.since_at_most()}, Reason::kTapBlind,
                      lets_out_unknown_[source.id.point] && !has_its_log(source));
      // The lost part may also have said that the saved core's last packets were not sent.
      if (saved != nullptr && !has_its_log(source))
        gaps_.add_unsent(source.id, {kLongAgo, now.lo + decide::kTick}, Reason::kTapBlind);
    }
  }
  for (size_t tagger = 0; tagger < taggers(); ++tagger)
    sending_[tagger].next = goes_on(sources_[tagger]) ? sources_[tagger].saved->first_sent : -1;
  if (options_.saved.overlap_left > 0) resume_renaming(now.lo);
  return now.lo;
}

// The saved core is under the key before the first settings'. Only the logs that it was reading name packets
// so.
void Recovery::resume_renaming(Nanos now) {
  renamer_.resume(now + kSavedAhead);
  for (Source& source : sources_) {
    for (size_t life = 0; life < source.keys.size() && source.keys[life].own == Renamer::kFirstKey; ++life) {
      const tap::LogStart& start = source.log.lives()[life].start;
      if ((source.saved == nullptr || start.log != source.saved->log) && (life == 0 || !start.continues))
        break;
      source.keys[life].former = renamer_.key();
      source.keys[life].since = now + options_.saved.overlap_left - Renamer::kLongest;
    }
  }
}

// Even its first log follows another at a witness in the kernel, since the function was running before.
bool Recovery::is_first_log(const Source& source) const {
  const size_t point = source.id.point;
  const PointLog::Life& life = source.log.lives().front();
  if (life.start.run > 0) return false;
  if (!options_.live || !tap::follows_another(life.start.log)) return true;
  return point > 0 && point < sources_.back().id.point && gaps_.is_in_kernel(point) &&
         is_first_log(sources_.front()) &&
         life.since() <= sources_.front().log.lives().front().since() + kSecond;
}

// `lost` says that a saved core cannot go on. The logs may then show again what it had told. That is all from
// before its present, since each finding is saved with a checkpoint.
std::optional<Nanos> Recovery::start_anew(bool lost) {
  Nanos time = kForever;
  for (const Source& source : sources_) {
    const PointLog::Life& life = source.log.lives().front();
    time = std::min(time,
                    life.since() > kLongAgo ? life.since() - life.error - kSecond : source.log.cursor_time());
  }
  if (time <= kLongAgo) return std::nullopt;

  seam_error_ = 0;
  gaps_.forget_saved_core();
  for (Sending& sending : sending_) sending.next = 0;
  renamer_ = {};
  for (Source& source : sources_) {
    const size_t point = source.id.point;
    const PointLog::Life& life = source.log.lives().front();
    source.first_new = {};
    source.sightings_had = 0;
    if (lost && source.saved != nullptr && life.start.log == source.saved->log &&
        !source.saved->written_off) {
      const Place::Point& saved = *source.saved;
      const Nanos told_by = saved.now + life.offset + saved.error + life.error + tap::kMaxRunTime +
                            std::max<Nanos>(options_.began - time, 0) / kDriftDivisor;
      options_.doubt_until = std::max(options_.doubt_until, std::min(options_.began, told_by));
    }
    if (options_.had_owner || lost) {
      // Under new settings, a packet that the old ones lost has had its finding on a path of its own.
      const bool forgot = options_.lost_because != Reason::kSettingsChanged || may_drop_[point];
      gaps_.add_blind(source.id, {kLongAgo, std::max(life.since_at_most(), options_.doubt_until)},
                      options_.lost_because, forgot);
    } else if (!is_first_log(source)) {
      gaps_.add_blind(source.id, {kLongAgo, life.since_at_most()});
    } else {
      gaps_.add_first_start(source.id, life.since_at_most());
    }
  }
  return time == kForever ? 0 : time;
}

bool Recovery::advance(decide::Core& core) {
  now_ = core.now();
  if (!std::exchange(seated_, true)) {
    seat_sources(core);
    seam_end_ = std::max(seam_end_, core.troubled_until());
  }
  for (size_t tagger = 0; tagger < taggers(); ++tagger) {
    if (sending_[tagger].next < 0) sending_[tagger].next = core.added(sources_[tagger].id);
    sources_[tagger].log.ask_sums();
  }

  bool moved = false;
  const Nanos lead = through() + seam_error_ + kLead;  // The slowest log's cursor is always within it.
  for (Source& source : sources_ | std::views::reverse) moved |= work_on(source, lead, core);

  while (is_renaming() && overlap_is_over())
    rename(std::ranges::find_if_not(sources_, &Source::is_silent)->keys.back(), core);

  gaps_.give(core, {start_, seam_error_}, [&](decide::Source id) {
    const Source* source = find(id);
    return source != nullptr ? &source->log : nullptr;
  });
  for (const Source& source : sources_) core.reach(source.id, through(source));
  forget();
  return moved && std::ranges::any_of(sources_, &Source::held_back);
}

// Returns whether it did anything that may let another call do more.
bool Recovery::work_on(Source& source, Nanos lead, decide::Core& core) {
  PointLog& log = source.log;
  const bool waited = std::exchange(source.waits_for_below, false);
  size_t packets = 0;
  bool moved = false;
  for (source.held_back = false;; moved = true) {
    follow_overruns(source);
    if (source.id.point == 0) note_sent_starts(source);
    source.rebuilder.catch_up(log.cursor_time());
    if (log.runs().empty()) break;
    const bool is_wanted =
        log.cursor_time() <= lead || waited || std::ranges::any_of(source.above, &Source::waits_for_below);
    source.held_back = packets >= kPacketsAtOnce || !is_wanted;
    if (source.held_back) break;
    const bool is_written_off = log.runs().front().bounds().lo <= source.written_off;
    packets_.traces.clear();
    const Result result = is_written_off ? Result::kLost : recover(source, find_way(source, core));
    source.waits_for_below = result == Result::kWaitsForBelow;
    if (result == Result::kWaitsForBelow || result == Result::kWaitsForTap) break;
    packets += log.runs().front().summary.count + 1;
    give_run(source, result, core);
    log.pop();
  }
  for (Source* above : source.above) {
    Nanos through = kForever;
    for (const Source* below : above->below) through = std::min(through, below->log.cursor_time());
    above->rebuilder.below.reach(through);
  }
  return moved || (source.waits_for_below && !waited);
}

// After a replay the core may be under a key that this verifier never had.
const packet::FieldCode& Recovery::code_of(uint32_t key) {
  Version& version = *std::ranges::lower_bound(versions_, key, {}, &Version::key);
  if (!version.code)
    version.code = std::make_unique<packet::FieldCode>(*Key::from_bytes(version.settings->key()));
  return *version.code;
}

// A log may overrun while a replay reads what the saved core has had. The rest of that is still not new.
void Recovery::follow_overruns(Source& source) {
  const PointLog& log = source.log;
  for (RunId& first = source.first_new; first.life < log.cursor().life; ++first.life) {
    const tap::LogStart& next = log.lives()[first.life + 1].start;
    if (next.log != log.log_of(first) || next.run > first.number) return;
  }
}

// An idle chain has no run to end it. Nor can its core be saved while a log lacks the former names.
bool Recovery::overlap_is_over() const {
  const bool is_bridged = std::ranges::all_of(sources_, [&](const Source& source) {
    return source.is_silent() || source.keys.back().former == renamer_.key();
  });
  return std::ranges::all_of(sources_, [&](const Source& source) {
    const Renamer::Keys& keys = source.keys.back();
    if (source.is_silent()) return true;
    return keys.own == versions_.back().key && through() >= keys.since + (is_bridged ? Renamer::kLongest : 0);
  });
}

// For the source's first run.
Renamer::Way Recovery::find_way(const Source& source, decide::Core& core) {
  const PointLog::Run& run = source.log.runs().front();
  const Renamer::Keys& keys = source.keys[run.id.life];
  while (renamer_.way_of(keys, run.bounds().hi) == Renamer::Way::kAfterRename) rename(keys, core);
  return renamer_.way_of(keys, run.bounds().hi);
}

// If it must be early, packets that have only a former name may be inside a hop, or blocked and yet to
// return.
void Recovery::rename(const Renamer::Keys& keys, decide::Core& core) {
  const Nanos unnamed_until = renamer_.finish(core, keys);
  const Nanos now = std::max(core.now(), through());
  const bool may_be_inside = now < unnamed_until + kSeam && !core.has_drained(unnamed_until);
  for (const Source& source : sources_) {
    const size_t point = source.id.point;
    if (may_be_inside) {
      gaps_.add_blind(source.id, {core.now(), std::max(core.now(), unnamed_until)}, Reason::kSettingsChanged,
                      may_drop_[point]);
    } else if (may_drop_[point] && now < unnamed_until + decide::kLateLimit) {
      gaps_.add_forgetting(source.id, std::max(core.now(), unnamed_until), Reason::kSettingsChanged);
    }
  }
}

Result Recovery::recover(Source& source, Renamer::Way way) {
  PointLog::Run& run = source.log.runs().front();
  if (run.summary.count == 0) return Result::kSummed;
  const bool by_former = way == Renamer::Way::kByFormer;
  if (by_former) {
    for (PointLog::Run& each : source.log.runs() | std::views::take(kMostAskedAhead))
      source.log.ask_details(each);
    if (run.for_details == PointLog::Asked::kWaiting) return Result::kWaitsForTap;
  }
  const bool is_named = by_former
                            ? run.for_details == PointLog::Asked::kAnswered && run.details.front().former
                            : way == Renamer::Way::kAsLogged;
  // After runs that were never read, nothing says which of the saved core's places a tagger's packets have.
  const bool is_placed = source.id.point > 0 || run.id >= source.first_new || run.id.life == 0;
  if (!is_named || !is_placed) return Result::kLost;
  if (source.id.point != sources_.back().id.point) {
    // Only the tap's own order says which of a run's sightings the saved core has had.
    const bool in_full =
        by_former || !own_bounds(source).empty() || (run.id == source.first_new && source.sightings_had > 0);
    const bool ends_a_gap = options_.live && gaps_.ends_near(source.id, run.bounds());
    const Result result = source.rebuilder.rebuild(source.log, in_full || ends_a_gap, packets_.traces);
    const bool is_unproven =
        (result == Result::kUnchecked && options_.live) || (result == Result::kSummed && in_full);
    return is_unproven ? Result::kLost : result;
  }
  repeats_.expect(run.summary.count);
  const Source& first_exit =
      *std::ranges::lower_bound(sources_, decide::Source{source.id.point}, {}, &Source::id);
  const Nanos shift = &source == &first_exit
                          ? 0
                          : source.shift.follow(run.offset - first_exit.log.offset(), run.summary.first);
  for (const Sighting& packet : run.summary.sightings) {
    const Nanos time = packet.time + shift;
    repeats_.note(
        packets_.traces.emplace_back(Trace{packet.digest, time, packet.envelope, packet.tag, packet.health}),
        time);
  }
  return Result::kFetched;
}

void Recovery::give_run(Source& source, Result result, decide::Core& core) {
  const PointLog::Run& run = source.log.runs().front();
  const size_t point = source.id.point;
  const bool is_new = run.id >= source.first_new;
  Bounds bounds = bounds_of(source, run.summary.first, run.summary.last);
  bounds.hi = source.latest = std::max(source.latest, bounds.hi);

  if (point == 0 && is_new)
    sending_[source.id.instance].next =
        core.added(source.id) -
        static_cast<decide::Place>(run.id == source.first_new ? source.sightings_had : 0);
  sight(source, result);
  for (decide::Sighting& sighting : packets_.sightings) sighting.sent_by = sent_by(source, sighting.hi);
  if (result != Result::kLost && run.summary.count > 0) name_for_core(source, bounds);
  if (is_new && run.summary.link_talk > 0) link_talk_.push_back({bounds.lo, run.summary.link_talk});
  if (result == Result::kLost && is_new) lose_run(source, bounds);
  if (result != Result::kLost && !run.summary.ties.empty()) read_ties(source, is_new);

  const auto count = std::ssize(packets_.sightings);
  const auto had = !is_new                      ? count
                   : run.id == source.first_new ? std::min<ptrdiff_t>(source.sightings_had, count)
                                                : 0;
  const decide::Place place = point == 0 ? sending_[source.id.instance].next : core.added(source.id) - had;
  if (had < count) core.add(source.id, std::span(packets_.sightings).subspan(had));
  source.given.add({run.id, {bounds.lo, sent_by(source, bounds.hi)}, place, place + count});

  for (Source* above : source.above) above->rebuilder.below.append(packets_.traces, bounds.lo, bounds.hi);
  if (point == 0) note_sent(source, result);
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

void Recovery::sight(Source& source, Result result) {
  const PointLog::Run& run = source.log.runs().front();
  const std::vector<Trace>& traces = packets_.traces;
  std::vector<decide::Sighting>& sightings = packets_.sightings;
  sightings.clear();
  const Bounds whole = bounds_of(source, run.summary.first, run.summary.last);
  if (result == Result::kLost) {
    // The tagger's packets keep their places, so that each is answered for.
    while (source.id.point == 0 && sightings.size() < run.summary.count)
      sightings.push_back(sighting_of({.digest = kNoPacket | uint64_t{source.id.instance} << 56 |
                                                 (sending_[source.id.instance].next + sightings.size())},
                                      whole));
    return;
  }
  sightings.assign(traces.size(), {{}, whole.lo, whole.hi});
  for (size_t index = 0; index < traces.size(); ++index) describe(traces[index], sightings[index]);
  if (result == Result::kFetched) {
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
  if (!steering_ || source.id.point % 2 == 1) return;
  for (size_t index = 0; index < traces.size(); ++index)
    sightings[index].route = route_of(*steering_, source.id.point, traces[index].envelope);
}

void Recovery::name_for_core(const Source& source, Bounds bounds) {
  const PointLog::Run& run = source.log.runs().front();
  const Renamer::Keys& keys = source.keys[run.id.life];
  renamer_.note_given(keys, sent_by(source, bounds.hi));
  if (!run.summary.aliases.empty()) give_aliases(run.summary.aliases, keys.own != renamer_.key());
  for (size_t index = 0; keys.own != renamer_.key() && index < run.details.size(); ++index) {
    const tap::KeyedName& former = *run.details[index].former;
    renamer_.give_former(
        sighting_of({.digest = former.digest, .envelope = former.envelope, .tag = former.tag}, bounds),
        packets_.sightings[index]);
  }
}

void Recovery::give_aliases(std::span<const tap::Alias> aliases, bool by_former) {
  for (decide::Sighting& sighting : packets_.sightings) {
    const auto alias = std::ranges::lower_bound(aliases, sighting.digest, {}, &tap::Alias::packet);
    if (alias == aliases.end() || alias->packet != sighting.digest) continue;
    sighting.alias = by_former ? renamer_.former_digest(alias->former, alias->digest) : alias->digest;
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
                          .cause = Cause{source.id, Reason::kTapOverflow}.packed()});
  }
}

void Recovery::lose_run(const Source& source, Bounds bounds) {
  const size_t point = source.id.point;
  // The core dates the stand-ins for a run that was written off no earlier than its present.
  if (point == 0 && source.written_off > kLongAgo) bounds.hi = std::max(bounds.hi, now_ + decide::kTick);
  gaps_.add_blind(source.id, bounds, point == 0 ? Reason::kNoEvidence : Reason::kTapBlind);
  if (point == 0) return gaps_.add_unsent(source.id, bounds, Reason::kNoEvidence);
  const auto last = std::ranges::find(lost_logs_, source.id, &LostLog::source);
  if (last == lost_logs_.end()) return lost_logs_.push_back({source.id, bounds.lo, bounds.hi});
  last->to = bounds.hi;
}

void Recovery::note_sent_starts(const Source& tagger) {
  const PointLog& log = tagger.log;
  Sending& sending = sending_[tagger.id.instance];
  for (; sending.lives <= log.cursor().life; ++sending.lives) {
    const PointLog::Life& life = log.lives()[sending.lives];
    if (life.start.log == kUnknownLog) continue;
    sending.runs.push({.new_log = life.start.log,
                       .blocks_before = life.start.blocks,
                       .settings = version_of(life).settings,
                       .continues = sending.lives > 0 && life.start.continues,
                       .life = sending.lives,
                       .run = life.start.run,
                       .first = life.since(),
                       .place = sending.next});
  }
}

void Recovery::note_sent(Source& tagger, Result result) {
  PointLog::Run& run = tagger.log.runs().front();
  Sending& sending = sending_[tagger.id.instance];
  using enum SentRun::Certainty;
  sending.runs.push({.life = run.id.life,
                     .run = run.id.number,
                     .count = run.summary.count,
                     .first = run.summary.first,
                     .last = run.summary.last,
                     .offset = run.offset,
                     .error = run.error,
                     .manifest = std::move(run.summary.manifest),
                     .traces = packets_.traces,
                     .certainty = result == Result::kLost        ? kGuessed
                                  : result == Result::kUnchecked ? kUnchecked
                                                                 : kProven,
                     .place = sending.next});
  sending.next += run.summary.count;
}

Nanos Recovery::through(const Source& source) const {
  const Nanos time = source.log.cursor_time();
  return time > kLongAgo && time <= seam_end_ + seam_error_ ? time - seam_error_ : time;
}

Nanos Recovery::through() const {
  Nanos least = kForever;
  for (const Source& source : sources_) least = std::min(least, through(source));
  return least;
}

bool Recovery::settle(size_t tagger, SentRun& run, bool at_once) {
  for (Trace& trace : run.traces) {
    while (trace.is(Trace::kAwaited)) {
      if (sources_[Rebuilder::source_of_ticket(trace)].rebuilder.redeem(trace)) continue;
      sending_[tagger].unsettled_since = run.earliest();
      if (!at_once) return false;
      trace.flags &= ~Trace::kAwaited;
    }
  }
  sending_[tagger].unsettled_since = kForever;
  return true;
}

std::optional<std::optional<Connection>> Recovery::name(decide::Source at, Tag tag, Nanos lo, Nanos hi) {
  Source* source = find(at);
  if (source == nullptr) return std::optional<Connection>();
  const auto named = source->given.name(tag, {lo, hi}, source->log);
  if (!named && source->is_silent()) return std::optional<Connection>();
  return named;
}

std::optional<std::optional<Connection>> Recovery::name(const decide::Packet& packet) {
  Source& tagger = sources_[packet.source.instance];
  const Given::Run* run = tagger.given.holding(packet.place);
  if (run == nullptr) return std::optional<Connection>();
  return tagger.given.name(packet.label, run->bounds, tagger.log);
}

Nanos Recovery::sent_by(const decide::Packet& packet) const {
  const Given::Run* run = sources_[packet.source.instance].given.holding(packet.place);
  return run != nullptr ? run->bounds.hi : kLongAgo;
}

bool Recovery::had_lookalikes(size_t point, Nanos since) const {
  return std::ranges::any_of(sources_, [&](const Source& source) {
    return source.id.point == point && source.last_lookalike >= since;
  });
}

Tag Recovery::left_as(size_t hop, Tag tag) const {
  const Remarked* remark = remarks_.find(remark_key(hop, tag));
  return remark != nullptr ? remark->left_as : tag;
}

Permissions Recovery::lacks(size_t hop, Tag tag) const {
  const Remarked* remark = remarks_.find(remark_key(hop, tag));
  return remark != nullptr ? remark->lacks : 0;
}

std::vector<LostLog> Recovery::take_lost_logs(Nanos now) {
  return take_if(lost_logs_, [&](const LostLog& lost) { return lost.from <= now; });
}

std::vector<decide::Extra> Recovery::take_unchecked(Nanos now) {
  return take_if(unchecked_, [&](const decide::Extra& extra) { return extra.seen.lo <= now; });
}

Place Recovery::place(const decide::Core& core, const std::vector<Replay>& taggers) {
  const Nanos sent = std::ranges::min(taggers, {}, &Replay::sent).sent;
  Place place{.cursors_only = false};
  Nanos overlap_end = core.now() + Renamer::kLongest;
  const Nanos seam = core.now() <= seam_end_ ? seam_error_ : 0;
  for (Source& source : sources_) {
    const PointLog& log = source.log;
    const auto [next, sightings] = first_not_taken(source, core);
    const Given::Run* reaching =
        source.given.reaching(std::min({sent, core.now() - kNamesReach, unnamed_from_}));
    const RunId wanted = source.id.point == 0  ? taggers[source.id.instance].run
                         : reaching != nullptr ? reaching->id
                                               : log.cursor();
    const RunId earliest{next.life, log.lives()[next.life].start.run};
    source.read_from = std::min(std::max({wanted, source.read_from, earliest}), next);
    const Renamer::Keys& keys = source.keys[next.life];
    if (is_renaming() && !source.is_silent()) {
      const bool is_bridge = keys.own == versions_.back().key && keys.former == renamer_.key();
      overlap_end = std::min(overlap_end, is_bridge ? keys.since + Renamer::kLongest : kLongAgo);
    }
    const Nanos offset = next.life + 1 == log.lives().size() ? log.offset() : log.lives()[next.life].offset;
    place.points.push_back(
        {.log = log.log_of(next),
         .run = source.read_from.number,
         .next_run = next.number,
         .next_sighting = static_cast<uint32_t>(sightings),
         .now = tap::floor_to(core.now() - offset, kMillisecond),
         .error = tap::ceil_to(log.error() + seam, kMillisecond) + kMillisecond,
         .counted = gaps_.counted(source.id, core.now(),
                                  std::max(core.now() - kSeam, log.lives()[next.life].since())),
         .written_off = core.now() - kSecond <= source.written_off});
    place.sources.push_back(source.id);
  }
  if (instances_version_ == 0 && std::ranges::none_of(place.sources, &decide::Source::instance))
    place.sources.clear();
  place.instances_version = instances_version_;
  for (const auto& [source, until] : leavers_) {
    if (until > core.now()) place.leaving[source] = tap::ceil_to(until - core.now(), kMillisecond);
  }
  for (size_t tagger = 0; tagger < taggers.size(); ++tagger) {
    const Given::Run* first = sources_[tagger].given.from(sources_[tagger].read_from);
    place.points[tagger].first_sent = first != nullptr ? first->place : sending_[tagger].next;
  }
  if (is_renaming())
    place.overlap_left = tap::floor_to(std::max(overlap_end, core.now()) - core.now(), kMillisecond);
  return place;
}

// A saved core lacks the gaps that begin after its present, so a replay must meet their causes again.
std::pair<RunId, size_t> Recovery::first_not_taken(const Source& source, const decide::Core& core) {
  const decide::Place taken = core.taken(source.id);
  const Given::Run* run = source.given.first_not_in(taken, core.now());
  std::pair<RunId, size_t> next{source.log.cursor(), 0};
  if (run != nullptr) next = {run->id, std::max<decide::Place>(taken - run->place, 0)};
  while (next.first.life > 0 && next.second == 0) {
    const PointLog::Life& life = source.log.lives()[next.first.life];
    if (next.first.number > life.start.run || life.after < core.now()) break;
    next.first = {next.first.life - 1, life.after_run};
  }
  return std::max(next, std::pair(source.first_new, source.sightings_had));
}

void Recovery::forget() {
  Nanos unsettled = through();
  for (const Sending& each : sending_)
    unsettled = std::min(
        {unsettled, each.unsettled_since, each.runs.empty() ? kForever : each.runs.front().earliest()});
  for (Source& source : sources_) {
    source.rebuilder.awaited.forget_before(unsettled);
    source.log.stalls.forget_before(now_ - kLongestReplay);
    if (source.id.point > 0 || !options_.live)
      source.given.forget_before(std::min(now_ - kLongestReplay, unnamed_from_));
    source.given.forget_before(source.read_from);
  }
}

uint64_t Recovery::oldest_needed(size_t index) const {
  const Source& source = sources_[index];
  const Given::Run* named = source.given.reaching(std::min(now_ - kNamesReach, unnamed_from_));
  return (named != nullptr ? named->id : source.log.cursor()).number;
}

bool Recovery::idle() const {
  return gaps_.empty() && lost_logs_.empty() && unchecked_.empty() &&
         std::ranges::all_of(sources_, [&](const Source& source) {
           return source.log.runs().empty() &&
                  (source.id.point > 0 || sending_[source.id.instance].lives == source.log.lives().size());
         });
}

size_t Recovery::backlog() const {
  size_t packets = 0;
  for (const Source& source : sources_) {
    packets +=
        source.id.point == sources_.back().id.point ? source.log.packets() : source.rebuilder.below.size();
    packets += source.log.runs().size() * sizeof(PointLog::Run) / sizeof(Trace);
  }
  return packets;
}

// Queues have as much again of room to grow.
size_t Recovery::bytes_held() const {
  size_t bytes = backlog() * sizeof(Trace) + renamer_.bytes() / 2;
  for (const Source& source : sources_) bytes += source.rebuilder.awaited.bytes();
  for (const Sending& sending : sending_) {
    for (const SentRun& run : sending.runs) bytes += run.traces.size() * sizeof(Trace);
  }
  return 2 * bytes;
}

}  // namespace cw::recover

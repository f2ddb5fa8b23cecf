#include "verify/hop.h"

#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>

#include "verify/marker_cut.h"
#include "verify/stand_ins.h"

namespace cw::verify {
namespace {

constexpr size_t kExtrasAtOnce = 65'536;
constexpr size_t kRunsAtOnce = 64;

// Of the traces that runs have passed over, a seam lists so many, up to so far back.
constexpr size_t kMostFree = HopEnds::kReach;
constexpr uint64_t kFurthestFree = UINT16_MAX;

// A stray copy of a repeated packet looks like an overtaker. It must not turn a whole stall into drops.
constexpr size_t kMostOvertakers = 3;

// A run is part of a flood only if it has so many packets, so close together. It needs to lose so many for
// them to be shed.
constexpr uint32_t kDenseCount = tap::kMaxRunPackets / 2;
constexpr Nanos kDenseGap = 10 * kMicrosecond;
constexpr Nanos kDenseLingers = 50 * kMillisecond;
constexpr size_t kFewestShed = 32;

bool is_packed(const PointLog::Entry& run) {
  return run.count >= kDenseCount && run.lasted_until - run.first <= run.count * kDenseGap;
}

// Whether there are copies among other packets. A sum would add up with those out of step, and hand that
// order to the hop above. It may overlook a pair, if a packet in between has their slot.
bool mixes_copies(std::span<const Trace> traces) {
  thread_local std::array<uint16_t, 8 * tap::kMaxRunPackets> last_places{};  // Stale ones do no harm.
  const auto is_another = [&](const Trace& trace) { return trace.digest != traces.front().digest; };
  for (size_t place = 0; place < traces.size(); ++place) {
    const Digest digest = traces[place].digest;
    const size_t last = std::exchange(last_places.at(digest % last_places.size()), place);
    if (last < place && traces[last].digest == digest) return std::ranges::any_of(traces, is_another);
  }
  return false;
}

Missing missing_of(const auto& packet, Nanos sent, Nanos sent_by) {
  return {.digest = packet.digest,
          .envelope = packet.envelope,
          .tag = packet.tag,
          .health = packet.health,
          .sent = sent,
          .sent_by = sent_by};
}

Missing blocked_of(const tap::Absent& absent, const PointLog::Entry& run) {
  Missing missing = missing_of(absent, run.first, run.last);
  missing.doubt = absent.doubt;
  return missing;
}

}  // namespace

// A sum ignores order, so the last owner may have had a run's traces in other places. Only a run that the
// seam covers whole is surely old.
void Hop::begin() {
  first_seam_ = ends_.up.seam_before({});
  if (first_seam_.in_step) loose_.resume_in_step();
  const std::vector<uint16_t>& free = first_seam_.free;
  if (!first_seam_.more_free)
    leftovers_.trust_old_before(first_seam_.below -
                                std::min<uint64_t>(first_seam_.below, free.empty() ? 0 : free.back()));
}

bool Hop::advance() {
  size_t room = kExtrasAtOnce;
  size_t runs = 0;
  set_old_aside();
  set_returned_aside();
  find_spares();
  for (; leftovers_.list(room) && runs < kRunsAtOnce && !ends_.up.runs().empty() && match_run(); ++runs)
    find_spares();
  ask_ahead();
  ends_.above.set_through(ends_.up.cursor_time());
  return room == 0 || runs == kRunsAtOnce;
}

// While a run waits for its tap's answer, asks for the later ones that will probably need theirs too. One
// round trip for each would be slower than they come.
void Hop::ask_ahead() {
  if (ends_.up.runs().empty() || !ends_.up.has_details()) return;
  const TraceStream& below = ends_.below;
  uint64_t end = std::max({first_free_, after_taken_, below.head()});
  Nanos timed_until = kLongAgo;
  for (const PointLog::Entry& run : ends_.up.runs() | std::views::take(HopEnds::kMostReadAhead)) {
    const uint64_t begin = std::exchange(end, end + run.passed());
    if (end > below.end()) break;
    if (run.count < kDenseCount) continue;  // Small ones come only once a pull.
    const bool timed = may_take_stand_ins(ends_, evidence_, run, is_packed(run));
    if (timed) timed_until = run.last;
    if (run.id < looked_ahead_) continue;
    looked_ahead_ = {run.id.life, run.id.number + 1};
    if (timed || (!is_packed(run) && mixes_copies(below.between(begin, end)))) ends_.up.details(run.id);
  }
  for (const Segment& segment : below.segments()) {
    if (segment.timed || segment.first >= timed_until) break;
    ends_.down.details(segment.run);
  }
}

// A copy that took an old one's arrival would leave its own to the next, and so on for as long as they come.
// The seam counts the last owner's traces, so it says nothing of those that follow a run which now has none.
void Hop::set_old_aside() {
  TraceStream& below = ends_.below;
  for (; set_aside_ < std::min(first_seam_.below, below.end()); ++set_aside_) {
    const bool free =
        std::ranges::binary_search(first_seam_.free, first_seam_.below - set_aside_, std::less());
    const RunId run = below.segment_of(set_aside_).run;
    if (free || run >= ends_.down.first_new_run || run > ends_.down.first_passed_over.value_or(run)) continue;
    below[set_aside_].flags |= Trace::kOld;
    after_taken_ = set_aside_ + 1;
  }
}

// The witness counted these as packets that it had listed as blocked. If a later copy took one, the hop would
// be a copy ahead of its witness for as long as they come, and the last would have nothing to explain it.
void Hop::set_returned_aside() {
  TraceStream& below = ends_.below;
  const MissingList& list = differences_.returned;
  returned_ = std::max(returned_, list.begin());
  while (returned_ < list.end() && !below.segments().empty() &&
         list[returned_].run <= below.segments().back().run) {
    const RunId run = list[returned_].run;
    boost::unordered_flat_map<Digest, size_t> left;
    for (; returned_ < list.end() && list[returned_].run == run; ++returned_) ++left[list[returned_].digest];
    const Segment* segment = std::ranges::lower_bound(below.segments(), run, {}, &Segment::run);
    const uint64_t begin = segment == below.segments().begin() ? below.head() : std::prev(segment)->end;
    for (uint64_t place = begin; segment->run == run && place < segment->end; ++place) {
      const auto found = left.find(below[place].digest);
      if (found == left.end() || found->second == 0 || below[place].is(Trace::kTaken)) continue;
      --found->second;
      below[place].flags |= Trace::kOwed;
      leftovers_.note_returned(place);
    }
  }
}

PointLog::Seam Hop::seam() {
  const TraceStream& below = ends_.below;
  PointLog::Seam seam{
      .place = ends_.above.end(), .below = std::max(after_taken_, below.head()), .in_step = loose_.in_step()};
  const uint64_t from = std::max(first_free_, below.head());
  std::erase_if(free_, [&](uint64_t place) { return place < from || below[place].is(Trace::kSpokenFor); });
  for (free_until_ = std::max(free_until_, from); free_until_ < seam.below; ++free_until_) {
    if (!below[free_until_].is(Trace::kSpokenFor)) free_.push_back(free_until_);
  }
  const auto kept = std::lower_bound(free_.end() - std::min(free_.size(), kMostFree), free_.end(),
                                     seam.below - std::min(seam.below, kFurthestFree));
  if (kept != free_.begin()) after_unlisted_ = *std::prev(kept) + 1;
  free_.erase(free_.begin(), kept);

  seam.more_free = from < after_unlisted_;
  seam.free.reserve(free_.size());
  for (const uint64_t place : free_ | std::views::reverse) seam.free.push_back(seam.below - place);
  return seam;
}

// Looks at each trace that no run has taken, once none can any more.
void Hop::find_spares() {
  const TraceStream& below = ends_.below;
  if (!loose_.has_spares()) return;
  for (looked_at_ = std::max(looked_at_, below.head()); looked_at_ < below.end(); ++looked_at_) {
    if (below[looked_at_].is(Trace::kTaken)) continue;
    if (below.seen_by(looked_at_) >= ends_.up.cursor_time()) return;
    if (loose_.take_spare(below[looked_at_], below.seen(looked_at_))) leftovers_.note_spare(looked_at_);
  }
}

// Matches the first run of `up`, if the input so far is enough.
bool Hop::match_run() {
  const PointLog::Entry& run = ends_.run();
  const TraceStream& below = ends_.below;
  first_free_ = std::max(first_free_, below.head());
  while (first_free_ < below.end() &&
         (below[first_free_].is(Trace::kSpokenFor) || below.seen_by(first_free_) < run.first))
    ++first_free_;

  loose_.begin_run(run);
  recent_.advance(run.first);
  quick_.advance(run.first);
  arrears_.expire(matcher_ ? kLongAgo : run.first);

  // A count and a marker say too little once anything is left over.
  const bool orderly = first_free_ == below.head() && after_taken_ <= first_free_;
  if (run.sum_state == PointLog::SumState::kUnasked && !orderly) ends_.up.ask_unasked_sums();
  if (run.sum_state == PointLog::SumState::kAsked) return false;

  Guess guess;
  const Fit whole = matcher_ ? Fit::kDiffers : fit(guess);
  if (whole == Fit::kWait) return false;
  if (whole == Fit::kDiffers) {
    if (!match_in_full()) return false;
    read_ahead_ = std::min(2 * read_ahead_ + 1, HopEnds::kMostReadAhead);
    return true;
  }
  if (!note_stand_ins(guess)) return false;
  read_ahead_ /= 2;
  accept_guess(guess);
  return true;
}

// What the runs before left over is either this run's, early, or extra.
Fit Hop::fit(Guess& guess) {
  guess.begin = first_free_;
  Fit fit = guess_run(ends_, guess);
  if (fit == Fit::kDiffers && after_taken_ > first_free_) {
    guess.begin = after_taken_;
    fit = guess_run(ends_, guess);
  }
  if (fit != Fit::kWhole) return fit;
  const PointLog::Entry& run = ends_.run();
  const std::span<const Trace> traces = ends_.below.between(guess.begin, guess.end);
  const bool loose = !is_packed(run) && (ends_.down.trouble.blind(run.first, run.last) ||
                                         loose_.needs_order(traces) || mixes_copies(traces));
  return loose || ends_too_soon(guess) || takes_anothers_copy(guess) ? Fit::kDiffers : fit;
}

// If all had left the chain before the run's last packet came, an earlier copy stands in that one's place.
bool Hop::ends_too_soon(const Guess& guess) const {
  const PointLog::Entry& run = ends_.run();
  if (!run.absent.empty() && run.absent.back().index == run.count - 1) return false;
  return std::ranges::all_of(
      std::views::iota(guess.begin, guess.end) | std::views::reverse,
      [&](uint64_t place) { return ends_.below[place].last_seen(run.last) < run.lasted_until; });
}

// A sum cannot say whether a copy is this run's, if one is owed or has been passed over.
bool Hop::takes_anothers_copy(const Guess& guess) const {
  if (arrears_.empty() && guess.begin == first_free_) return false;
  const TraceStream& below = ends_.below;
  boost::unordered_flat_set<Digest> passed_over;
  for (uint64_t place = std::max(first_free_, guess.begin - std::min(guess.begin, HopEnds::kReach));
       place < guess.begin; ++place) {
    if (!below[place].is(Trace::kSpokenFor)) passed_over.insert(below[place].digest);
  }
  for (uint64_t place = guess.begin; place < guess.end; ++place) {
    if (arrears_.has(below[place].digest) ||
        (!passed_over.empty() && passed_over.contains(below[place].digest)))
      return true;
  }
  return false;
}

// A pull cuts a run short, so one that closely follows a full one counts too.
bool Hop::is_dense() const {
  return !may_drop_ && (is_packed(ends_.run()) || ends_.run().first <= dense_until_);
}

// Whether the run is dense, and a tap was losing packets while it crossed.
bool Hop::is_flooded(Nanos crossed_by) const {
  const PointLog::Entry& run = ends_.run();
  return is_dense() && (ends_.down.trouble.only_lost(run.first, crossed_by) ||
                        ends_.up.trouble.failed_to_send(run.first, run.last));
}

bool Hop::match_in_full() {
  const std::vector<tap::Detail>* details = ends_.up.details(ends_.run().id);
  for (size_t ahead = 1; ahead < std::min(read_ahead_, ends_.up.runs().size()); ++ahead)
    ends_.up.details(ends_.up.runs()[ahead].id);
  if (details == nullptr) return false;
  if (details->size() != ends_.run().count) return match_without_details();

  const uint64_t nearby = after_taken_ - std::min<uint64_t>(after_taken_, HopEnds::kReach);
  if (!matcher_)
    matcher_ = std::make_unique<RunMatcher>(
        ends_, arrears_, *details, std::max(first_free_, nearby),
        RunMatcher::Before{last_run_.digest, last_run_.last, after_taken_, last_run_.arrived}, recent_,
        quick_, loose_.lately_blind());
  if (!matcher_->advance()) return false;
  // Whether it is part of a flood must not depend on how many lapses have been read.
  if (is_dense() && ends_.down.through() <= matcher_->searched_until() + kClockError) return false;
  if (!note_stand_ins(*matcher_)) return false;
  accept_matches(*details, *std::exchange(matcher_, nullptr));
  return true;
}

bool Hop::match_without_details() {
  const PointLog::Entry& run = ends_.run();
  Guess guess{.begin = first_free_};
  const Fit found = run.sum_state == PointLog::SumState::kKnown ? find_run(ends_, guess) : Fit::kDiffers;
  if (found == Fit::kWait) return false;
  if (found == Fit::kWhole) {
    if (!note_stand_ins(guess)) return false;
    accept_guess(guess);
  } else if (ends_.point > 0) {
    ends_.up.pass_over(seam());
  } else if (const auto places = cut_by_marker(ends_, first_free_, delay_)) {
    accept_cut(*places);
  } else {
    return false;
  }
  return true;
}

bool Hop::note_stand_ins(const Guess& guess) {
  if (!may_take_stand_ins(ends_, evidence_, ends_.run(), is_packed(ends_.run()))) return true;
  std::vector<uint64_t> places;
  std::ranges::copy_if(std::views::iota(guess.begin, guess.end), std::back_inserter(places),
                       [&](uint64_t place) { return !ends_.below[place].is(Trace::kSpokenFor); });
  return list_stand_ins(ends_, places, evidence_);
}

bool Hop::note_stand_ins(const RunMatcher& matcher) {
  if (!may_take_stand_ins(ends_, evidence_, ends_.run(), is_packed(ends_.run()))) return true;
  std::vector<uint64_t> places = matcher.places();
  std::erase(places, RunMatcher::kNowhere);
  std::ranges::sort(places);
  return list_stand_ins(ends_, places, evidence_);
}

void Hop::accept_guess(const Guess& guess) {
  TraceStream& below = ends_.below;
  const PointLog::Entry& run = ends_.run();
  if (guess.end > guess.begin) {
    if (below[guess.end - 1].delivered()) delay_ = below[guess.end - 1].last_seen(run.last) - run.last;
    leftovers_.note_crossing(run.first, below.seen(guess.begin));
    // An unlogged copy's arrival may stand in for a later one's, and must not make that seem to be gone
    // sooner.
    if (ends_.up.trouble.passed_unlogged(run.first - tap::kMaxRunTime, run.last)) {
      for (uint64_t place = guess.begin; place < guess.end; ++place) {
        if (!below[place].is(Trace::kSpokenFor) && below[place].last_seen(run.last) < run.last)
          below[place].seen_stamp = Trace::stamp(run.last);
      }
    }
    for (uint64_t place = guess.begin; guess.rewrite.changes() && place < guess.end; ++place) {
      if (!below[place].is(Trace::kSpokenFor))
        below[place].envelope = guess.rewrite.undo(below[place].envelope);
    }
  }

  // Those that follow will mostly pass too, with a few that this hop has lost.
  const uint64_t waiting = below.end() - guess.begin;
  if (ends_.above.empty()) ends_.above.expect(waiting + waiting / 32 + run.absent.size());
  const bool at_once =
      guess.all_free && guess.begin == below.head() && overtaken_ == differences_.missing.end();
  uint64_t place = guess.begin;
  const auto take_next = [&](size_t count) {
    if (at_once && count > 0) {
      ends_.above.append(&below[place], &below[place] + count);
      found_ += count;
      place += count;
      return;
    }
    for (; count > 0; ++place) {
      if (below[place].is(Trace::kSpokenFor)) continue;
      take(place);
      --count;
    }
  };
  size_t written = 0;
  for (const tap::Absent& absent : run.absent) {
    take_next(absent.index - std::exchange(written, absent.index + 1));
    lose(blocked_of(absent, run), true);
  }
  take_next(run.count - written);
  if (at_once) leftovers_.pass_taken(guess.end);

  using enum PointLog::SumState;
  end_run(run.sum_state == kKnown     ? Certainty::kProven
          : run.sum_state == kUnasked ? Certainty::kUnchecked
                                      : Certainty::kGuessed);
}

void Hop::accept_matches(const std::vector<tap::Detail>& details, const RunMatcher& matcher) {
  const std::vector<uint64_t>& places = matcher.places();
  const PointLog::Entry& run = ends_.run();
  const DetailTimes times(details, run.first, run.last);
  auto found = places | std::views::filter([](uint64_t place) { return place != RunMatcher::kNowhere; });
  if (matcher.in_step()) leftovers_.note_crossing(run.first, ends_.below.seen(std::ranges::min(found)));

  const bool in_order = is_in_order(matcher);
  const size_t unfound = std::ranges::count(places, RunMatcher::kNowhere);
  const bool sheds = unfound >= kFewestShed && is_flooded(matcher.searched_until());
  Shed::Batch batch{.sent = run.first, .sent_by = run.last};
  if (sheds) batch.packets.reserve(unfound);
  const uint64_t first_position = found_;

  auto absent = run.absent.begin();
  for (size_t index = 0; index < details.size(); ++index) {
    const tap::Detail& detail = details[index];
    if (!is_packed(run)) recent_.add(detail.sighting.digest);
    if (absent != run.absent.end() && absent->index == index) {
      lose(blocked_of(*absent++, run), true);
    } else if (places[index] == RunMatcher::kNowhere && sheds) {
      shed(detail, times, batch);
      if (batch.packets.size() == unfound) list_shed(std::exchange(batch, {}), detail, first_position);
    } else if (places[index] == RunMatcher::kNowhere) {
      Missing missing = missing_of(detail.sighting, times.earliest(detail), times.latest(detail));
      missing.connection = detail.connection;
      lose(std::move(missing), false, matcher.replaced(index));
    } else {
      Trace& trace = ends_.below[places[index]];
      take_back(trace, detail.sighting);
      // If it is an earlier copy's arrival, its time must still not precede this packet's.
      if (trace.last_seen(run.last) < times.latest(detail))
        trace.seen_stamp = Trace::stamp(times.latest(detail));
      take(places[index]);
    }
  }
  end_run(Certainty::kProven, in_order);
}

// Makes a trace the packet that it was at the upper end. One that dies of its TTL stays dead up to the first
// function, so that none can lower it steeply and leave the last step to another.
void Hop::take_back(Trace& trace, const Sighting& sent) {
  if (!trace.delivered() && sent.health == Health::kHealthy && is_steep(sent.envelope, trace.envelope)) {
    if (Missing* below = evidence_.find(std::bit_cast<Ref>(trace.exit_time))) below->lowered = true;
  }
  if (is_mending(sent.health, trace.health)) differences_.mended.add(trace.digest, ends_.run().last);
  const bool stays_dead = trace.health == Health::kDead && sent.envelope != 0 && ends_.point > 1;
  trace.health = stays_dead ? std::max(sent.health, Health::kDead) : sent.health;
  trace.envelope = sent.envelope;
  trace.tag = sent.tag;  // A witness may have likened it to another connection's packet.
}

// A guess may leave some of the run's own packets over, and take those of any run up to the last that it
// took.
void Hop::accept_cut(const std::vector<uint64_t>& places) {
  const PointLog::Entry& run = ends_.run();
  Nanos until = run.last;
  for (const uint64_t place : places) {
    until = std::max(until, ends_.below.seen(place));
    take(place);
  }
  if (places.empty()) ends_.above.push(Trace{.flags = Trace::kNothing});
  ends_.up.trouble.add_guess(run.first, until, places.size() < run.count);
  end_run(Certainty::kGuessed);
}

void Hop::take(uint64_t place) {
  ends_.above.push(ends_.below[place]);
  ends_.below[place].flags |= Trace::kTaken;
  after_taken_ = std::max(after_taken_, place + 1);
  ++found_;
  if (overtaken_ < differences_.missing.end()) overtake(ends_.below[place].digest, ends_.below.seen(place));
}

void Hop::overtake(Digest digest, Nanos seen) {
  MissingList& missing = differences_.missing;
  overtaken_ = std::max(overtaken_, missing.begin());
  while (overtaken_ < missing.end() && missing[overtaken_].overtaken != kForever) ++overtaken_;
  if (overtaken_ == missing.end()) return;
  // A keepalive counts once, since the hop may only be delivering copies that it held before.
  const bool own_kind = missing[overtaken_].digest == digest && !loose_.lately_blind();
  if (!own_kind && std::ranges::count(last_overtakers_, digest) > 0) return;
  last_overtakers_.at(overtakers_++ % last_overtakers_.size()) = digest;
  const size_t needed =
      missing.end() - overtaken_ < kMostOvertakers && !loose_.lately_blind() ? 1 : kMostOvertakers;
  for (; overtaken_ < missing.end() && overtakers_ >= missing[overtaken_].overtakers + needed; ++overtaken_)
    missing[overtaken_].overtaken = seen;
}

void Hop::shed(const tap::Detail& detail, const DetailTimes& times, Shed::Batch& batch) {
  const Sighting& packet = detail.sighting;
  Missing missing = missing_of(packet, times.earliest(detail), times.latest(detail));
  push_trace(missing, {Ref::kNoRecord, ends_.point, false});
  batch.packets.push_back(Shed::Packet{.digest = packet.digest,
                                       .health = packet.health,
                                       .envelope = Shed::fold(packet.envelope),
                                       .tag = packet.tag});
}

// The trace of the batch's last packet has just been pushed, and will bring the record its home.
void Hop::list_shed(Shed::Batch batch, const tap::Detail& last, uint64_t first_position) {
  MissingList& list = differences_.missing;
  batch.record = list.end();
  ends_.above[ends_.above.end() - 1].exit_time = std::bit_cast<Nanos>(Ref{batch.record, ends_.point, false});
  list.push({.digest = ~kDigestMask,
             .tag = last.sighting.tag,
             .connection = last.connection,
             .run = ends_.run().id,
             .sent = batch.sent,
             .sent_by = batch.sent_by,
             .position = found_,
             .overtakers = overtakers_,
             .shed = true,
             .first_position = first_position,
             .hop = ends_.point});
  differences_.shed.add(std::move(batch));
}

void Hop::push_trace(const Missing& missing, Ref ref) {
  ends_.above.push(Trace{.digest = missing.digest,
                         .exit_time = std::bit_cast<Nanos>(ref),
                         .envelope = missing.envelope,
                         .health = missing.health,
                         .flags = Trace::kMissing,
                         .tag = missing.tag,
                         .seen_stamp = Trace::stamp(missing.sent_by)});
}

void Hop::lose(Missing missing, bool blocked, bool replaced) {
  MissingList& list = differences_.list(blocked);
  push_trace(missing, {list.end(), ends_.point, blocked});
  missing.run = ends_.run().id;
  missing.hop = ends_.point;
  missing.position = found_;
  missing.overtakers = overtakers_;
  const bool owed = !blocked && !replaced && !ends_.down.trouble.blind(missing.sent, missing.sent_by) &&
                    !ends_.up.trouble.guessed(missing.sent, missing.sent_by);
  list.push(std::move(missing));
  if (owed) arrears_.add();
}

// Whether its packets were the next ones below, one by one, and not all of them copies.
bool Hop::is_in_order(const RunMatcher& matcher) const {
  const TraceStream& below = ends_.below;
  const uint64_t first = std::max(after_taken_, below.head());
  uint64_t next = first;
  size_t found = 0;
  for (const uint64_t place : matcher.places()) {
    if (place == RunMatcher::kNowhere) continue;
    while (next < place && below[next].is(Trace::kNothing)) ++next;
    if (place != next++) return false;
    ++found;
  }
  const auto owed = [&](const Trace& trace) { return arrears_.has(trace.digest); };
  return found == ends_.run().passed() && std::ranges::none_of(below.between(first, next), owed);
}

void Hop::end_run(Certainty certainty, bool in_order) {
  const PointLog::Entry& run = ends_.run();
  TraceStream& above = ends_.above;
  last_run_ = {run.last, std::nullopt};
  if (is_packed(run)) dense_until_ = run.lasted_until + kDenseLingers;
  if (above.end() > above.closed()) last_run_.digest = above[above.end() - 1].digest;
  const MissingList& missing = differences_.missing;
  last_run_.arrived = missing.size() == 0 || missing[missing.end() - 1].position < found_;
  const Segment segment{.first = run.first, .last = run.last, .run = run.id, .certainty = certainty};
  loose_.end_run(run, above.between(above.closed(), above.end()), in_order);
  if (ends_.up.untier) ends_.up.untier->untie(segment, run.count, above);
  above.close(segment);
  ends_.up.note_seam(run.id, seam());
  ends_.up.runs().pop();
}

}  // namespace cw::verify

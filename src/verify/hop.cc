#include "verify/hop.h"

#include "verify/marker_cut.h"

namespace cw::verify {
namespace {

constexpr size_t kMostReadAhead = 128;

Segment segment_for(const PointLog::Entry& entry, bool checked) {
  return {.first = entry.first(), .last = entry.last(), .run = entry.id, .checked = checked};
}

bool sum_known(const PointLog::Entry& entry) { return entry.sum_state == PointLog::SumState::kKnown; }

// A run that adds up is written in the order below. So must any other be, since a checkpoint cuts runs by
// count, and a replay need not read the same ones in full.
void order_as_below(std::vector<Match>& matches) {
  std::vector<Match> found;
  std::ranges::copy_if(matches, std::back_inserter(found), &Match::found);
  std::ranges::sort(found, {}, &Match::place);
  auto next = found.begin();
  for (Match& match : matches) {
    if (match.found()) match = *next++;
  }
}

}  // namespace

void Hop::begin(const RecentLosses::Saved& losses, Nanos earliest, Nanos latest) {
  settler_.losses().restore(losses, latest);
  settler_.note_sync(earliest);
}

void Hop::advance() {
  settler_.renew_sync(std::min(ends_.up.cursor_time(), ends_.below.unread_from()));
  do {
    settler_.settle();
  } while (!ends_.up.runs().empty() && step());

  if (may_skip_too_many_) {
    ends_.up.add_blind(kLongAgo, ends_.above.skipped_through());
    may_skip_too_many_ = ends_.above.skipping();
  }

  const Nanos through = std::min({settler_.held_from(), ends_.up.cursor_time(), ends_.below.unread_from()});
  ends_.above.set_through(through);
  settler_.losses().expire(through);
}

// Matches the first run of `up`, if the input so far is enough.
bool Hop::step() {
  const PointLog::Entry& entry = ends_.up.runs().front();
  // A ghost that waits for this run may be one of its packets, rerouted, which a marker alone need not show.
  const TraceStream& below = ends_.below;
  if (entry.sum_state == PointLog::SumState::kUnasked && !below.empty() &&
      below[below.head()].is(Trace::kGhost))
    ends_.up.ask_unasked_sums();
  if (entry.sum_state == PointLog::SumState::kAsked) return false;
  Guess guess;
  const Fit whole = matcher_ ? Fit::kDiffers : fit(entry, guess);
  if (whole == Fit::kWait) return false;
  if (whole == Fit::kDiffers) return match_in_full(entry);
  read_ahead_ /= 2;
  accept_whole(entry, guess);
  return true;
}

Hop::Fit Hop::fit(const PointLog::Entry& entry, Guess& guess) {
  const Fit counted = fit_count(entry, std::max(cursor_, ends_.below.head()), guess);
  if (counted != Fit::kWhole) return counted;
  const Fit in_time = guess.end > guess.begin ? fit_in_time(entry, guess) : Fit::kWhole;
  return in_time == Fit::kWhole && !entry.run.absent.empty() ? fit_absent(entry, guess) : in_time;
}

Hop::Fit Hop::fit_count(const PointLog::Entry& entry, uint64_t begin, Guess& guess) const {
  guess.begin = guess.end = begin;
  if (gather(entry.run.count - entry.run.absent.size(), guess))
    return adds_up(entry, guess) ? Fit::kWhole : Fit::kDiffers;
  // Nothing can be called lost sooner, so the evidence can wait too.
  return ends_.below.through() > entry.last() + kOvertakenLimit - kClockError ? Fit::kDiffers : Fit::kWait;
}

// Nearly always the traces are all free and healthy, which takes no branch to see.
bool Hop::gather_plain(std::span<const Trace> traces, Guess& guess) {
  uint64_t sum = 0;
  uint64_t tags = 0;
  uint8_t flags = 0;
  uint8_t health = 0;
  for (const Trace& trace : traces) {
    sum += trace.digest;
    tags += trace.tag;
    flags |= trace.flags;
    health |= static_cast<uint8_t>(trace.health);
  }
  static_assert(Health{} == Health::kHealthy);
  if ((flags & (Trace::kTaken | Trace::kGhost)) != 0 || health != 0) return false;
  guess.sum = sum;
  guess.tags = tags;
  guess.end += traces.size();
  return true;
}

bool Hop::gather(size_t count, Guess& guess) const {
  const TraceStream& below = ends_.below;

  if (below.end() - guess.begin < count) return false;
  if (count > 0 && gather_plain({&below[guess.begin], count}, guess)) return true;
  for (; count > 0 && guess.end < below.end(); ++guess.end) {
    const Trace& trace = below[guess.end];
    if (trace.is(Trace::kTaken | Trace::kGhost)) [[unlikely]] {
      guess.has_gaps = true;
      guess.has_taken |= trace.is(Trace::kTaken);
      continue;
    }
    if (trace.health != Health::kHealthy) [[unlikely]] {
      ++guess.unhealthy;
      guess.unhealthy_sum += trace.digest;
      guess.has_dead |= trace.health == Health::kDead;
    }
    guess.sum += trace.digest;
    guess.tags += trace.tag;
    --count;
  }
  return count == 0;
}

bool Hop::adds_up(const PointLog::Entry& entry, Guess guess) const {
  const PointLog::Summary& run = entry.run;
  for (const tap::Absent& absent : run.absent) {
    guess.sum += absent.digest;
    if (absent.health == Health::kHealthy) continue;
    ++guess.unhealthy;
    guess.unhealthy_sum += absent.digest;
  }
  const bool none_killed = !guess.has_dead || run.unhealthy == run.count ||
                           (run.unhealthy == guess.unhealthy && run.unhealthy_sum == guess.unhealthy_sum);
  if (!none_killed) return false;
  if (sum_known(entry)) return (guess.sum & tap::kSumMask) == run.sum;
  // A forged packet of a flow that has ended would make its block look recent until the MAC failed.
  if (entry.sum_state == PointLog::SumState::kUnasked && run.sum != 0 && run.sum != guess.tags) return false;
  // A trace from among an earlier run's may be an injection into a block that is about to be called clean,
  // and one just after a loss may be the lost packet, altered.
  return !guess.has_taken && !settler_.just_lost() &&
         tap::marker_of(ends_.below[guess.end - 1].digest) == run.marker;
}

// The right digests at the wrong time may be a sender's repeats, or packets held past the limit.
Hop::Fit Hop::fit_in_time(const PointLog::Entry& entry, const Guess& guess) const {
  const Segment& last = ends_.below.segment_of(guess.end - 1);
  if (!HopEnds::can_follow(ends_.below.segment_of(guess.begin), entry.first()) ||
      last.first > ends_.deadline(entry.last(), kStallLimit)) {
    return Fit::kDiffers;
  }
  const std::optional<Nanos> sent = ends_.delay.sent_at(ends_.below[guess.end - 1]);
  if (!sent || *sent - entry.run.last <= kRepeatTolerance || entry.sum_state == PointLog::SumState::kGone) {
    return Fit::kWhole;
  }
  if (ends_.up.runs().size() < 2) return ends_.up.through() > last.last ? Fit::kWhole : Fit::kWait;
  const PointLog::Entry& next = ends_.up.runs()[1];
  if (next.run.first - entry.run.last <= kRepeatTolerance || *sent < next.run.first - kRepeatTolerance)
    return Fit::kWhole;

  // Had this run taken a packet of the next, that one would add up only by taking the same packet in turn.
  Guess after;
  const Fit next_fit = fit_count(next, guess.end, after);
  if (next_fit != Fit::kWhole) return next_fit;
  return ends_.below[after.end - 1].digest == ends_.below[guess.end - 1].digest ? Fit::kDiffers : Fit::kWhole;
}

// A packet that the function blocked may have been led around it, and be a ghost here or just after.
Hop::Fit Hop::fit_absent(const PointLog::Entry& entry, const Guess& guess) const {
  const TraceStream& below = ends_.below;
  if (guess.end == below.end() && below.through() < entry.last() + kRepeatTolerance) return Fit::kWait;
  const uint64_t from = guess.begin - std::min<uint64_t>(guess.begin - below.head(), tap::kMaxRunPackets);
  for (uint64_t place = from; place < std::min(guess.end + 1, below.end()); ++place) {
    if (below[place].is(Trace::kGhost) && !below[place].is(Trace::kTaken | Trace::kMade))
      return Fit::kDiffers;
  }
  return Fit::kWhole;
}

void Hop::accept_whole(const PointLog::Entry& entry, const Guess& guess) {
  TraceStream& below = ends_.below;
  const PointLog::Summary& run = entry.run;
  if (guess.end > guess.begin && (run.absent.empty() || run.absent.back().index + 1 < run.count)) {
    observe_delay(below[guess.end - 1], run.last);
  }

  if (!settler_.empty() || guess.has_gaps || guess.begin > below.head()) {
    std::vector<Match> matches;
    matches.reserve(run.count);
    auto absent = run.absent.begin();
    for (uint64_t place = guess.begin; matches.size() < run.count;) {
      if (absent != run.absent.end() && absent->index == matches.size()) {
        matches.push_back({{.digest = absent->digest, .tag = absent->tag, .health = absent->health}});
        ++absent;
      } else if (const uint64_t here = place++; !below[here].is(Trace::kTaken | Trace::kGhost)) {
        matches.push_back({{.health = Health::kWeak}, here});
      }
    }
    accept(segment_for(entry, sum_known(entry)), matches, entry.last());
    cursor_ = guess.end;
    return;
  }

  const Segment segment = segment_for(entry, sum_known(entry));
  // Those that follow will mostly pass too, with a few that this hop has lost.
  const uint64_t waiting = below.end() - guess.begin;
  if (ends_.above.empty()) ends_.above.expect(waiting + waiting / 32 + run.absent.size());
  uint64_t copied = guess.begin;
  const auto copy_to = [&](uint64_t end) {
    if (end > copied) ends_.above.append(&below[copied], &below[copied] + (end - copied));
    copied = end;
  };
  for (size_t nth = 0; nth < run.absent.size(); ++nth) {
    const tap::Absent& absent = run.absent[nth];
    copy_to(guess.begin + absent.index - nth);
    const Match match{{.digest = absent.digest, .tag = absent.tag, .health = absent.health}};
    ends_.above.push(settler_.lose(match, segment, segment.last));
  }
  copy_to(guess.end);
  ends_.above.close(segment);
  below.pop_to(guess.end);
  ends_.up.runs().pop();
  settler_.written(segment, guess.end > guess.begin);
}

bool Hop::match_in_full(const PointLog::Entry& entry) {
  const std::vector<tap::Detail>* details = ends_.up.details(entry.id);
  for (size_t ahead = 1; ahead < std::min(read_ahead_, ends_.up.runs().size()); ++ahead) {
    ends_.up.details(ends_.up.runs()[ahead].id);
  }
  if (details == nullptr) return false;

  if (details->size() == entry.run.count) {
    if (!matcher_) matcher_ = std::make_unique<RunMatcher>(ends_, *details);
    if (!matcher_->advance()) return false;
    const Match& last = matcher_->matches().back();
    if (last.found()) observe_delay(ends_.below[last.place], last.sighting.time);
    std::vector<Match> matches = matcher_->matches();
    if (ends_.point > 0) order_as_below(matches);
    accept(segment_for(entry, true), matches, matcher_->due());
    matcher_.reset();
  } else if (ends_.point == 0) {
    const std::optional<std::vector<Match>> matches = cut_by_marker(ends_);
    if (!matches) return false;
    Segment segment = segment_for(entry, false);
    segment.guessed = true;
    doubt_guess(entry, *matches);
    accept(segment, *matches, entry.last());
  } else {
    ends_.up.add_blind(entry.first(), entry.last());
    ends_.up.runs().pop();
    may_skip_too_many_ |= ends_.above.skipping();
  }
  read_ahead_ = std::min(2 * read_ahead_ + 1, kMostReadAhead);
  return true;
}

// A guess may leave some of the run's own packets over, and take those of any run up to the last that it
// took.
void Hop::doubt_guess(const PointLog::Entry& entry, std::span<const Match> matches) {
  Nanos until = entry.last();
  for (const Match& match : matches) until = std::max(until, ends_.below.segment_of(match.place).last);
  ends_.up.add_guess(entry.first(), until);
}

void Hop::accept(const Segment& segment, std::span<const Match> matches, Nanos due) {
  settler_.hold(segment, matches, due);
  ends_.up.runs().pop();

  // What was passed over before the run's middle is likelier a ghost than a packet of the next run.
  std::vector<uint64_t> places;
  for (const Match& match : matches) {
    if (match.found()) places.push_back(match.place);
  }
  if (places.empty()) return;
  const auto middle = places.begin() + (std::ssize(places) - 1) / 2;
  std::ranges::nth_element(places, middle);
  cursor_ = *middle;
  while (cursor_ < ends_.below.end() && ends_.below[cursor_].is(Trace::kTaken)) ++cursor_;
}

void Hop::observe_delay(const Trace& trace, Nanos sent) {
  if (trace.delivered()) ends_.delay.observe(trace.exit_time - sent);
}

}  // namespace cw::verify

#include "verify/stand_ins.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace cw::verify {
namespace {

// The copy may have been as slow on the link as any packet may, and then early in a long run.
constexpr Nanos kReach = kStallLimit + tap::kMaxRunTime;
constexpr Nanos kQuickReach = kOvertakenLimit + tap::kMaxRunTime;  // If other packets take no time there.

// One of fewer crossings may be a stand-in's, and does not show that the link is quick.
constexpr size_t kTellingCrossings = 3;

Nanos take_last(std::vector<Nanos>& times, Nanos otherwise) {
  if (times.empty()) return otherwise;
  const Nanos last = times.back();
  times.pop_back();
  return last;
}

// When a segment's traces from `first` on arrived. They may be in the order that they left the function, so
// each is found by its digest. Without the tap's details, it may have come at the start of its run.
std::vector<Nanos> arrivals_in(const Segment& segment, uint64_t first, const TraceStream& below,
                               const std::vector<tap::Detail>& details) {
  boost::unordered_flat_map<Digest, std::vector<Nanos>> seen_times;
  for (const tap::Detail& detail : details)
    seen_times[detail.sighting.digest].push_back(
        DetailTimes(details, segment.first, segment.last).latest(detail));
  std::vector<Nanos> arrivals(segment.end - first);
  for (uint64_t place = segment.end; place-- > first;)
    arrivals[place - first] = take_last(seen_times[below[place].digest], segment.first);
  return arrivals;
}

// Nothing while the tap has yet to answer. It is asked for all the runs at once.
std::optional<std::vector<Nanos>> arrivals_at(const HopEnds& ends, std::span<const uint64_t> places) {
  std::vector<Nanos> arrivals;
  for (auto next = places.begin(); next != places.end();) {
    const Segment& segment = ends.below.segment_of(*next);
    const std::span its(next, std::lower_bound(next, places.end(), segment.end));
    next += std::ssize(its);
    if (segment.timed) {
      for (const uint64_t place : its) arrivals.push_back(ends.below.seen(place));
    } else if (const std::vector<tap::Detail>* details = ends.down.details(segment.run)) {
      const std::vector<Nanos> times = arrivals_in(segment, its.front(), ends.below, *details);
      for (const uint64_t place : its) arrivals.push_back(times[place - its.front()]);
    }
  }
  if (arrivals.size() < places.size()) return std::nullopt;
  return arrivals;
}

// The times are the earliest and the latest that the clocks allow, whose error must not make a link slow.
void note_crossing(Nanos sent, Nanos arrived, Evidence& evidence) {
  const Nanos error = 2 * (evidence.logs[0].error() + evidence.logs[1].error());
  evidence.logs[0].trouble.wake.note_crossing(sent, arrived - sent - error);
}

// Whether more packets may have passed the tagger unlogged in that time than have been extra. Merged ones,
// which the next point has borrowed, are always unlogged, and so are their copies.
bool lacks_unlogged(Nanos from, Nanos to, const Evidence& evidence) {
  if (evidence.logs[0].trouble.blind(from, to)) return true;
  return std::ranges::any_of(evidence.logs[0].trouble.budgets(from, to),
                             [](const Trouble::Budget& each) { return each.extra > 0; }) &&
         std::ranges::none_of(evidence.logs[1].trouble.budgets(from, to), &Trouble::Budget::borrowed);
}

}  // namespace

// In a flood the runs are short. Once logged packets arrive, they have overtaken any that is still to come.
// Until then the link may be slow, but a new chain's quiet start is not searched for that.
bool may_take_stand_ins(const HopEnds& ends, const Evidence& evidence, const PointLog::Entry& run,
                        bool packed) {
  if (ends.point > 0 || evidence.streams_counted) return false;
  const Trouble& tagger = ends.up.trouble;
  if (packed) return tagger.blind(run.first, run.last);
  const std::optional<Nanos> until = tagger.unlogged_until(run.first - kReach, run.last);
  if (!until) return false;
  const bool is_new = !ends.up.restarted() && *until <= ends.up.began_at(ends.up.first_life()) + kClockError;
  const Nanos delay = std::max<Nanos>(
      0, tagger.wake.usual_delay(*until, kTellingCrossings).value_or(is_new ? 0 : kStallLimit));
  return tagger.passed_unlogged(run.first - kQuickReach - delay, run.last);
}

bool list_stand_ins(const HopEnds& ends, std::span<const uint64_t> places, Evidence& evidence) {
  const PointLog::Entry& run = ends.run();
  const std::vector<tap::Detail>* details = ends.up.details(run.id);
  const std::optional<std::vector<Nanos>> arrivals = arrivals_at(ends, places);
  if (details == nullptr || !arrivals) return false;

  boost::unordered_flat_map<Digest, std::vector<Nanos>> sent_times;  // The next one last.
  for (const tap::Detail& detail : *details | std::views::reverse)
    sent_times[detail.sighting.digest].push_back(DetailTimes(*details, run.first, run.last).earliest(detail));
  for (size_t index = 0; index < places.size(); ++index) {
    const Trace& trace = ends.below[places[index]];
    const Nanos sent = take_last(sent_times[trace.digest], run.last);
    if ((*arrivals)[index] < sent) {
      evidence.stand_ins.push({run.id, trace.tag});
    } else {
      note_crossing(sent, (*arrivals)[index], evidence);
    }
  }
  return true;
}

bool may_stand_in(const Extra& extra, const Missing& missing, const Evidence& evidence) {
  return missing.hop == 0 && !evidence.streams_counted && extra.seen < missing.sent &&
         evidence.logs[0].trouble.passed_unlogged(extra.arrived - kStallLimit, extra.seen);
}

void note_in_wake(const Missing& missing, bool blocked, Evidence& evidence) {
  Trouble& tagger = evidence.logs[0].trouble;
  const Nanos first_seen = std::min(missing.origin, missing.sent);
  const std::optional<Nanos> until = tagger.unlogged_until(first_seen - kReach, missing.sent_by);
  if (!until || evidence.streams_counted) return;
  // One that a function let go after it was counted as blocked has no record of its way there.
  const bool may_be_unlogged =
      missing.foreign &&
      (tagger.wake.inside_until(*until, first_seen) > first_seen ||
       first_seen <= *until + kQuickReach + tagger.wake.usual_delay(*until, 1).value_or(kStallLimit));
  if (may_be_unlogged && missing.accused) {
    Tag tag = missing.tag;
    std::optional<Connection> unnamed;
    evidence.name_as_sent(missing.hop, first_seen - kStallLimit, missing.sent_by, tag, unnamed);
    tagger.wake.note_harm(tag, std::min(*until, first_seen), missing.sent_by);
  }
  if (missing.foreign && blocked) tagger.wake.note_blocked(missing.sent, missing.sent_by);
  if (missing.hop == 0 && missing.fate == Missing::Fate::kArrived)
    note_crossing(missing.sent, missing.found_at, evidence);
}

bool may_have_late_stand_in(const Missing& missing, const Evidence& evidence) {
  if (missing.hop > 0 || missing.fate != Missing::Fate::kArrived || evidence.streams_counted) return false;
  const Trouble& tagger = evidence.logs[0].trouble;
  return lacks_unlogged(missing.sent, missing.found_at, evidence) &&
         tagger.unlogged_until(missing.sent, missing.found_at) > missing.sent_by + kOrderTolerance;
}

bool met_stand_in(std::optional<Tag> tag, Nanos from, Nanos to, const Evidence& evidence) {
  const Trouble& tagger = evidence.logs[0].trouble;
  if (tagger.wake.harmed(tag, from, to)) return true;
  if (evidence.streams_counted) return false;
  const std::optional<Nanos> until = tagger.unlogged_until(from - kReach, from);
  // A lapse's count may be too high, so it takes more than one held packet to doubt a block beside it.
  const size_t fewest = tagger.blind(from - kReach, from) ? 1 : kTellingCrossings;
  const Nanos delay = until ? tagger.wake.usual_delay(*until, fewest).value_or(0) : 0;
  return delay > kOrderTolerance && from - delay < until && lacks_unlogged(from - delay, from, evidence);
}

Ruling stand_in_ruling(Nanos from, Nanos to, const Evidence& evidence) {
  const bool blind = evidence.logs[0].trouble.blind(from - kReach, to);
  return {.reason = blind ? Reason::kTapBlind : Reason::kTapOverflow, .where = 0};
}

}  // namespace cw::verify

#include "verify/stand_ins.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace cw::verify {
namespace {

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
    if (segment.timed || segment.first >= ends.run().last) {
      for (const uint64_t place : its) arrivals.push_back(ends.below.seen(place));
    } else if (const std::vector<tap::Detail>* details = ends.down.details(segment.run)) {
      const std::vector<Nanos> times = arrivals_in(segment, its.front(), ends.below, *details);
      for (const uint64_t place : its) arrivals.push_back(times[place - its.front()]);
    }
  }
  if (arrivals.size() < places.size()) return std::nullopt;
  return arrivals;
}

}  // namespace

// The copy may have been slow on the link, and then early in a long run. In a flood the runs are short.
bool may_take_stand_ins(const HopEnds& ends, const Evidence& evidence, const PointLog::Entry& run,
                        bool packed) {
  if (ends.point > 0 || evidence.streams_counted) return false;
  return packed ? ends.up.trouble.blind(run.first, run.last)
                : ends.up.trouble.passed_unlogged(run.first - tap::kMaxRunTime - kOvertakenLimit, run.last);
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
    if ((*arrivals)[index] < take_last(sent_times[trace.digest], run.last))
      evidence.stand_ins.push({run.id, trace.tag});
  }
  return true;
}

bool may_stand_in(const Extra& extra, const Missing& missing, const Evidence& evidence) {
  return missing.hop == 0 && !evidence.streams_counted && extra.seen < missing.sent &&
         evidence.logs[0].trouble.passed_unlogged(extra.arrived - kOvertakenLimit, extra.seen);
}

}  // namespace cw::verify

#include "verify/stand_ins.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace cw::verify {
namespace {

// Without the tap's details, it may have come at the start of its run.
std::optional<Nanos> arrival(const HopEnds& ends, uint64_t place) {
  const Segment& segment = ends.below.segment_of(place);
  if (segment.timed || segment.first >= ends.run().last) return ends.below.seen(place);
  const std::vector<tap::Detail>* details = ends.down.details(segment.run);
  if (details == nullptr) return std::nullopt;
  const uint64_t back = segment.end - place;
  if (back > details->size()) return segment.first;
  return DetailTimes(*details, segment.first, segment.last).latest((*details)[details->size() - back]);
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
  std::vector<Nanos> arrivals;
  for (const uint64_t place : places) {
    if (const std::optional<Nanos> time = arrival(ends, place)) arrivals.push_back(*time);
  }
  if (details == nullptr || arrivals.size() < places.size()) return false;

  boost::unordered_flat_map<Digest, std::vector<Nanos>> sent_times;  // The next one last.
  for (const tap::Detail& detail : *details | std::views::reverse)
    sent_times[detail.sighting.digest].push_back(DetailTimes(*details, run.first, run.last).earliest(detail));
  for (size_t index = 0; index < places.size(); ++index) {
    const Trace& trace = ends.below[places[index]];
    Nanos sent = run.last;
    if (std::vector<Nanos>& times = sent_times[trace.digest]; !times.empty()) {
      sent = times.back();
      times.pop_back();
    }
    if (arrivals[index] < sent) evidence.stand_ins.push({run.id, trace.tag});
  }
  return true;
}

bool may_stand_in(const Extra& extra, const Missing& missing, const Evidence& evidence) {
  return missing.hop == 0 && !evidence.streams_counted && extra.seen < missing.sent &&
         evidence.logs[0].trouble.passed_unlogged(extra.arrived - kOvertakenLimit, extra.seen);
}

}  // namespace cw::verify

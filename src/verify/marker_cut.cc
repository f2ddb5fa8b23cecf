#include "verify/marker_cut.h"

namespace cw::verify {
namespace {

using Places = std::vector<uint64_t>;

// The free traces that could be in this run or the next, up to the first that surely is not.
std::optional<Places> candidates(const HopEnds& ends, uint64_t place) {
  const TraceStream& below = ends.below;
  const Nanos horizon = ends.deadline(ends.run().last, kStallLimit);
  Places places;
  while (place < below.end()) {
    const Segment& segment = below.segment_of(place);
    if (segment.first > horizon || places.size() > HopEnds::kReach) return places;
    for (; place < segment.end; ++place) {
      if (!below[place].is(Trace::kSpokenFor)) places.push_back(place);
    }
  }
  return below.through() > horizon ? std::optional(places) : std::nullopt;
}

bool ends_run(const HopEnds& ends, const Places& places, size_t count, const PointLog::Entry& run) {
  return count <= places.size() && tap::marker_of(ends.below[places[count - 1]].digest) == run.marker;
}

void narrow(const HopEnds& ends, Places& places, std::optional<Nanos> delay) {
  const Fifo<PointLog::Entry>& runs = ends.up.runs();
  const PointLog::Entry& run = runs.front();
  const auto distance = [&](size_t count) {
    return std::max<size_t>(count, run.count) - std::min<size_t>(count, run.count);
  };
  size_t marked = 0;
  for (size_t count = 1; count <= places.size(); ++count) {
    if (ends_run(ends, places, count, run) && (marked == 0 || distance(count) < distance(marked)))
      marked = count;
  }

  if (marked == 0) {
    const auto too_late = [&](uint64_t place) {
      const Trace& trace = ends.below[place];
      return delay && trace.delivered() ? trace.last_seen(run.last) > run.last + *delay + kMillisecond
                                        : ends.below.segment_of(place).first > run.last;
    };
    places.erase(std::ranges::find_if(places, too_late), places.end());
  } else if (runs.size() > 1 && ends_run(ends, places, run.count + runs[1].count, runs[1])) {
    // Nothing is missing or extra by the end of the next run, so the marker only changed places.
    if (marked > run.count) places[run.count - 1] = places[marked - 1];
    places.resize(run.count);
  } else {
    places.resize(marked);
  }
  // Some are extra. No one can say which, but leaving as many over makes them count as strays. They are the
  // first, since the next run would take the last ones, and so pass the surplus on for ever.
  if (places.size() > run.count) places.erase(places.begin(), places.end() - run.count);
}

}  // namespace

std::optional<Places> cut_by_marker(const HopEnds& ends, uint64_t from, std::optional<Nanos> delay) {
  std::optional<Places> places = candidates(ends, from);
  if (places) narrow(ends, *places, delay);
  return places;
}

}  // namespace cw::verify

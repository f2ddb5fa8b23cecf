#include "verify/marker_cut.h"

namespace cw::verify {
namespace {

using Places = std::vector<uint64_t>;

// The free traces that could be in this run or the next, up to the first that surely is not.
std::optional<Places> candidates(const HopEnds& ends, bool with_ghosts) {
  const PointLog::Entry& entry = ends.up.runs().front();
  const TraceStream& below = ends.below;
  const Nanos horizon = ends.deadline(entry.last(), kStallLimit);
  const size_t most = 8 * tap::kMaxRunPackets;
  Places places;
  for (uint64_t place = below.head(); place < below.end();) {
    const Segment& segment = below.segment_of(place);
    if (segment.first > horizon || places.size() > most) return places;
    for (; place < segment.end; ++place) {
      const uint8_t unfit = with_ghosts ? Trace::kTaken : Trace::kTaken | Trace::kGhost;
      if (HopEnds::can_follow(segment, entry.first()) && !below[place].is(unfit)) places.push_back(place);
    }
  }
  return below.through() > horizon ? std::optional(places) : std::nullopt;
}

bool ends_run(const HopEnds& ends, const Places& places, size_t count, const PointLog::Summary& run) {
  return count <= places.size() && tap::marker_of(ends.below[places[count - 1]].digest) == run.marker;
}

// The run is not simply the next `count` packets. Keeps those that most likely are in it.
void narrow(const HopEnds& ends, Places& places) {
  const Fifo<PointLog::Entry>& runs = ends.up.runs();
  const PointLog::Summary& run = runs.front().run;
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
      const std::optional<Nanos> sent = ends.delay.sent_at(ends.below[place]);
      return sent ? *sent > run.last + kMillisecond
                  : ends.below.segment_of(place).first > runs.front().last();
    };
    places.erase(std::ranges::find_if(places, too_late), places.end());
  } else if (runs.size() > 1 && ends_run(ends, places, run.count + runs[1].run.count, runs[1].run)) {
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

std::optional<std::vector<Match>> cut_by_marker(const HopEnds& ends) {
  const PointLog::Summary& run = ends.up.runs().front().run;
  std::optional<Places> places = candidates(ends, true);
  if (places && ends_run(ends, *places, run.count, run)) {
    places->resize(run.count);  // The ghosts among them went around a function.
  } else if (places = candidates(ends, false); places) {
    narrow(ends, *places);
  } else {
    return std::nullopt;
  }

  std::vector<Match> matches;
  for (const uint64_t place : *places) {
    const Trace& trace = ends.below[place];
    matches.push_back({{.digest = trace.digest, .tag = trace.tag, .health = Health::kWeak}, place});
  }
  return matches;
}

}  // namespace cw::verify

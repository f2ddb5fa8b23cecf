#pragma once

#include <map>
#include <vector>

#include "base/verdict.h"
#include "base/wire.h"
#include "decide/input.h"

namespace cw::recover {

// Where a chain's next owner goes on reading its logs, and what of them the saved core has had.
struct Place {
  struct Point {
    LogId log = 0;
    uint64_t run = 0;  // The log is read from here.

    // The core has had the runs before this one, and so many of this one's sightings.
    uint64_t next_run = 0;
    uint32_t next_sighting = 0;

    // The core's present, in whole milliseconds on the tap's clock.
    Nanos now = 0;
    Nanos error = 0;

    // The core has had the counts of the tap's lapses of each sort up to these ends, exactly as the tap gave
    // them.
    std::map<uint8_t, Nanos> counted;

    bool written_off = false;  // The core has had a gap in place of its runs up to the present.

    int64_t first_sent = 0;  // A tagger's: the core's place for the first packet of `run`.

    bool operator==(const Point&) const = default;
  };

  std::vector<Point> points;  // Empty to read every log from its oldest run.

  // Only `log` and `run` are set, and no core was saved: the chain goes on from a gap.
  bool cursors_only = true;

  // Unless 0, the core knows packets by the key before, and the logs give those names for so much longer. In
  // whole milliseconds.
  Nanos overlap_left = 0;

  // Those of `points`, sorted. Empty if each point has only instance 0.
  std::vector<decide::Source> sources;
  uint32_t instances_version = 0;

  // The sources that have left the chain, and for how many whole milliseconds the core has yet to allow for
  // them.
  std::map<decide::Source, Nanos> leaving;

  const Point* find(decide::Source source) const;  // Null if it was not one of the chain's.
  decide::Source source(size_t index) const {
    return sources.empty() ? decide::Source{static_cast<uint8_t>(index)} : sources[index];
  }
  bool has_points(size_t count) const {
    return !points.empty() && source(points.size() - 1).point + 1U == count;
  }

  void write(Writer& out) const;
  static Place read(Reader& in);  // Fails `in` at nonsense.

  bool operator==(const Place&) const = default;
};

}  // namespace cw::recover

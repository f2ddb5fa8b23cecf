#pragma once

#include <array>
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
    uint64_t next_run = 0;  // Of last_log().
    uint32_t next_sighting = 0;

    // The core's present, in whole milliseconds on the tap's clock.
    Nanos now = 0;
    Nanos error = 0;

    // The core has had the counts of the tap's lapses of each sort up to these ends, exactly as the tap gave
    // them.
    std::map<uint8_t, Nanos> counted;

    bool written_off = false;  // The core has had a gap in place of its runs up to the present.

    int64_t first_sent = 0;  // A tagger's: the core's place for the first packet of `run`.

    // A tagger's, unless the log is 0: a count begins here, before `run`. So its tap keeps those runs.
    LogId run_up_log = 0;
    uint64_t run_up = 0;
    std::pair<LogId, uint64_t> counted_from() const {
      return run_up_log != 0 ? std::pair(run_up_log, run_up) : std::pair(log, run);
    }

    LogId later_log = 0;  // If the core has gone on into one that continues `log`.
    LogId last_log() const { return later_log != 0 ? later_log : log; }

    // How many missing packets each count of its queues has explained, by that count's end on the tap's
    // clock.
    std::map<Nanos, uint64_t> congested;

    Nanos unnamed_for = 0;  // With a next key: as in Renaming, but of this point's packets alone.

    bool operator==(const Point&) const = default;
  };

  // Of the core's names for packets (renamer.h). Keys go by a version of the settings that has them.
  struct Renaming {
    static constexpr size_t kMostNames = 32 << 10;

    uint32_t key = 0;        // 0 before format 6, which means that of the checkpoint.
    uint32_t next_key = 0;   // 0 unless the core has had packets under a later one.
    Nanos next_key_age = 0;  // Since the first tap got that, in whole milliseconds.
    std::array<std::map<uint64_t, uint64_t>, 3> names;  // Digests, envelopes and tags, by that of `key`.
    Nanos unnamed_for = 0;  // Those that these leave out were last logged so many whole milliseconds ago.

    bool operator==(const Renaming&) const = default;
  };

  // Of the changes of permissions (grants.h), by their versions.
  struct Granting {
    uint32_t passed = 0;                  // The core needs the rules of no earlier one. 0 before format 6.
    std::map<uint32_t, Nanos> heard_ago;  // By the first tap, in whole milliseconds.

    bool operator==(const Granting&) const = default;
  };

  // What the verifier that took the Place knows of the core's times, on its own timeline. It is not stored.
  struct Timed {
    Nanos now = 0;
    Nanos error = 0;  // Of what the core has had from an earlier owner...
    Nanos until = 0;  // ...none of which reaches past this.

    bool operator==(const Timed&) const { return true; }
  };

  std::vector<Point> points;  // Empty to read every log from its oldest run.

  // Only `log` and `run` are set, and no core was saved: the chain goes on from a gap.
  bool cursors_only = true;

  Renaming renaming;
  Granting granting;

  // Those of `points`, sorted. Empty if each point has only instance 0.
  std::vector<decide::Source> sources;
  uint32_t instances_version = 0;  // Of the oldest list that a replay needs.

  // The sources that have left the chain unread, and for how many whole milliseconds the core has yet to
  // allow for them.
  std::map<decide::Source, Nanos> leaving;

  Timed timed{kLongAgo};

  const Point* find(decide::Source source) const;  // Null if it was not one of the chain's.

  // That source's log will be read from this run of a later one, which has the same clock. So it still dates
  // the core, and the core has a gap up to that run.
  void move_on(decide::Source source, LogId log, uint64_t run);

  decide::Source source(size_t index) const {
    return sources.empty() ? decide::Source{static_cast<uint8_t>(index)} : sources[index];
  }
  bool has_points(size_t count) const {
    return !points.empty() && source(points.size() - 1).point + 1U == count;
  }

  void write(Writer& out) const;
  static Place read(Reader& in, uint8_t format);  // That of the checkpoint. Fails `in` at nonsense.

  bool operator==(const Place&) const = default;
};

}  // namespace cw::recover

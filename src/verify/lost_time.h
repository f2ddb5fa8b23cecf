#pragma once

#include <map>

#include "tap/pull.h"
#include "verify/judge.h"

namespace cw::verify {

// Gives a stray record to each time in which a tap let packets pass unlogged, could not watch a point, or
// wrote a log that was lost. Nothing else need show what passed then: it may be in no block, and in no other
// tap's log.
//
// A record holds all of its time whatever the clocks' errors, and may repeat another but is never left out.
//
// Sources' indices, offsets and errors are as in ChainVerifier.
class LostTime {
 public:
  struct Options {
    Nanos began;        // As in ChainVerifier::Options.
    Nanos added_by;     // The same, if packets pass a tagger that has no log yet. Otherwise kForever.
    Nanos wall_offset;  // From the timeline to the verifier's own wall clock.
  };

  // `saved` is the checkpoint from whose cursors the logs are read.
  LostTime(const Layout& layout, const Checkpoint& saved, Options options);

  void note_joined(size_t index) { points_[index].has_joined = true; }
  void start(size_t index, const tap::LogStart& start, Nanos offset, Nanos error);
  void set_offset(size_t index, Nanos offset) { points_[index].offset = offset; }
  void progress(size_t index, Nanos through) {
    points_[index].through = std::max(points_[index].through, through);
  }
  void add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error);
  void add(const recover::LostLog& lost) { note_gap(lost.source, {lost.from, lost.to}); }
  void write_off(size_t index, Nanos through);

  // Writes the records for what has been added, and returns when the earliest lapse's begins, or kForever.
  // Every log must have started.
  Nanos write(const Judge& judge, Strays& strays);

  bool started(size_t index) const { return points_[index].log != 0; }

  // Whether a tagger's log is read from the checkpoint's cursor, and from when on the timeline.
  bool tagger_resumes(size_t index) const { return points_[index].resumes; }
  Nanos tagger_since(size_t index) const { return points_[index].since; }

  bool idle() const { return spells_.empty() && gaps_.empty(); }
  std::vector<Nanos> recorded_until() const;  // As in Checkpoint. It must be idle().

 private:
  struct Point {
    recover::Place::Point cursor;
    LogId log = 0;
    Nanos since = kLongAgo;  // Of its first start, on the timeline.
    Nanos since_error = 0;
    Nanos through = kLongAgo;
    Nanos offset = 0;
    Nanos written_off = kLongAgo;
    bool resumes = false;
    bool has_joined = false;  // Its first log is to be read.
    bool is_new = false;      // No checkpoint names an earlier log, and this one is read from its beginning.

    // On the tap's clock: `since`, and the ends of the lapses that earlier owners and any have recorded.
    Nanos log_since = kLongAgo;
    Nanos recorded_before = kLongAgo;
    Nanos recorded_until = kLongAgo;
    std::vector<std::tuple<tap::Lapse, Nanos, Nanos>> early;  // As given to add(), until its first start.
  };

  struct Spell {
    size_t index;
    Nanos from;  // On the timeline.
    Nanos to;
    Reason reason;
    uint64_t packets = 0;  // That are in no block, if they were counted.
  };

  struct Gap {
    Nanos from;
    Nanos until;
    bool since_verdict = false;
    Nanos earlier = 0;  // It begins so much before either.
  };

  void note_gap(decide::Source source, Gap gap);
  void note_attachment(const Mark& mark, Strays& strays);
  void note_first_starts();
  Nanos first_tagger_since() const;  // Of those that answer.

  const Layout& layout_;
  Options options_;
  std::vector<Point> points_;
  bool begun_ = false;
  std::vector<Spell> spells_;
  std::map<std::string, Gap> gaps_;  // By the name of the tap.
};

}  // namespace cw::verify

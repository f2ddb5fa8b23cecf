#pragma once

#include "tap/pull.h"
#include "verify/fifo.h"
#include "verify/stalls.h"

namespace cw::recover {

// A run of a point. `life` counts the starts that came before its log's.
struct RunId {
  uint32_t life = 0;
  uint64_t number = 0;

  auto operator<=>(const RunId&) const = default;
};

// True times lie within these, on the timeline.
struct Bounds {
  Nanos lo = kLongAgo;
  Nanos hi = kLongAgo;
};

// What has been read of one tap's log and not yet recovered: its runs, and what the tap has answered about
// them.
class PointLog {
 public:
  enum class Asked : uint8_t { kNot, kWaiting, kAnswered, kGone };

  struct Run {
    RunId id;
    Nanos offset = 0;  // From the tap's clock to the timeline, to within `error`.
    Nanos error = 0;
    Nanos after = kLongAgo;  // The tap had said that all packets up to this were in earlier runs.
    tap::Run summary;

    Asked for_sum = Asked::kNot;  // For a tagger's `contents`, if they did not come with the run.
    Asked for_details = Asked::kNot;
    std::vector<tap::Detail> details;

    Bounds place(Nanos first, Nanos last) const { return {first + offset - error, last + offset + error}; }
    Bounds bounds() const { return place(summary.first, summary.last); }
    size_t passed() const { return summary.count - summary.absent.size(); }
  };

  // A stretch of one log that is read without a break.
  struct Life {
    tap::LogStart start;
    Nanos offset = 0;
    Nanos error = 0;
    Nanos after = kLongAgo;  // The life before was complete up to this, and ended before that run.
    uint64_t after_run = 0;

    Nanos since() const { return start.since <= kLongAgo ? kLongAgo : start.since + offset; }
    Nanos since_at_most() const { return start.since <= kLongAgo ? kLongAgo : since() + error; }
  };

  void start(const tap::LogStart& start, Nanos offset, Nanos error);
  void add(tap::Run&& run, Nanos offset, Nanos error);
  void progress(Nanos through, Nanos error);
  void set_offset(Nanos offset) { offset_ = offset; }

  const std::vector<Life>& lives() const { return lives_; }
  LogId log_of(RunId id) const { return lives_[id.life].start.log; }
  Nanos through() const { return through_; }  // All packets up to then are in runs or lapses that have come.
  Nanos offset() const { return offset_; }    // The latest of each.
  Nanos error() const { return error_; }

  verify::Fifo<Run>& runs() { return runs_; }
  const verify::Fifo<Run>& runs() const { return runs_; }
  size_t packets() const { return packets_; }
  void pop();

  // The next run to be recovered, and a time that all packets from it on come after.
  RunId cursor() const { return runs_.empty() ? next_ : runs_.front().id; }
  Nanos cursor_time() const;

  // When a packet that had come by `time` had gone on, at the latest.
  Nanos sent_by(Nanos time) const {
    return stalls.empty() ? time : std::max(time, stalls.end_of_those_begun_by(time));
  }

  void ask_sums();  // Of all runs that have had no question.
  void ask_details(Run& run);
  void ask_details(RunId id) { questions_.push_back({.log = log_of(id), .run = id.number}); }
  std::vector<tap::Question> take_questions() { return std::exchange(questions_, {}); }

  // Returns false, and leaves the evidence, if it is about no run that is here.
  bool answer(tap::Evidence& evidence);

  verify::Stalls stalls;

 private:
  std::span<Run> find(LogId log, uint64_t first, uint64_t count);

  std::vector<Life> lives_;
  RunId next_;
  RunId first_unasked_;
  Nanos through_ = kLongAgo;
  Nanos offset_ = 0;
  Nanos error_ = 0;
  size_t packets_ = 0;
  verify::Fifo<Run> runs_;
  std::vector<tap::Question> questions_;
};

}  // namespace cw::recover

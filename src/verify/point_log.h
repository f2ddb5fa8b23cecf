#pragma once

#include <map>

#include "tap/pull.h"
#include "verify/spells.h"
#include "verify/trace_stream.h"

namespace cw::verify {

// What a verifier has read of one point's log and not yet used: runs, evidence, and the times in which the
// tap cannot vouch for itself. Times are on the timeline unless they are inside a Summary or a tap::Detail.
class PointLog {
 public:
  static constexpr uint32_t kMostSums = 2048;  // In one question.

  enum class SumState : uint8_t { kKnown, kUnasked, kAsked, kGone };

  // What matching needs of a tap::Run, at a quarter of its size.
  struct Summary {
    uint32_t count = 0;
    uint32_t marker = 0;
    Nanos first = 0;
    Nanos last = 0;
    uint32_t unhealthy = 0;
    uint32_t unhealthy_sum = 0;
    tap::Sum sum = 0;  // Of the digests once it is known, and till then as in tap::Run.
    std::vector<tap::Absent> absent;
  };

  struct Entry {
    Summary run;
    RunId id;
    Nanos offset = 0;
    SumState sum_state = SumState::kKnown;

    Nanos first() const { return run.first + offset; }
    Nanos last() const { return run.last + offset; }
  };

  // Begins a life. Unless it continues exactly where a checkpoint stood, the tap was blind before `since`.
  void start(LogId log, uint64_t run, std::optional<Nanos> since, Nanos offset);
  void add(tap::Run& run, Nanos offset, SumState sum_state);  // Takes its absent list.
  void skip_run() { ++next_.number; }
  void add(tap::Lapse lapse, Nanos offset);
  void progress(Nanos through);
  void add_blind(Nanos from, Nanos to) { blind_.add(from, to); }
  void add_guess(Nanos from, Nanos to) {
    guessed_.add(from, to);
  }  // Its packets were matched without evidence.

  bool started() const { return !logs_.empty(); }
  LogId log_of(RunId id) const { return logs_[id.life]; }
  RunId next_id() const { return next_; }
  Nanos through() const { return through_; }

  Fifo<Entry>& runs() { return runs_; }
  const Fifo<Entry>& runs() const { return runs_; }

  // The run that is next to be matched, and a time that none of its packets precedes.
  RunId cursor() const { return runs_.empty() ? next_ : runs_.front().id; }
  Nanos cursor_time() const { return runs_.empty() ? through_ : runs_.front().first(); }

  // A run in full: null until the tap has answered, and empty if it no longer has it. Asks on first use.
  const std::vector<tap::Detail>* details(RunId id);
  bool has_details() const { return !details_.empty(); }
  void forget_details_before(RunId id);

  void ask_sums(RunId first, uint32_t count);
  void ask_unasked_sums();
  std::vector<tap::Question> take_questions() { return std::exchange(questions_, {}); }
  void answer(tap::Evidence evidence);

  bool blind(Nanos from, Nanos to) const { return blind_.overlap(from, to); }
  bool guessed(Nanos from, Nanos to) const { return guessed_.overlap(from, to); }
  Nanos unsure_until() const { return std::max(blind_.end(), guessed_.end()); }  // Either of those.
  Nanos offset() const { return offset_; }  // From the tap's clock, when it last started.

  // Whether the tap lost any packet in this time. Its count cannot say which, so it excuses all that are
  // missing.
  bool lost_packets(tap::Lapse::Kind kind, Nanos from, Nanos to) const;

  // When a wait that began at `time` ends, if the tap's own stalls do not count toward `limit`.
  Nanos deadline(Nanos time, Nanos limit) const;

  // The earliest start of a stall of this tap that ended between the two times, or kForever.
  Nanos stalled_from(Nanos from, Nanos to) const;

  void forget_lapses_before(Nanos time);

 private:
  std::vector<LogId> logs_;  // By life.
  RunId next_;
  Nanos through_ = kLongAgo;
  Nanos offset_ = 0;
  Fifo<Entry> runs_;
  Spells blind_;
  Spells guessed_;
  Fifo<tap::Lapse> lapses_;
  std::map<RunId, std::optional<std::vector<tap::Detail>>> details_;
  std::vector<tap::Question> questions_;
};

}  // namespace cw::verify

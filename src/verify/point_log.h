#pragma once

#include <map>

#include "tap/pull.h"
#include "verify/trace_stream.h"
#include "verify/trouble.h"
#include "verify/untier.h"

namespace cw::verify {

// What a verifier has read of one point's log and not yet used: runs, and evidence. Times are on the timeline
// unless they are inside a tap::Detail.
class PointLog {
 public:
  static constexpr uint32_t kMostSums = 2048;  // In one question.

  enum class SumState : uint8_t { kKnown, kUnasked, kAsked, kGone };

  // What matching needs of a tap::Run.
  struct Entry {
    RunId id;
    Nanos first = 0;
    Nanos last = 0;
    Nanos lasted_until = 0;  // Its last packet was no earlier.
    uint32_t count = 0;
    uint32_t marker = 0;
    uint32_t unhealthy = 0;
    uint32_t unhealthy_sum = 0;
    tap::Sum sum = 0;  // Of the digests once it is known, and till then as in tap::Run.
    tap::Sum envelopes = 0;
    std::optional<Envelope> header;
    std::vector<tap::Absent> absent;
    SumState sum_state = SumState::kKnown;

    size_t passed() const { return count - absent.size(); }
  };

  // Where the runs before one end: in this point's stream, and in the one below.
  struct Seam {
    uint64_t place = 0;
    uint64_t below = 0;
    std::vector<uint16_t> free;  // How far before `below` the traces are that they did not take, rising.
    bool more_free = false;      // There may be others, further back.
    bool in_step = false;        // They left no stream loose. See LooseStreams.
  };

  // When a run that has been read was written.
  struct Past {
    RunId id;
    Nanos first;
    Nanos last;
    Nanos reach = kLongAgo;  // The latest `last` so far, which may fall as the clock is placed anew.
    Seam seam;               // Once it is in the stream.
  };

  void start(LogId log, uint64_t run, Nanos since, Nanos offset);  // Begins a life.

  // Notes the next run. `offset` leads from the tap's clock to the timeline, to within `error`.
  Past count(const tap::Run& run, Nanos offset, Nanos error);
  void add(tap::Run& run, Nanos offset, Nanos error, SumState sum_state);  // And takes its absent list.
  void progress(Nanos through) { through_ = std::max(through_, through); }

  bool started() const { return !lives_.empty(); }
  LogId log_of(RunId id) const { return lives_[id.life].log; }
  Nanos began_at(RunId id) const { return lives_[id.life].since; }  // Its life.

  // The first runs of the first life and of the latest.
  RunId first_life() const { return {0, lives_.front().run}; }
  RunId life_began() const { return {next_.life, lives_.back().run}; }

  // Whether the tap is known to have had an earlier log of the chain, and so packets that are unaccounted
  // for.
  bool restarted() const { return lives_.size() > 1 || tap::follows_another(log_of(next_)); }

  RunId next_id() const { return next_; }
  Nanos through() const { return through_; }
  Nanos offset() const { return offset_; }  // The latest.
  Nanos error() const { return error_; }

  Fifo<Entry>& runs() { return runs_; }
  const Fifo<Entry>& runs() const { return runs_; }

  // The run that is next to be matched, and a time that none of its packets precedes.
  RunId cursor() const { return runs_.empty() ? next_ : runs_.front().id; }
  Nanos cursor_time() const { return runs_.empty() ? through_ : runs_.front().first; }

  // The first run that may have a packet of `time` or later, or else the next one. And the first that has
  // only later ones.
  Past run_reaching(Nanos time) const;
  RunId run_after(Nanos time) const;
  Nanos end_of_runs_begun_by(Nanos time) const;
  void forget_past_before(RunId id);

  // The run's traces are in the stream, and the next one's follow at `after`.
  void note_seam(RunId id, Seam after);
  void set_first_seam(Seam seam) { next_seam_ = std::move(seam); }
  const Seam& seam_before(RunId id) const;
  size_t seam_bytes() const { return listed_free_ * sizeof(uint16_t); }

  // A run in full: null until the tap has answered, and empty if it no longer has it. Asks on first use.
  const std::vector<tap::Detail>* details(RunId id);
  bool has_details() const { return !details_.empty(); }
  void forget_details_before(RunId id);

  void ask_sums(RunId first, uint32_t count);
  void ask_unasked_sums();
  std::vector<tap::Question> take_questions() { return std::exchange(questions_, {}); }
  void answer(tap::Evidence evidence);

  // Drops the first run, which cannot be matched and which its tap no longer has in full.
  void pass_over(Seam after);
  std::optional<Spells::Spell> passed_over;  // The time of those runs, until it has its record.
  std::optional<RunId> first_passed_over;    // Its stream lacks their traces.

  Trouble trouble;
  RunId first_new_run;             // In a replay, the runs before it have packets that it does not see sent.
  bool has_gap = false;            // Part of what the tap logged was never read.
  std::unique_ptr<Untier> untier;  // From a witness's first run with ties on.

 private:
  struct Life {
    LogId log;
    uint64_t run;
    Nanos since;
  };

  std::vector<Life> lives_;
  RunId next_;
  Nanos through_ = kLongAgo;
  Nanos offset_ = 0;
  Nanos error_ = 0;
  Fifo<Entry> runs_;
  Fifo<Past> past_;
  RunId first_unseamed_;
  Seam next_seam_;
  size_t listed_free_ = 0;  // By the seams in `past_`.
  std::map<RunId, std::optional<std::vector<tap::Detail>>> details_;
  std::vector<tap::Question> questions_;
};

// Bounds on when a run's packets passed, from the bounds on the run and their times on the tap's clock.
struct DetailTimes {
  DetailTimes(const std::vector<tap::Detail>& details, Nanos first, Nanos last)
      : low(first - details.front().sighting.time), high(last - details.back().sighting.time) {}

  Nanos earliest(const tap::Detail& detail) const { return detail.sighting.time + low; }
  Nanos latest(const tap::Detail& detail) const { return detail.sighting.time + high; }

  Nanos low;
  Nanos high;
};

}  // namespace cw::verify

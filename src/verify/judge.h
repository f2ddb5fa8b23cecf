#pragma once

#include "verify/checkpoint.h"
#include "verify/copies.h"
#include "verify/notebook.h"
#include "verify/round.h"
#include "verify/sum_check.h"

namespace cw::verify {

// The reading of a round's MAC, and the verdicts that it is for.
struct Explanation {
  uint64_t first_verdict = 0;  // Counted from this verifier's first.
  uint64_t verdicts = 0;
  Reading reading;
};

// How far the tagger's packets have been dealt into blocks.
struct Progress {
  Nanos read = kLongAgo;      // On the tagger's clock: every carrier before this has been offered.
  Nanos wall_offset = 0;      // From the timeline.
  Nanos wall_error = 0;       // The most by which that may be wrong.
  Nanos listed = kLongAgo;    // On the tagger's clock: the manifest is complete up to this.
  uint64_t waiting = 0;       // Packets that it lists, and that have not been dealt.
  Nanos dealt = kLongAgo;     // As Assembler::dealt().
  Nanos resolved = kLongAgo;  // As Tally::resolved().
};

// Gives closed blocks their verdicts, in an order that a replay repeats, and tells the strays between them.
class Judge {
 public:
  struct Options {
    uint32_t settings_version;
    Mark mark;
    Nanos began;            // On the timeline. What is older is a replay.
    Nanos called_complete;  // As in ChainVerifier::Options.
  };

  Judge(const Evidence& evidence, const Options& options, Notebook& notebook, const Copies& copies,
        SumCheck& sums)
      : evidence_(evidence),
        options_(options),
        mark_(options.mark),
        notebook_(notebook),
        copies_(copies),
        sums_(sums) {}

  void open(Round round);

  // Whether an earlier owner gave verdicts to all the blocks of a log before this number.
  bool saved(LogId log, uint64_t end_number) const {
    return log == mark_.log && end_number <= mark_.next_block;
  }

  // As Round::find(). A block that has its verdict is nobody's home.
  std::optional<Home> find(std::optional<Tag> tag, Passing packet);

  // Appends verdicts until they have used up `room`, by bytes_at_most().
  void decide(const Progress& progress, size_t& room, std::vector<Verdict>& verdicts);

  // The log of a point below the tagger is lost for this time on the timeline. With `since_verdict`, so is
  // all since the last verdict. It may have been the only one to show an injection, so its tap gets a record.
  void note_gap(size_t point, Nanos from, Nanos until, bool since_verdict = false);
  bool has_gaps() const { return !gaps_.empty(); }

  // No block that has no verdict began before this time on the timeline.
  void note_idle(Nanos until, Nanos wall_offset);

  void prefetch() const { rounds_.prefetch(2); }

  const Mark& mark() const { return mark_; }
  bool idle() const { return rounds_.empty() && !has_gaps() && notebook_.first_strays() == nullptr; }
  size_t undecided() const;

  // Times on the timeline, among all that awaits a verdict: of the earliest first packet, and last packet.
  Nanos oldest_start() const;
  Nanos oldest_undecided() const;

  std::vector<Explanation> take_explanations() { return std::exchange(explanations_, {}); }

  std::optional<Nanos> mark_wall_offset;  // As in ChainVerifier.

 private:
  struct Gap {
    Nanos from;
    Nanos until;
    bool since_verdict;
  };

  // One call of decide().
  struct Sitting {
    Progress progress;
    size_t& room;
    std::vector<Verdict>& verdicts;
  };

  bool live() const { return options_.began > kLongAgo; }  // Capture files may never have had the sums.
  void date_mark(Nanos time, const Round& round);
  void span_both_clocks(Verdict& record, Nanos wall_offset) const;
  Nanos next_log_from() const;
  bool settled(Nanos reach, const Sitting& sitting) const;
  std::optional<Nanos> settle_notes(const Round& round, const ClosedBlock& block, const Sitting& sitting);
  void doubt_repeats(Notes& notes) const;
  void doubt_unblocked(Notes& notes) const;
  void doubt_unwatched(const Round& round, const ClosedBlock& block);
  void doubt_stand_ins(const Round& round, const ClosedBlock& block, Nanos reach);
  void tell(Verdict verdict, Sitting& sitting);
  void tell_gaps(Sitting& sitting);
  void tell_strays(Sitting& sitting);
  bool tell_as_stray(const Round& round, const ClosedBlock& block, Nanos reach, Sitting& sitting);
  void tell_findings(const Round& round, const ClosedBlock& block, const Notes& notes, Sitting& sitting);
  bool change_log(Round& lost, Sitting& sitting);
  bool tell_unlisted(Round& round, Sitting& sitting);
  bool decide_round(Round& round, Sitting& sitting);
  void close_log(const Round& next, Sitting& sitting);
  void tell_lost_blocks(const Round& next, Reason reason, Sitting& sitting);
  void skip_lost_blocks(Round& round, Sitting& sitting);
  bool decide_block(const Round& round, ClosedBlock& block, Nanos reach, Sitting& sitting);
  Verdict stray(Nanos first, Nanos last, Reason reason);

  const Evidence& evidence_;
  const Layout& layout_ = evidence_.layout;
  Options options_;
  Mark mark_;
  Notebook& notebook_;
  const Copies& copies_;
  SumCheck& sums_;
  Fifo<Round> rounds_;
  std::map<std::string, Gap> gaps_;  // By the name of the tap.
  uint64_t verdicts_given_ = 0;
  std::vector<Explanation> explanations_;
};

}  // namespace cw::verify

#pragma once

#include "base/delay_counts.h"
#include "verify/attribution.h"

namespace cw::verify {

// The reading of a round's MAC, and the verdicts that it is for.
struct Explanation {
  uint64_t first_verdict = 0;  // Counted from this verifier's first.
  uint64_t verdicts = 0;
  Reading reading;
};

// Gives closed blocks their verdicts, in an order that a replay repeats, and tells the strays between them.
//
// A block is clean only if the core has vouched for all its packets and its MAC is confirmed.
class Judge {
 public:
  struct Parts {
    const Layout& layout;
    Assembler& assembler;
    const Attribution& attribution;
    Strays& strays;
    ReplayedSends& sends;
  };

  Judge(uint32_t settings_version, const Mark& mark, const Parts& parts)
      : settings_version_(settings_version), mark_(mark), parts_(parts) {}

  // Appends verdicts until they have used up `room`, by bytes_at_most().
  void decide(const decide::Core& core, size_t& room, std::vector<Verdict>& verdicts);

  // A record that stands for a time in which the log of a tap below the tagger is lost, since that may have
  // been the only one to show an injection. The times are on the timeline. With `since_verdict`, it also
  // stands for all since the last verdict.
  Stray lost_log(const std::string& tap, Nanos from, Nanos until, bool since_verdict) const;

  // The tagger's log is read from this time on the timeline, which may be its cursor's.
  void note_start(Nanos since, bool resumes);

  // No block that has no verdict began before this time on the timeline.
  void note_idle(Nanos until, Nanos wall_offset);

  // The next block that ends after it counts it.
  void add(const recover::LinkTalk& talk) { link_talk_.push_back(talk); }

  // Another tagger's judge has given so many verdicts.
  void count_others(size_t verdicts) { verdicts_given_ += verdicts; }

  const Mark& mark() const { return mark_; }

  // Whether it has told a finding or a stray since the last call. A replay from before that would tell it
  // again.
  bool take_news() { return std::exchange(has_news_, false); }

  Told told() const { return told_; }

  // On the timeline: no closed block that awaits its verdict ended before this.
  Nanos oldest_undecided() const;

  std::vector<Explanation> take_explanations() { return std::exchange(explanations_, {}); }
  DelayCounts take_carry_delays() { return std::exchange(carry_delays_, {}); }

  std::optional<Nanos> mark_wall_offset;  // As in ChainVerifier.
  std::optional<Nanos> chains_clock;      // As in chain_clock.h, if the chain has several taggers.

 private:
  // One call of decide().
  struct Sitting {
    const decide::Core& core;
    size_t& room;
    std::vector<Verdict>& verdicts;
  };

  // Whether an earlier owner gave verdicts to all the blocks of a log before this number.
  bool saved(LogId log, uint64_t end_number) const {
    return log == mark_.log && end_number <= mark_.next_block;
  }

  bool is_settled(Cut cut, const decide::Core& core, const Block* also = nullptr) const;
  bool is_settled(const Round& round, const decide::Core& core) const;
  std::optional<Cut> early_end(const Round& round, const Block& block, const decide::Core& core) const;
  void decide_overdue(Round& round, Sitting& sitting);
  void date_mark(Nanos time, const Round& round);
  void span_both_clocks(Nanos& first, Nanos& last, Nanos wall_offset) const;
  void tell(Verdict verdict, Nanos wall_offset, Sitting& sitting);  // Of its dates.
  uint8_t tagger_of(const Verdict& verdict) const;
  void tell_stray(const Stray& stray, Sitting& sitting);
  void tell_strays(Sitting& sitting);
  void pass_over(const Round& round, Block& block);
  void change_log(Round& lost, Sitting& sitting);
  void close_log(const Round& next, Sitting& sitting);
  void tell_lost_blocks(const Round& next, Reason reason, Sitting& sitting);
  void skip_lost_blocks(Round& round, Sitting& sitting);
  bool decide_round(Round& round, Sitting& sitting);
  bool decide_next(Round& round, Sitting& sitting, std::optional<Cut> end = std::nullopt);
  void note_queued();
  bool awaits_mac(const Round& round, const Block& block) const;
  uint32_t take_link_talk(const Block& block);
  void tell_block(const Round& round, Block& block, Sitting& sitting);

  uint32_t settings_version_;  // Of the tagger's log that is being judged.
  Mark mark_;
  Parts parts_;
  Told told_;
  uint32_t lost_packets_ = 0;  // In blocks that were open when their log was lost. Its record counts them.
  bool has_news_ = false;
  uint64_t verdicts_given_ = 0;
  std::vector<Explanation> explanations_;
  DelayCounts carry_delays_;
  std::vector<recover::LinkTalk> link_talk_;
};

}  // namespace cw::verify

#pragma once

#include <memory>

#include "verify/carry.h"
#include "verify/checkpoint.h"
#include "verify/notes.h"
#include "verify/sum_check.h"

namespace cw::verify {

// A place in the tagger's stream.
struct Place {
  uint64_t trace = 0;
  RunId run;

  auto operator<=>(const Place&) const = default;
};

// A block whose packets are all accounted for.
struct ClosedBlock {
  static constexpr uint64_t kUnknownFlow = UINT64_MAX;  // It began before the log was read from.

  uint64_t flow = kUnknownFlow;
  uint64_t number = 0;
  tap::Closed closed;
  uint32_t policy_drops = 0;
  uint32_t policy_sends = 0;
  timing::Mac mac;
  std::unique_ptr<Connection> connection;
  std::unique_ptr<Notes> notes;
  std::shared_ptr<Carry> own_carry;
  bool miscounted = false;  // The packets that were found for it are not as many as the tagger says.
};

// Blocks that are judged together, in the order of the tagger's stream.
struct Case {
  enum class Type : uint8_t {
    kRound,
    kStrays,   // One block of ghosts that belong to no other.
    kRescued,  // The findings of a block that was open when the tagger's log was lost, as strays.
    kNewLog,   // The tagger's log before this is lost. No blocks.
  };

  Type type = Type::kRound;
  LogId log = 0;
  Place start;  // Before its first packet.
  Place end;    // After its last packet, in its last run.
  uint64_t first_number = 0;
  Nanos offset = 0;       // From the times of its blocks to the timeline.
  Nanos wall_offset = 0;  // From the same to the wall clock.
  Nanos last = 0;         // Of its last packet; for a new log, when it began.
  bool whole = true;      // False if any of its blocks has an unknown flow.
  std::vector<ClosedBlock> blocks;
  std::shared_ptr<Carry> carry;
  size_t decided = 0;
};

// The reading of a round's MAC, and the verdicts that it is for.
struct Explanation {
  uint64_t first_verdict = 0;  // Counted from this verifier's first.
  uint64_t verdicts = 0;
  Reading reading;
};

// How far the tagger's packets have been dealt into blocks.
struct Progress {
  Nanos read = kLongAgo;    // On the tagger's clock: every carrier before this has been offered.
  Nanos dealt = kLongAgo;   // On the timeline: every case before this has been opened.
  Nanos wall_offset = 0;    // From the timeline.
  Nanos listed = kLongAgo;  // On the tagger's clock: the manifest is complete up to this.
  uint64_t waiting = 0;     // Packets that it lists, and that have not been dealt.
};

// Gives closed blocks their verdicts, in an order that a replay repeats.
class Judge {
 public:
  Judge(const Layout& layout, uint32_t settings_version, const Mark& mark, Nanos began, bool rewound,
        SumCheck& sums)
      : layout_(layout),
        settings_version_(settings_version),
        mark_(mark),
        began_(began),
        rewound_(rewound),
        sums_(sums) {}

  // Whether an earlier owner gave verdicts to all the blocks of a log before this number.
  bool saved(LogId log, uint64_t end_number) const {
    return log == mark_.log && end_number <= mark_.next_block;
  }

  void open(Case opened);

  // The latest block of a flow, if it still needs its MAC confirmed.
  ClosedBlock* unconfirmed(uint64_t flow, uint64_t number);

  std::vector<Verdict> decide(const Progress& progress, size_t most_bytes);

  // The exit's log for this time on the timeline is lost. With `since_verdict`, so is all since the last
  // verdict.
  void note_exit_gap(Nanos from, Nanos until, bool since_verdict = false);
  bool has_exit_gap() const { return exit_gap_.has_value(); }

  // A round has come that an earlier owner judged, so it had dealt with all before.
  void forget_queued_strays();

  // The stream's indexes no longer line up with the earlier owner's.
  void forget_saved_strays() { mark_.next_trace = 0; }

  ReportedGhosts& reported() { return reported_; }
  void prefetch() const { cases_.prefetch(2); }

  const Mark& mark() const { return mark_; }
  bool idle() const { return cases_.empty() && !exit_gap_; }
  size_t undecided() const;
  std::optional<Place> oldest_start() const;
  Nanos oldest_undecided() const;  // The time, on the timeline, of the earliest last packet.
  std::vector<Explanation> take_explanations() { return std::exchange(explanations_, {}); }

 private:
  struct Gap {
    Nanos from;
    Nanos until;
    bool since_verdict;
  };

  bool live() const { return began_ > kLongAgo; }  // Capture files may never have had the sums.
  bool may_be_old(Nanos dealt) const;
  void record_exit_gap(Nanos wall_offset, std::vector<Verdict>& verdicts);
  bool decide_round(Case& round, const Progress& progress, size_t& room, std::vector<Verdict>& verdicts);
  std::optional<Verdict> decide_block(const Case& round, ClosedBlock& block, const Progress& progress);
  void add_stray_beside(const Case& round, const Notes& notes, std::vector<Verdict>& verdicts);
  Verdict stray_of_no_packets(Nanos first, Nanos last, Reason reason);
  bool decide_strays(Case& strays, std::vector<Verdict>& verdicts);
  void close_log(const Case& next, Reason reason, std::vector<Verdict>& verdicts);
  Verdict describe(const Case& within, const ClosedBlock& block) const;

  const Layout& layout_;
  uint32_t settings_version_;
  Mark mark_;
  Nanos began_;  // On the timeline. What is older is a replay.
  bool rewound_;
  SumCheck& sums_;
  Fifo<Case> cases_;
  std::optional<Gap> exit_gap_;
  ReportedGhosts reported_;
  uint64_t verdicts_given_ = 0;
  std::vector<Explanation> explanations_;
};

}  // namespace cw::verify

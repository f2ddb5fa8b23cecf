#pragma once

#include "base/runtime.h"
#include "timing/harm_expiry.h"
#include "verify/outbox.h"
#include "verify/step.h"

namespace cw::verify {

// A chain's list in the ledger, for as long as one claim to it holds. It adds the verdicts, and saves with
// them what a replay needs.
class ChainList {
 public:
  // The list must outlive its appends, as an Outbox must.
  static std::unique_ptr<ChainList> open(Runtime& runtime, VerdictSink& sink, const pb::Chain& settings,
                                         const SavedChain& saved, Outbox::Hooks hooks);

  // How far the chain has come.
  struct Progress {
    Nanos decided;     // Without the verdicts that are being added.
    uint64_t packets;  // All that it has read.
  };

  // Call it after each step of the verifier. Returns whether the mark has passed any block.
  bool add(Step step, ChainVerifier& verifier, const Progress& progress);

  // Saves a CoarseVerifier's report. It names the verdict, which is a stray. The mark must have a log.
  void add_count(std::optional<Verdict> verdict, std::vector<Counted> counted,
                 std::span<const Counted> continuing, ToldDrops told_drops, Nanos decided,
                 std::vector<EnteredCount> entered);

  bool checkpoint_due(const Progress& progress) const;  // With the next verdicts.

  // Saves Mark::wasted_seconds, if it has changed and the ledger is keeping up.
  void set_wasted(uint32_t seconds, Nanos decided);

  // The chain was added no later than this, on the timeline.
  Nanos added_by() const { return added_by_; }

  // Hands that on to the next owner, until the tagger's first log is in the mark.
  void save_age(Nanos decided);

  // Ends the list of a removed chain with a record for all that has no verdict.
  void close(uint32_t settings_version, Nanos decided);
  bool closed() const { return mark_.next_block == Mark::kAllBlocks; }

  const Mark& mark() const { return mark_; }

  // One from which a replay can go on to the mark, unless the logs are to be read from the present.
  const Checkpoint& checkpoint() const { return checkpoint_; }
  void set_checkpoint(Checkpoint checkpoint) { checkpoint_ = std::move(checkpoint); }
  bool skipping() const { return skipping_; }
  void skip() { skipping_ = true; }

  // They are saved with each checkpoint. One is due at once if `doubt_until` is new, since the saved note
  // would make a next owner take that standstill for a later one.
  const ClockNote& clocks() const { return clocks_; }
  void set_clocks(ClockNote clocks, Nanos doubt_until);

  // An old note dates the mark poorly, so from this time on add() saves one with no verdict.
  Nanos note_due() const;

  // What was saved cannot be true. The chain goes on from the present without it.
  void forget_mark(const pb::Chain& settings);
  void forget_checkpoint();

  // Takes the time from a mark that differs in nothing else, to be saved with the next verdict.
  void set_last_time(Nanos time) { mark_.last_time = time; }

  // Keeps the shortest harmful hold under this `max_delay` until it expires, to be saved with the next
  // verdict.
  void note_harm(timing::Harm harm, uint32_t max_delay_us);

  const Outbox& outbox() const { return outbox_; }
  Nanos claimed_at() const { return claimed_at_; }

 private:
  ChainList(Runtime& runtime, Outbox outbox, Nanos note_every)
      : runtime_(runtime), outbox_(std::move(outbox)), note_every_(note_every) {}

  Runtime& runtime_;
  Outbox outbox_;
  Nanos note_every_;
  Nanos claimed_at_ = runtime_.now();
  Nanos added_by_ = claimed_at_;
  Mark mark_;
  timing::HarmExpiry harm_expiry_;
  Checkpoint checkpoint_;
  ClockNote clocks_;
  size_t saved_readings_ = 0;  // In the last note that was saved.
  Nanos doubt_until_ = kLongAgo;
  bool skipping_ = false;

  // When a checkpoint was last saved.
  struct {
    Nanos time = kLongAgo;
    uint64_t packets = 0;
    uint64_t sequence = 0;
    size_t bytes = 0;
    Nanos doubt_until = kLongAgo;
    int64_t behind = 0;  // As in its note's first reading.
  } last_;
};

}  // namespace cw::verify

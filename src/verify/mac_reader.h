#pragma once

#include "chain.pb.h"
#include "timing/overflow_watch.h"
#include "verify/fifo.h"
#include "verify/fold_board.h"
#include "verify/guest_carry.h"
#include "verify/legacy_lanes.h"
#include "verify/spell_carry.h"

namespace cw::verify {

// What a verifier has to tell a chain's tagger.
struct Feedback {
  std::vector<timing::Report> reports;  // Oldest first.
  timing::Harm harm;                    // If it has just been proved.
  bool urgent = false;                  // A MAC may be lost if they wait for the next poll.
};

// Recomputes the MACs of one log of a tagger, and reads each from the timing of the packets that follow it.
//
// For each run in order: read(); then, if it closes blocks, add_block() for each; then, if it ends a round,
// end_round(). After each pass over the logs: catch_up().
class MacReader {
 public:
  // With no board, no folded round is confirmed.
  explicit MacReader(const pb::Chain& chain, FoldBoard* board = nullptr);

  // Forgets all that it has read. The second is for a log of other settings.
  void begin_log(LogId log);
  void begin_log(LogId log, const pb::Chain& chain);

  // The arguments are the run's. `traces` are what was found for it, as in TimedRun. One with no exit time
  // gives no evidence, and a wrong one only costs some.
  void read(const tap::Manifest& manifest, uint32_t count, Nanos first, Nanos last,
            std::span<const recover::Trace> traces);

  // The count and the sum are of the packets that were found for the block.
  void add_block(uint64_t flow, uint64_t number, uint32_t packets, uint64_t digest_sum);

  // Some block of the round was not found whole, so its MAC will be wrong.
  void spoil_round() { spoiled_ = true; }

  // Begins the Carry of the round that ends with that run. Unless it is a guest's, that ends the one before.
  std::shared_ptr<Carry> end_round(const tap::Round& round, uint64_t run = 0);

  // Goes on with MACs that have waited for a guest or an answer.
  void catch_up();

  // Lets the guests know what they can still hope for.
  void note_progress(const TimingProgress& progress);

  // For the tagger. Each needs an answer in the end, if only an empty one.
  std::optional<tap::Question> take_question();
  void answer(const tap::Evidence& evidence);

  Feedback take_feedback();

  // What the MACs of the rounds that end before this run have taught of the path, for a replay to begin with.
  // It is empty if nothing.
  std::string lesson_before(LogId log, uint64_t run) const;
  void inherit(std::string_view lesson);  // Before the first log. One that is damaged is ignored.

 private:
  // The model of the path once the MAC of the round that ends with `run` had been read. Only a later round
  // may use it: a bet is fair only if its stakes owe nothing to the symbols that it is on.
  struct Lesson {
    LogId log = 0;
    uint64_t run = 0;
    std::string path;  // A byte for `last_showed_`, and the model.
  };

  struct Queued {
    std::shared_ptr<SpellCarry> carry;
    bool spoiled;
    uint64_t run;
  };

  // The packets since the last round.
  struct Passage {
    Nanos first = kForever;
    uint64_t sent = 0;
    uint32_t delivered = 0;  // It stops counting once they are plenty.
  };

  void note_passage(uint32_t packets, Nanos first, std::span<const recover::Trace> traces);
  void note_losses(const TimedRun& run);
  void report_passage(uint64_t round);
  void add_report(const timing::Report& report);
  void begin(const Queued& queued);
  void finish(const Queued& queued);
  void note_report(const SpellCarry& carry);

  timing::Keys keys_;
  uint32_t version_;
  uint32_t mac_bits_;
  uint32_t max_delay_us_;
  bool may_be_held_;
  LogId log_ = 0;
  Nanos last_ = kLongAgo;  // When the last packet reached the tagger.
  timing::RoundMac mac_;
  bool spoiled_ = false;
  Passage passage_;
  FoldBoard* board_;
  std::optional<FoldBoard::Desk> desk_;

  // They are read in order, each with what the one before taught. There are several only while a host's
  // awaits an answer.
  Fifo<Queued> carries_;
  std::shared_ptr<const SpellCarry> sending_;  // The newest, whose spells may go on after it has been read.
  std::array<std::weak_ptr<GuestCarry>, timing::kMostFolds> last_guests_;  // Newest first.
  timing::OverflowWatch overflows_;
  std::unique_ptr<timing::PathModel> path_;  // Null until a round ends.
  std::unique_ptr<LegacyLanes> legacy_;      // Null unless the manifest is an old one.
  std::vector<Lesson> lessons_;              // The last few of this log.
  Lesson inherited_;                         // Until it is used.
  Feedback feedback_;
  timing::Report reported_;
  bool last_showed_ = false;
  bool warned_ = false;  // Of this MAC, urgently.
};

}  // namespace cw::verify

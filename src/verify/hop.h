#pragma once

#include <memory>

#include "verify/leftovers.h"
#include "verify/loose_streams.h"
#include "verify/run_guess.h"
#include "verify/run_matcher.h"

namespace cw::verify {

// Rebuilds what passed one point from what passed the next, and lists the differences. It judges nothing.
//
// Nearly every run is simply the next packets below, and costs one sum. Only a run that is not, or that has
// copies, is read in full from its tap, so evidence follows the differences and not the traffic.
class Hop {
 public:
  Hop(const HopEnds& ends, Evidence& evidence)
      : ends_(ends),
        evidence_(evidence),
        differences_(evidence.hops[ends.point]),
        leftovers_(ends_, differences_),
        arrears_(evidence, ends.point),
        loose_(evidence, ends.point),
        may_drop_(evidence.layout.may_drop(ends.point)) {}
  Hop(const Hop&) = delete;
  Hop& operator=(const Hop&) = delete;

  void begin();

  // Returns whether it stopped early, to let the differences so far be dealt with.
  bool advance();

  Nanos listed_through() const { return leftovers_.listed_through(); }

  const HopEnds& ends() const { return ends_; }

 private:
  void ask_ahead();
  void set_old_aside();
  void set_returned_aside();
  PointLog::Seam seam();
  void find_spares();
  bool match_run();
  Fit fit(Guess& guess);
  bool ends_too_soon(const Guess& guess) const;
  bool takes_anothers_copy(const Guess& guess) const;
  bool match_in_full();
  bool match_without_details();
  bool note_stand_ins(const Guess& guess);
  bool note_stand_ins(const RunMatcher& matcher);
  void accept_guess(const Guess& guess);
  void accept_matches(const std::vector<tap::Detail>& details, const RunMatcher& matcher);
  void take_back(Trace& trace, const Sighting& sent);
  void accept_cut(const std::vector<uint64_t>& places);
  void take(uint64_t place);
  bool is_dense() const;
  bool is_flooded(Nanos crossed_by) const;
  void shed(const tap::Detail& detail, const DetailTimes& times, Shed::Batch& batch);
  void list_shed(Shed::Batch batch, const tap::Detail& last, uint64_t first_position);
  void push_trace(const Missing& missing, Ref ref);
  void lose(Missing missing, bool blocked, bool replaced = false);
  void overtake(Digest digest, Nanos seen);
  bool is_in_order(const RunMatcher& matcher) const;
  void end_run(Certainty certainty, bool in_order = false);

  HopEnds ends_;
  Evidence& evidence_;
  Differences& differences_;
  Leftovers leftovers_;
  Arrears arrears_;
  LooseStreams loose_;
  bool may_drop_;

  PointLog::Seam first_seam_;  // In a replay, what the runs before it took is not its own runs' to take.
  uint64_t set_aside_ = 0;
  uint64_t returned_ = 0;  // The next one for set_returned_aside().

  std::vector<uint64_t> free_;   // The traces that the last seam listed, rising.
  uint64_t free_until_ = 0;      // The next one for seam() to look at.
  uint64_t after_unlisted_ = 0;  // The trace after the last free one that it had no room for.

  std::unique_ptr<RunMatcher> matcher_;  // For the first run of `up`, while it waits.
  uint64_t first_free_ = 0;              // No trace before it can be in that run.
  uint64_t after_taken_ = 0;             // The trace after the last one taken.
  uint64_t looked_at_ = 0;               // The next one for find_spares().
  size_t read_ahead_ = 0;                // Grows while run after run has to be read in full.
  RunId looked_ahead_;                   // The next one for ask_ahead().
  RecentDigests recent_;
  QuickStreams quick_;
  std::optional<Nanos> delay_;  // To the exit, of the last packet of a run.

  // How the last run ended.
  struct {
    Nanos last = kLongAgo;
    std::optional<Digest> digest;
    bool arrived = true;
  } last_run_;

  Nanos dense_until_ = kLongAgo;

  uint64_t found_ = 0;       // The packets of all runs so far that were found below.
  uint64_t overtakers_ = 0;  // Those of them that came while one was missing, and repeat no recent one.
  std::array<Digest, 16> last_overtakers_{};
  uint64_t overtaken_ = 0;  // The first missing packet that nothing has overtaken.
};

}  // namespace cw::verify

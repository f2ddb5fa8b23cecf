#pragma once

#include "verify/assembler.h"
#include "verify/checkpoint.h"

namespace cw::verify {

// Keeps the place from which another verifier would take up the chain, and takes up an earlier one's.
//
// A replay reads each point from a little earlier than the one above, and sets the packets in between aside.
// So the only differences that it invents are extra packets, all in runs that the checkpoint calls told. The
// place moves only forward, and only to well before everything that still awaits a verdict.
class ReplayPoint {
 public:
  ReplayPoint(Evidence& evidence, Notebook& notebook, Copies& copies, Tally& tally, Checkpoint saved)
      : evidence_(evidence), notebook_(notebook), copies_(copies), tally_(tally), saved_(std::move(saved)) {}

  const Checkpoint& saved() const { return saved_; }

  // Takes up the saved cursor at a point's first start. Returns whether the log goes on from it.
  bool resume(size_t point, const tap::LogStart& start, Nanos offset);

  // Call it once all points have started.
  void begin(Nanos began);

  // Moves as far as it can. All that is earlier than `undecided` has been told.
  void advance(Fifo<Cut>& cuts, Nanos undecided);

  // Returns whether a point's cursor has gone to a new log. With `only_tagger` no other's does.
  bool follow_new_logs(bool only_tagger);

  Checkpoint checkpoint() const;

 private:
  void resume_losses(size_t point);
  bool move_to(const Cut& cut, Nanos time, Nanos undecided);
  void save_debts(size_t point, Cursor& cursor) const;
  PointLog::Seam seam_of(size_t hop) const;
  bool came_slowly(const Missing& missing) const;
  void save_seam(size_t hop, const PointLog::Seam& seam, Cursor& cursor) const;
  void save_losses(size_t hop, const PointLog::Seam& seam, Cursor& cursor) const;

  Evidence& evidence_;
  Notebook& notebook_;
  Copies& copies_;
  Tally& tally_;
  Checkpoint saved_;

  std::vector<PointLog::Past> cursors_;
  std::vector<RunId> new_runs_;
  Copies::Spanning spanning_;
  Nanos earliest_ = kLongAgo;  // No packet after the cursors is earlier than this.
  Points resumed_ = 0;
  bool fresh_ = false;  // Some log did not go on from its saved cursor.
};

}  // namespace cw::verify

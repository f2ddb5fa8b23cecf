#pragma once

#include <vector>

#include "timing/path_model.h"
#include "timing/spells.h"
#include "timing/wealth.h"

namespace cw::timing {

// Tests whether the packets' timing carries one given MAC. Times are in microseconds.
//
// It bets on when the gate opened for each packet. The stakes come from the packet's exit time and from the
// symbols of earlier bets, never from the symbols bet on, and are paid at those symbols' true odds. No cell
// is drawn twice. So unless the exit times depend on this very MAC, every bet is fair, whoever chose them and
// whatever the manifest says. docs/internals/timing.md has the proof.
class Reader {
 public:
  // `path` is what earlier MACs taught.
  Reader(const Mac& mac, double bits, const PathModel& path);

  // Packets reached the tagger in the cell that begins at `start`, and the one before them at `last`.
  void arrive(const Plan& plan, int64_t start, int64_t last);

  // One of them reached the exit. Only the first of each cell counts. Returns whether it had been held.
  bool deliver(const PathModel::Exit& exit);
  bool awaits_delivery() const { return !drawn_.empty(); }

  bool confirmed() const { return wealth_.reaches(goal_); }
  double bits() const { return wealth_.bits(); }
  double sent_bits() const { return spells_.sent_bits(); }
  const PathModel& path() const { return path_; }

  // How much later than the MAC says the last packet reached the exit.
  int64_t last_error() const { return last_error_; }

 private:
  // A cell whose symbol no bet has seen.
  struct Drawn {
    int64_t start;
    uint32_t odds;
  };

  int64_t leaving_time(int64_t opens) const;
  double cut_share() const;
  double likelihood_if_cut(int64_t opens, const PathModel::Exit& exit) const;
  double likelihood(int64_t opens, const PathModel::Exit& exit) const;
  double payoff(const PathModel::Exit& exit) const;
  void reveal();

  Spells spells_;
  Plan plan_;
  std::vector<Drawn> drawn_;      // Since the last bet, and late enough to hold the newest cell's packets.
  int64_t start_ = Gate().last;   // Of the newest cell.
  int64_t known_ = Gate().opens;  // When the gate opens, by the symbols that the stakes may use.
  int64_t last_error_ = 0;
  Wealth wealth_;
  double goal_;
  PathModel path_;
};

}  // namespace cw::timing

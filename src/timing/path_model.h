#pragma once

#include <array>
#include <optional>

#include "packet/sighting.h"
#include "timing/usual_delay.h"

namespace cw::timing {

// Learns when a path delivers a packet that left the tagger at a given time. Times are in microseconds, and
// the two clocks may differ by any offset that changes slowly.
//
// It mixes seven guesses at the packet's delay: the usual one, any recent one, the last packet's, that less
// what a queue has drained since, that of the last packet of its connection, that it was queued right behind
// the packet before, and that it met a stall. It learns how far to trust each, apart for each length of pause
// before the packet, and for whether the one before was late.
class PathModel {
 public:
  // A packet at the exit.
  struct Exit {
    int64_t time = 0;
    int64_t ahead = 0;  // When the packet before it in the tagger's order got there.
    Tag tag = 0;
  };

  PathModel();

  // The density of the exit time, had the packet left the tagger at `left`. It is always above 0.
  float likelihood(int64_t left, const Exit& exit) const;

  // Call it in the tagger's order.
  void learn(int64_t left, const Exit& exit);

  // Of exit time less leaving time: its usual value, and its standard deviation. Stalls are left out.
  std::optional<int64_t> usual_delay() const;
  std::optional<uint32_t> noise_us() const { return usual_.noise_us(); }
  bool is_rough() const { return usual_.is_rough(); }

  // The share of spells that the tagger ends early, since they have filled their room. That is most or none,
  // and it takes a few to show which, so it is not written. `ratio` is how much likelier a cut makes the exit
  // time of a spell's first packet.
  double cut_share() const;
  void learn_cut(double ratio);

  // A few hundred bytes in place of 7 KB: weights are rounded to 3%, and the smallest are left out, as are
  // the connections if there are many. Any bytes are read as a model whose densities are finite and above 0.
  void write(Writer& out) const;
  static PathModel read(cw::Reader& in);

  static constexpr size_t kScales = 12;  // Widths of bell curve round each guess.

 private:
  enum Guess : uint8_t { kUsual, kLast, kConnection, kQueued, kDraining, kCentredGuesses };
  static constexpr size_t kRecent = kCentredGuesses * kScales;  // The places of the other two guesses.
  static constexpr size_t kStalled = kRecent + 1;
  static constexpr size_t kPauses = 6;
  static constexpr size_t kContexts = 3 * kPauses;
  static constexpr size_t kBins = 128;
  static constexpr int kBinShift = 7;
  static constexpr double kSurestOfCuts = 64;

  using Terms = std::array<float, kStalled + 1>;

  // How many packets each term has explained lately.
  struct Trust {
    Terms counts;
    float total;
  };

  struct Remembered {
    Tag tag = 0;
    uint32_t delay = 0;  // Wraps.
  };

  static const std::array<Trust, kContexts>& priors();
  size_t context(int64_t left, const Exit& exit) const;
  float weigh(int64_t left, const Exit& exit, Terms& terms) const;
  float recent_density(int64_t delay) const;
  void remember(int64_t delay, int64_t pause);
  int64_t drained(int64_t left) const;

  std::array<Trust, kContexts> trust_;  // For a new connection, a known one, and behind a late packet.
  std::array<float, kBins> recent_{};   // A histogram of the delays, which wraps.
  float recent_total_ = 0;
  std::array<Remembered, 256> connections_{};
  int64_t last_left_ = 0;
  int64_t last_delay_ = 0;
  UsualDelay usual_;
  float drain_ = 0.5;                        // The delay that a queue sheds in each microsecond.
  double cutting_odds_ = 1 / kSurestOfCuts;  // That most spells are cut.
};

}  // namespace cw::timing

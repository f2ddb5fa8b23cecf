#pragma once

#include <array>
#include <optional>

#include "packet/sighting.h"

namespace cw::timing {

// Learns when a path delivers a packet that left the tagger at a given time. Times are in microseconds, and
// the two clocks may differ by any offset that changes slowly.
//
// It mixes five guesses at the packet's delay: the usual one, any recent one, the last packet's, that of the
// last packet of its connection, and that it was queued right behind the packet before. It learns how far to
// trust each, apart for each length of pause before the packet.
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

  // Of exit time less leaving time: its usual value, and its standard deviation.
  std::optional<int64_t> usual_delay() const;
  std::optional<uint32_t> noise_us() const;

  static constexpr size_t kScales = 12;  // Widths of bell curve round each guess.

 private:
  enum Guess : uint8_t { kUsual, kLast, kConnection, kQueued, kCentredGuesses };
  static constexpr size_t kRecent = kCentredGuesses * kScales;  // The place of the fifth guess.
  static constexpr size_t kPauses = 6;
  static constexpr size_t kBins = 128;
  static constexpr int kBinShift = 7;

  using Terms = std::array<float, kRecent + 1>;

  // How many packets each term has explained lately.
  struct Trust {
    Terms counts;
    float total;
  };

  struct Remembered {
    Tag tag = 0;
    uint32_t delay = 0;  // Wraps.
  };

  static const std::array<Trust, 2 * kPauses>& priors();
  size_t context(int64_t left, const Exit& exit) const;
  float weigh(int64_t left, const Exit& exit, Terms& terms) const;
  float recent_density(int64_t delay) const;
  void remember(int64_t delay, int64_t pause);
  void follow(int64_t delay);

  std::array<Trust, 2 * kPauses> trust_;  // For a new connection, and then for a known one.
  std::array<float, kBins> recent_{};     // A histogram of the delays, which wraps.
  float recent_total_ = 0;
  std::array<Remembered, 256> connections_{};
  int64_t last_left_ = 0;
  int64_t last_delay_ = 0;
  int64_t usual_ = 0;
  float deviation_;  // The mean distance from `usual_`.
  uint32_t samples_ = 0;
  int strays_ = 0;  // Samples in a row that were far from `usual_`.
};

}  // namespace cw::timing

#pragma once

#include <functional>
#include <optional>

#include "base/time.h"

namespace cw::kernel {

// Compares what one hook's program has counted with what its link has delivered. Time is watched only once
// the two agree, or the difference is shown to be a backlog: it has fallen, as a bypass's never does, and
// nothing stood before the program that could have taken a frame.
class Balance {
 public:
  // A difference is believed once it has lasted this long and for this many samples. Until then it may be
  // frames on their way between the two counters.
  static constexpr Nanos kSettling = 500 * kMillisecond;
  static constexpr int kSamples = 5;

  struct Sample {
    Nanos time = 0;  // Before any of these was read.
    uint64_t seen_before = 0;
    uint64_t delivered = 0;
    uint64_t seen_after = 0;
    bool is_first = false;  // Nothing has stood between the link and the program since the last sample.
  };

  // How many frames wait in a queue behind the hook.
  using Queued = std::function<uint64_t()>;

  // Unless it is `exact`, the link's counter may lag, or count otherwise. Then it shows only frames that flow
  // while the program sees none.
  Balance(bool exact, Nanos watched_through) : exact_(exact), through_(watched_through) {}

  // If frames have got past the program, returns the time since which they may have, up to the sample's.
  std::optional<Nanos> add(const Sample& sample, const Queued& queued);

  // All time up to this was watched, or has been returned by add().
  Nanos through() const { return through_; }

  // Only then does add() ask whether the program is first.
  bool shows_surplus(const Sample& sample) const {
    return static_cast<int64_t>(sample.delivered - sample.seen_after) > base_;
  }

  // Whether it waits for more samples to decide something.
  bool is_in_doubt() const { return opening_ < kSamples || doubts_ > 0 || deficit_.has_value(); }

 private:
  std::optional<Nanos> add_exact(const Sample& sample, const Queued& queued);
  std::optional<Nanos> add_rough(const Sample& sample, const Queued& queued);
  void write_off_losses(Nanos time, int64_t surplus, const Queued& queued);
  Nanos settle(Nanos time);

  bool exact_;
  Nanos through_;
  std::optional<Sample> last_;
  int64_t base_ = 0;  // How many more may have been delivered than seen.
  int opening_ = 0;   // The first kSamples set that, since any one may catch a frame on its way.
  int doubts_ = 0;    // Samples since `through_` that showed more.

  int64_t last_surplus_ = INT64_MIN;
  bool was_first_ = true;  // In every sample since the two last agreed.

  // The samples since the last that did not show fewer.
  struct Deficit {
    Nanos since = 0;
    int samples = 0;
    int64_t surplus = 0;  // Their greatest.
  };
  std::optional<Deficit> deficit_;
};

}  // namespace cw::kernel

#pragma once

#include <cstdint>
#include <optional>

#include "base/wire.h"

namespace cw::timing {

// A path's delay and its noise while nothing on it stands still. Times are in microseconds.
//
// A stall only ever adds delay, and it ends. So a late packet counts for nothing, unless all have been late
// for longer than a stall lasts: the path or a clock has then changed.
class UsualDelay {
 public:
  // `pause` is the time since the packet before left the tagger.
  void add(int64_t delay, int64_t pause);

  bool known() const { return samples_ > 0; }
  int64_t value() const { return usual_; }
  std::optional<uint32_t> noise_us() const;  // The standard deviation.

  // Noise does not explain it.
  bool is_late(int64_t delay) const { return static_cast<float>(delay - usual_) > reach(); }

  // It has much noise, or many of its packets are late.
  bool is_rough() const;

  // All but a streak of late or early packets. No bytes are read as a number that add() could not give.
  void write(Writer& out) const;
  static UsualDelay read(cw::Reader& in);

 private:
  float reach() const;
  void wait_out(int64_t delay, int64_t pause);
  void follow(int64_t delay);

  int64_t usual_ = 0;
  float deviation_ = 200;  // The mean distance from `usual_`.
  uint32_t samples_ = 0;
  float late_share_ = 0;

  // Of the latest packets in a row that were late, or early.
  int late_ = 0;
  int64_t late_for_ = 0;
  int64_t least_late_ = 0;
  int early_ = 0;
};

}  // namespace cw::timing

#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace cw::timing::legacy {

// Measures a path from the packets whose time at the tagger the verifier knows: the ends of runs.
class PathMeter {
 public:
  // `sent` is on the tagger's clock, and `exit_time` on the clock that the decoders are given.
  void observe(Nanos sent, Nanos exit_time);

  // The usual `exit_time - sent` of late, for Decoder::expect_delay().
  std::optional<Nanos> usual_delay() const { return samples_ > 0 ? std::optional(usual_) : std::nullopt; }

 private:
  void observe_step(Nanos step, Nanos elapsed);
  void follow_delay(Nanos delay);

  uint64_t samples_ = 0;
  Nanos last_sent_ = 0;
  Nanos last_delay_ = 0;
  Nanos usual_ = 0;
  int strays_ = 0;  // Samples in a row that were far from `usual_`.
  double mean_step_ = 250 * kMicrosecond;
};

}  // namespace cw::timing::legacy

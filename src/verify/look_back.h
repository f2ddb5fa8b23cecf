#pragma once

#include "verify/evidence.h"

// A run's sum ignores order, so a hop may give a packet the arrival of an earlier copy in the same run, and
// the hop above may do so again. These two say how far that can go. Each is the other's inverse.
namespace cw::verify {

inline constexpr Nanos kLongestLookBack = tap::kMaxRunTime;

// A packet that was sent at this time may have been taken for any copy that was still seen at the time
// returned.
inline Nanos look_back(const Evidence& evidence, Nanos sent) {
  Nanos seen = sent;
  for (size_t point = 1; point < evidence.layout.exit(); ++point)
    seen = std::min(seen, evidence.logs[point].run_reaching(seen).first);
  return std::max(seen, sent - kLongestLookBack);
}

// No packet sent after the time returned can be taken for one that was last seen at this time. It is kForever
// until the logs have been read that far.
inline Nanos look_ahead(const Evidence& evidence, Nanos seen) {
  Nanos sent = seen;
  for (size_t point = evidence.layout.exit() - 1; point > 0; --point) {
    if (evidence.logs[point].through() <= sent) return kForever;
    sent = std::clamp(evidence.logs[point].end_of_runs_begun_by(sent), sent, seen + kLongestLookBack);
  }
  return sent;
}

}  // namespace cw::verify

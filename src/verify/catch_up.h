#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace cw::verify {

// Tells a chain that is working off its backlog, however large, from one that never will.
class CatchUp {
 public:
  static constexpr Nanos kFarBehind = 10 * kSecond;
  static constexpr Nanos kTrial = 10 * kSecond;
  static constexpr Nanos kLeastGain = kTrial / 20;

  // Call it a few times a second, with how far the chain is decided. Time counts against the chain only while
  // it is far behind and has more to do than it can. Says yes when a trial ends without the least gain.
  bool hopeless(Nanos now, Nanos decided, bool overworked) {
    const Nanos step = std::min(now - std::exchange(looked_at_, now), kLongestStep);
    if (decided > now - kFarBehind || (from_ <= kLongAgo && decided > kLongAgo)) begin(decided);
    if (overworked) tried_ += step;
    if (tried_ < kTrial) return false;
    const bool gained = decided >= from_ + tried_ + kLeastGain;
    begin(decided);
    return !gained;
  }

 private:
  static constexpr Nanos kLongestStep =
      kSecond;  // A longer one had the chain set aside, or the process paused.

  void begin(Nanos decided) {
    from_ = decided;
    tried_ = 0;
  }

  Nanos looked_at_ = 0;
  Nanos from_ = kLongAgo;
  Nanos tried_ = 0;
};

}  // namespace cw::verify

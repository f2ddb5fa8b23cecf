#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace cw::verify {

// Tells a chain that is working off its backlog, however large, from one that never will.
//
// Each new owner begins a replay afresh. So the time that the chain has worked with nothing to show for it
// passes from one to the next, or frequent faults would keep it from ever getting a verdict.
class CatchUp {
 public:
  static constexpr Nanos kFarBehind = 10 * kSecond;
  static constexpr Nanos kTrial = 10 * kSecond;
  static constexpr Nanos kLeastGain = kTrial / 20;
  static constexpr Nanos kMostWasted = 15 * kSecond;

  explicit CatchUp(Nanos wasted = 0) : wasted_(wasted) {}

  // Call it a few times a second, with how far the chain is decided. Time counts against the chain only while
  // it is far behind and has more to do than it can. Says yes when a trial ends without the least gain.
  bool hopeless(Nanos now, Nanos decided, bool overworked) {
    const Nanos step = std::min(now - std::exchange(looked_at_, now), kLongestStep);
    if (decided > now - kFarBehind) wasted_ = 0;
    if (decided > now - kFarBehind || (from_ <= kLongAgo && decided > kLongAgo)) begin(decided);
    if (!overworked) return false;
    tried_ += step;
    wasted_ += step;
    if (tried_ < kTrial && wasted_ < kMostWasted) return false;
    const bool gained = tried_ >= kTrial && decided >= from_ + tried_ + kLeastGain;
    begin(decided);
    wasted_ = 0;
    return !gained;
  }

  // A block has got its verdict, or a record for it.
  void note_block() { wasted_ = 0; }
  Nanos wasted() const { return wasted_; }

 private:
  static constexpr Nanos kLongestStep =
      kSecond;  // A longer one had the chain set aside, or the process paused.

  void begin(Nanos decided) {
    from_ = decided;
    tried_ = 0;
  }

  Nanos wasted_;
  Nanos looked_at_ = 0;
  Nanos from_ = kLongAgo;
  Nanos tried_ = 0;
};

}  // namespace cw::verify

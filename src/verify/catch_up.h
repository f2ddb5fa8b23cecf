#pragma once

#include <algorithm>
#include <map>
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

  // Packets that a tagger sent by then have been read, and wait until the chain has worked through that time.
  void note_read(Nanos time, uint64_t packets) { waiting_[time - time % kGrain + kGrain] += packets; }
  void note_worked(Nanos through) { waiting_.erase(waiting_.begin(), waiting_.upper_bound(through)); }

  // Call it a few times a second, with how far the chain is decided and how far its logs are read. Time
  // counts against the chain only while it is far behind and has more to do than it can. Says yes when a
  // trial ends with no gain. A burst that is over may take longer than it lasted, so to halve the packets
  // that wait is a gain too.
  bool hopeless(Nanos now, Nanos decided, bool overworked, Nanos read = kLongAgo) {
    const Nanos step = std::min(now - std::exchange(looked_at_, now), kLongestStep);
    if (decided > now - kFarBehind) wasted_ = 0;
    if (decided > now - kFarBehind || (from_ <= kLongAgo && decided > kLongAgo)) begin(decided);
    if (!overworked) return false;
    tried_ += step;
    wasted_ += step;
    if (tried_ < kTrial && wasted_ < kMostWasted) return false;
    const bool has_halved = read > now - kLongestUnread && 2 * waiting() < waited_;
    const bool gained = tried_ >= kTrial && (decided >= from_ + tried_ + kLeastGain || has_halved);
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

  static constexpr Nanos kLongestUnread = 2 * kSecond;  // Past this, more may wait in the taps' logs.
  static constexpr Nanos kGrain = 250 * kMillisecond;

  uint64_t waiting() const {
    uint64_t sum = 0;
    for (const auto& [time, packets] : waiting_) sum += packets;
    return sum;
  }

  void begin(Nanos decided) {
    from_ = decided;
    waited_ = waiting();
    tried_ = 0;
  }

  Nanos wasted_;
  Nanos looked_at_ = 0;
  Nanos from_ = kLongAgo;
  Nanos tried_ = 0;
  std::map<Nanos, uint64_t> waiting_;
  uint64_t waited_ = 0;  // As the trial began.
};

}  // namespace cw::verify

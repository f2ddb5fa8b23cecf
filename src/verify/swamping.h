#pragma once

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "base/time.h"

namespace cw::verify {

// Tells early that a chain is losing ground to so many packets that its taps will soon have to let them go.
// They can tally only those that they still have.
class Swamping {
 public:
  static constexpr uint64_t kMostWaiting = 2'000'000;  // At one point. By default a witness keeps 6 million.
  static constexpr Nanos kMostLost = 1500 * kMillisecond;

  void note_read(size_t point, Nanos time, uint64_t packets) {
    if (point >= waiting_.size()) waiting_.resize(point + 1);
    waiting_[point][time - time % kGrain + kGrain] += packets;
  }

  void note_worked(Nanos through) {
    for (auto& times : waiting_) times.erase(times.begin(), times.upper_bound(through));
  }

  // Call it a few times a second. A backlog that shrinks does not count, however large.
  bool look(Nanos now, Nanos worked, bool overworked) {
    const Nanos step = std::min(now - std::exchange(looked_at_, now), kSecond);
    const Nanos before = std::exchange(worked_, worked);
    lost_ = overworked && before > kLongAgo ? std::max<Nanos>(lost_ + step - (worked - before), 0) : 0;
    return lost_ >= kMostLost && std::ranges::any_of(waiting_, [](const auto& times) {
             uint64_t packets = 0;
             for (const auto& [time, count] : times) packets += count;
             return packets >= kMostWaiting;
           });
  }

 private:
  static constexpr Nanos kGrain = 250 * kMillisecond;

  std::vector<std::map<Nanos, uint64_t>> waiting_;  // By point.
  Nanos looked_at_ = 0;
  Nanos worked_ = kLongAgo;
  Nanos lost_ = 0;
};

}  // namespace cw::verify

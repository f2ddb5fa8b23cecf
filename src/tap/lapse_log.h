#pragma once

#include <deque>
#include <vector>

#include "tap/records.h"

namespace cw::tap {

// A tap's lapses, numbered so that each reader gets each once. None is ever forgotten: past the bound,
// the oldest are folded into one wide lapse of each kind and side.
class LapseLog {
 public:
  static constexpr size_t kMaxLapses = 4096;

  // May widen a recent lapse of the same kind and side that no reader has seen.
  void add(Lapse lapse);

  // Returns the lapses from `position` on, and moves it to the end. A new reader starts at 0.
  std::vector<Lapse> read(uint64_t& position);

  Nanos last_stall_end() const { return last_stall_end_; }

 private:
  void fold_oldest();

  std::deque<Lapse> lapses_;
  std::vector<Lapse> folded_;
  uint64_t first_ = 0;   // The number of lapses_.front().
  uint64_t unread_ = 0;  // The first number that no reader has had.
  Nanos last_stall_end_ = kLongAgo;
};

}  // namespace cw::tap

#pragma once

#include <mutex>
#include <vector>

#include "base/time.h"

namespace cw::lab {

// The packets that taps may have missed, by their own counts. For any thread.
class Excuses {
 public:
  using Spent = std::vector<uint64_t>;  // What one spender has used of each excuse.

  struct Excuse {
    Nanos from = 0;
    Nanos to = 0;
    uint64_t packets = 0;
  };

  // For packets of these times.
  void add(Nanos from, Nanos to, uint64_t packets) {
    const std::scoped_lock lock(mutex_);
    excuses_.push_back({from, to, packets});
  }

  // Returns whether one was left for a packet of this time.
  bool spend(Nanos time, Spent& spent) const {
    const std::scoped_lock lock(mutex_);
    spent.resize(excuses_.size());
    for (size_t index = 0; index < excuses_.size(); ++index) {
      const Excuse& excuse = excuses_[index];
      if (spent[index] == excuse.packets || time < excuse.from || time > excuse.to) continue;
      ++spent[index];
      return true;
    }
    return false;
  }

  std::vector<Excuse> all() const {
    const std::scoped_lock lock(mutex_);
    return excuses_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Excuse> excuses_;
};

}  // namespace cw::lab

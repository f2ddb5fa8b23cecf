#pragma once

#include <mutex>
#include <set>

#include "base/time.h"

namespace cw::lab {

// The seconds in which something happened. For any thread.
class Seconds {
 public:
  void add(Nanos from, Nanos to) {
    const std::scoped_lock lock(mutex_);
    for (Nanos second = from / kSecond; second <= to / kSecond; ++second) seconds_.insert(second);
  }

  bool any_near(Nanos time, Nanos reach) const {
    const std::scoped_lock lock(mutex_);
    const auto found = seconds_.lower_bound((time - reach) / kSecond);
    return found != seconds_.end() && *found <= (time + reach) / kSecond;
  }

 private:
  mutable std::mutex mutex_;
  std::set<Nanos> seconds_;
};

}  // namespace cw::lab

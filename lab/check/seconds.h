#pragma once

#include <set>

#include "base/time.h"

namespace cw::lab {

// The seconds in which something happened.
class Seconds {
 public:
  void add(Nanos from, Nanos to) {
    for (Nanos second = from / kSecond; second <= to / kSecond; ++second) seconds_.insert(second);
  }

  bool any(Nanos from, Nanos to) const {
    const auto found = seconds_.lower_bound(from / kSecond);
    return found != seconds_.end() && *found <= to / kSecond;
  }

 private:
  std::set<Nanos> seconds_;
};

}  // namespace cw::lab

#pragma once

#include <array>
#include <map>

#include "decide/limits.h"
#include "tap/log.h"

namespace cw::verify {

// Upper bounds on the deeds of one kind that a hop's counts will show, and that are not to be told as its
// own.
//
// A count dates deeds only roughly. So an allowance serves for any that may be from before its end, and the
// one that ends first is used first. That leaves one for each deed that had one, in whatever order they come.
class Allowances {
 public:
  enum Sort : uint8_t { kUntold, kCongestion };

  void add(Nanos until, uint64_t packets, Sort sort = kUntold) {
    if (packets > 0) left_[{tap::ceil_to(until, decide::kTick), sort}] += std::min(packets, kMostAtOnce);
  }

  // Uses up allowances for at most so many deeds that are not from before `from`, and returns how many by
  // Sort.
  std::array<int64_t, 2> take(Nanos from, int64_t packets) {
    std::array<int64_t, 2> taken{};
    for (auto each = left_.lower_bound({from, kUntold}); each != left_.end() && packets > 0;) {
      const int64_t count = std::min(packets, each->second);
      taken.at(each->first.second) += count;
      packets -= count;
      each->second -= count;
      if (each->second == 0) each = left_.erase(each);
    }
    return taken;
  }

 private:
  static constexpr uint64_t kMostAtOnce = UINT32_MAX;

  std::map<std::pair<Nanos, Sort>, int64_t> left_;
};

}  // namespace cw::verify

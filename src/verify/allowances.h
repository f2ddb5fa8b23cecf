#pragma once

#include <array>
#include <map>
#include <ranges>

#include "decide/limits.h"
#include "tap/log.h"

namespace cw::verify {

// Upper bounds on the deeds of one kind that a hop's logs will show, and that are not to be told as its own.
// Each serves only for deeds whose time meets its own.
//
// The one that ends first is used first. If deeds come in the order in which their times end, no other choice
// leaves fewer of them over.
class Allowances {
 public:
  enum Sort : uint8_t { kUntold, kUnseen, kCongestion };  // Unseen: a tap missed or lost so many.

  static constexpr uint64_t kAny = UINT64_MAX;

  void add(Nanos from, Nanos until, uint64_t packets, Sort sort = kUntold) {
    if (packets == 0) return;
    int64_t& left = left_[{tap::ceil_to(until, kGrain), tap::floor_to(from, kGrain), sort}];
    left = std::min(left + static_cast<int64_t>(std::min<uint64_t>(packets, kUnbounded)), kUnbounded);
  }

  // Uses them up for at most so many deeds of that time, and returns how many by Sort.
  std::array<int64_t, 3> take(Nanos from, Nanos until, int64_t packets) {
    std::array<int64_t, 3> taken{};
    for (auto each = ending_from(from); each != left_.end() && packets > 0; ++each) {
      const auto [ends, begins, sort] = each->first;
      const int64_t count = begins <= until ? std::min(packets, each->second) : 0;
      taken.at(sort) += count;
      packets -= count;
      each->second -= count;
    }
    return taken;
  }

  // Whether any meets that time, even one that is used up.
  bool meet(Nanos from, Nanos until) {
    return std::any_of(ending_from(from), left_.end(),
                       [&](const auto& each) { return std::get<1>(each.first) <= until; });
  }

  // A deed that uses one up leaves a later one over in its place, and so on while they overlap. This is the
  // earliest that a deed can have been for which one of that time is left over.
  Nanos earliest_for(Nanos from, Nanos until) const {
    for (const auto& [key, left] : left_ | std::views::reverse) {
      const auto [ends, begins, sort] = key;
      if (ends < from) break;
      if (begins <= until && begins > kLongAgo && left == 0 && sort != kCongestion)
        from = std::min(from, begins);
    }
    return from;
  }

 private:
  static constexpr Nanos kGrain = 10 * kMillisecond;
  static constexpr int64_t kUnbounded = int64_t{1} << 60;

  using Left =
      std::map<std::tuple<Nanos, Nanos, Sort>, int64_t>;  // By their ends, and then their beginnings.

  Left::iterator ending_from(Nanos time) { return left_.lower_bound({time, INT64_MIN, kUntold}); }

  Left left_;
};

}  // namespace cw::verify

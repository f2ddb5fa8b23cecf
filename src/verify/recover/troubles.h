#pragma once

#include <algorithm>
#include <ranges>
#include <vector>

#include "verify/recover/point_log.h"

namespace cw::recover {

// The times in which some tap may have missed packets, each with how many.
class Troubles {
 public:
  static constexpr uint64_t kAny = UINT32_MAX;

  // Those that nearly touch are joined, so a tap that loses packets all the time adds few.
  void add(Bounds time, uint64_t packets) {
    constexpr Nanos kJoined = 100 * kMillisecond;
    packets = std::min(packets, kAny);
    if (packets == 0) return;
    for (Trouble& near : list_ | std::views::reverse | std::views::take(kLookedAt)) {
      const bool fits = packets == kAny
                            ? time.lo <= near.time.hi + kJoined && near.time.lo <= time.hi + kJoined
                            : time.hi <= near.time.lo + kJoined && near.time.hi <= time.lo + kJoined;
      if (!fits || (packets == kAny) != (near.packets == kAny)) continue;
      near = {{std::min(near.time.lo, time.lo), std::max(near.time.hi, time.hi)},
              std::min(near.packets + packets, kAny)};
      return;
    }
    list_.push_back({time, packets});
  }

  // Uses up one packet of that time, if there is one.
  bool take(Bounds time) {
    const auto fits = std::ranges::find_if(
        list_, [&](const Trouble& each) { return each.time.lo <= time.hi && time.lo <= each.time.hi; });
    if (fits == list_.end()) return false;
    if (fits->packets < kAny) --fits->packets;
    if (fits->packets == 0) list_.erase(fits);
    return true;
  }

  bool has_any_number(Bounds time) const {
    return std::ranges::any_of(list_, [&](const Trouble& each) {
      return each.packets == kAny && each.time.lo <= time.hi && time.lo <= each.time.hi;
    });
  }

  void forget_before(Nanos time) {
    std::erase_if(list_, [&](const Trouble& each) { return each.time.hi < time; });
  }

 private:
  static constexpr size_t kLookedAt = 8;

  struct Trouble {
    Bounds time;
    uint64_t packets = 0;
  };

  std::vector<Trouble> list_;
};

}  // namespace cw::recover

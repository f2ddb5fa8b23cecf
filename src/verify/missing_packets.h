#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "decide/transit.h"

namespace cw::verify {

// The packets that a count has lately missed on each hop. Each may be the other half of one extra packet that
// left after it entered.
//
// Its own hop has the first right to it, even once another hop's extra packet has been paired with it.
// Otherwise an injection elsewhere would have a changed packet told twice.
class MissingPackets {
 public:
  using Time = decide::Transit::Time;

  MissingPackets() = default;

  // An extra packet may leave `reach` after its other half entered.
  MissingPackets(size_t hops, Nanos reach) : hops_(hops), reach_(reach) {}

  void add_dropped(size_t hop, Time entered, int64_t packets) { at(hop, entered).dropped += packets; }

  // Those that are overdue, and may yet come out or be excused. They replace the last such list.
  void set_owed(size_t hop, const std::vector<decide::Transit::Deeds>& owed) {
    for (auto& [since, each] : hops_[hop]) each.owed = 0;
    for (const decide::Transit::Deeds& each : owed) at(hop, each.time).owed += each.packets;
  }

  // Pairs at most so many extra packets, the oldest halves first, and returns how many.
  int64_t pair(size_t hop, Time left, int64_t packets) {
    int64_t unpaired = packets;
    const auto take_from = [&](size_t from, bool even_if_lent) {
      for (auto& [since, each] : hops_[from]) {
        if (since > left.hi || unpaired == 0) return;
        if (each.by + reach_ < left.lo) continue;
        const int64_t free = each.dropped + each.owed - each.paired - (even_if_lent ? 0 : each.lent);
        const int64_t taken = std::clamp<int64_t>(free, 0, unpaired);
        (from == hop ? each.paired : each.lent) += taken;
        unpaired -= taken;
      }
    };
    take_from(hop, false);
    take_from(hop, true);
    for (size_t other = 0; other < hops_.size(); ++other) take_from(other, false);
    return packets - unpaired;
  }

  // Visits the hop, the time by which they entered and the number of the dropped ones that are still free.
  void for_each_unpaired(const auto& visit) const {
    for (size_t hop = 0; hop < hops_.size(); ++hop) {
      for (const auto& [since, each] : hops_[hop]) {
        if (each.dropped > each.paired) visit(hop, each.by, each.dropped - each.paired);
      }
    }
  }

  // No extra packet that is still to be paired left before this.
  void forget_before(Nanos time) {
    for (auto& hop : hops_)
      std::erase_if(hop, [&](const auto& each) { return each.second.by + reach_ < time; });
  }

 private:
  struct Missing {
    Nanos by = kLongAgo;
    int64_t dropped = 0;
    int64_t owed = 0;
    int64_t paired = 0;  // On their own hop.
    int64_t lent = 0;    // To others.
  };

  Missing& at(size_t hop, Time entered) {
    Missing& missing = hops_.at(hop)[entered.lo];
    missing.by = std::max(missing.by, entered.hi);
    return missing;
  }

  std::vector<std::map<Nanos, Missing>> hops_;  // By the earliest time at which they may have entered.
  Nanos reach_ = 0;
};

}  // namespace cw::verify

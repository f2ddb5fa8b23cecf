#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "decide/limits.h"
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

  // An extra packet may leave `reach` after its other half entered another hop. Its own may keep it longer.
  MissingPackets(size_t hops, Nanos reach) : hops_(hops), reach_(reach) {}

  void add_dropped(size_t hop, Time entered, int64_t packets) { at(hop, entered).dropped += packets; }

  // Those that are overdue, and may yet come out or be excused. They replace the last such list.
  void set_owed(size_t hop, const std::vector<decide::Transit::Deeds>& owed) {
    for (auto& [since, each] : hops_[hop]) each.owed = 0;
    for (const decide::Transit::Deeds& each : owed) at(hop, each.time).owed += each.packets;
  }

  // Pairs at most so many extra packets, the oldest halves first, and returns how many.
  int64_t pair(size_t hop, Time left, int64_t packets) {
    // Offers each entry in reach what is still wanted, and returns what none took.
    const auto take_from = [&](size_t from, int64_t wanted, const auto& take) {
      for (auto& [since, each] : hops_[from]) {
        if (since > left.hi || wanted == 0) break;
        if (each.by + (from == hop ? own_reach() : reach_) >= left.lo) wanted -= take(each, wanted);
      }
      return wanted;
    };
    const auto lend = [](Missing& each, int64_t wanted) {
      const int64_t taken = std::clamp<int64_t>(each.unpaired() - each.lent, 0, wanted);
      each.lent += taken;
      return taken;
    };
    // A loan that this displaces moves to a later half. So those that stay unpaired are in reach longest.
    int64_t displaced = 0;
    int64_t unpaired = take_from(hop, packets, [&](Missing& each, int64_t wanted) {
      const int64_t taken = std::clamp<int64_t>(each.unpaired(), 0, wanted);
      each.paired += taken;
      const int64_t moved = std::clamp<int64_t>(each.lent - each.unpaired(), 0, std::min(each.lent, taken));
      each.lent -= moved;
      displaced += moved;
      return taken;
    });
    take_from(hop, displaced, lend);
    for (size_t other = 0; other < hops_.size(); ++other) unpaired = take_from(other, unpaired, lend);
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
      std::erase_if(hop, [&](const auto& each) { return each.second.by + own_reach() < time; });
  }

 private:
  struct Missing {
    Nanos by = kLongAgo;
    int64_t dropped = 0;
    int64_t owed = 0;
    int64_t paired = 0;  // On their own hop.
    int64_t lent = 0;    // To others.

    int64_t unpaired() const { return dropped + owed - paired; }
  };

  Nanos own_reach() const { return std::max(reach_, decide::kLateLimit); }

  Missing& at(size_t hop, Time entered) {
    Missing& missing = hops_.at(hop)[entered.lo];
    missing.by = std::max(missing.by, entered.hi);
    return missing;
  }

  std::vector<std::map<Nanos, Missing>> hops_;  // By the earliest time at which they may have entered.
  Nanos reach_ = 0;
};

}  // namespace cw::verify

#pragma once

#include <deque>
#include <functional>
#include <span>

#include "kernel/programs/shed_layout.h"
#include "tap/shed_filter.h"

namespace cw::kernel {

// The shares that a program keeps out of its ring, and the lapses for those packets. A share that changes
// gets a new place, so that each packet is told with just the one by which it was shed.
class ShedShares {
 public:
  using Tell = std::function<void(uint32_t slot, const tap::Lapse&)>;

  // `places` are the program's kMostShares, and must outlive it.
  explicit ShedShares(Share* places = nullptr);

  bool empty() const { return used_.empty(); }

  // Returns the number for SlotCounts::share. It is 0 if the plan is empty or no place is free, and the
  // process then sheds those packets itself. `lapse` has the slot's chain and side.
  uint32_t set(uint32_t slot, const tap::Lapse& lapse, const tap::ShedPlan& plan, Nanos now);

  // Tells of all packets that have passed by now.
  void count(const Tell& tell);

  // Takes what the program has noted of a chain's levels since the last call.
  void take_levels(ChainId chain, const std::function<void(const tap::ShedFilter::Counts&)>& take);

 private:
  struct Used {
    uint32_t place = 0;
    uint32_t slot = 0;
    tap::Lapse lapse;  // It begins when the count was last read.
    uint64_t told = 0;
    Nanos left_at = kForever;  // A program may still be counting there.
  };

  Share* places_;
  std::deque<uint32_t> free_;
  std::vector<Used> used_;
};

}  // namespace cw::kernel

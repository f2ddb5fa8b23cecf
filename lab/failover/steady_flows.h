#pragma once

#include <vector>

#include "lab/traffic/mix.h"

namespace cw::lab {

// Long-lived UDP flows, each with a fixed gap between its packets and a random phase.
class SteadyFlows {
 public:
  static constexpr Nanos kTick = 100 * kMicrosecond;

  explicit SteadyFlows(uint64_t seed) : random_(seed), wheel_((kLatestStart + kLongestGap) / kTick + 2) {}

  // If `uneven`, the flows' rates follow Pareto's law, from about a third of `mean_rate` upward.
  void add(uint32_t vni, size_t flows, double mean_rate, bool uneven);

  // Calls `send(vni, offer)` for each packet of the next tick.
  template <typename Send>
  void tick(Send send) {
    std::vector<Flow>& due = wheel_[ticks_++ % wheel_.size()];
    for (Flow& flow : due) {
      send(flow.vni, flow.offer);
      flow.offer.time += flow.gap;
      schedule(flow);
    }
    due = std::vector<Flow>();
  }

 private:
  static constexpr Nanos kLatestStart = kSecond / 2;  // So that chains close their rounds out of step.
  static constexpr Nanos kLongestGap = 2 * kSecond;
  static constexpr Nanos kShortestGap = 2 * kTick;

  struct Flow {
    Offer offer;
    Nanos gap = 0;
    uint32_t vni = 0;
  };

  void schedule(const Flow& flow) { wheel_[flow.offer.time / kTick % wheel_.size()].push_back(flow); }

  Random random_;
  std::vector<std::vector<Flow>> wheel_;  // By the tick of their next packet.
  uint64_t ticks_ = 0;
};

}  // namespace cw::lab

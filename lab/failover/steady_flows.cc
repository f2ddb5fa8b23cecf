#include "lab/failover/steady_flows.h"

#include <algorithm>
#include <numeric>

namespace cw::lab {
namespace {

constexpr uint32_t kClients = 0xc6120000;  // 198.18.0.0/16
constexpr uint32_t kServer = 0xc6130001;   // 198.19.0.1
constexpr uint16_t kFrameSize = 78;

constexpr double kShape = 1.5;
constexpr double kMostWeight = 2000;

}  // namespace

void SteadyFlows::add(uint32_t vni, size_t flows, double mean_rate, bool uneven) {
  std::vector<double> weights(flows, 1);
  for (double& weight : weights) weight = uneven ? std::min(random_.pareto(1, kShape), kMostWeight) : 1;
  const double mean_weight = std::reduce(weights.begin(), weights.end()) / static_cast<double>(flows);

  const uint64_t start = random_.below(kLatestStart);
  for (uint32_t index = 0; index < flows; ++index) {
    const double rate = mean_rate * weights[index] / mean_weight;
    const Nanos gap = std::clamp(static_cast<Nanos>(kSecond / rate), kShortestGap, kLongestGap);
    schedule({.offer = {.time = static_cast<Nanos>(start + random_.below(gap)),
                        .src = kClients + (index & 0xffff),
                        .dest = kServer + (index >> 16),
                        .src_port = 16'384,
                        .dest_port = 20'000,
                        .size = kFrameSize,
                        .application = Application::kRtp},
              .gap = gap,
              .vni = vni});
  }
}

}  // namespace cw::lab

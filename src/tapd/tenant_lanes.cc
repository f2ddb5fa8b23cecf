#include "tapd/tenant_lanes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace cw::node {
namespace {

std::vector<io::UdpPort::Range> runs_of(const std::map<uint32_t, size_t>& lanes_by_vni, bool spans_gaps) {
  std::vector<io::UdpPort::Range> runs;
  for (const auto& [vni, lane] : lanes_by_vni) {
    if (runs.empty() || runs.back().queue != lane || (!spans_gaps && runs.back().last + 1 != vni))
      runs.push_back({vni, vni, lane});
    runs.back().last = vni;
  }
  return runs;
}

}  // namespace

void TenantLanes::add(ChainId chain, uint32_t vni, const std::string& tenant) {
  if (const auto holder = by_vni_.find(vni); holder != by_vni_.end()) {
    if (holder->second.chain == chain) return;
    remove(holder->second.chain);
  }
  remove(chain);
  const size_t lane = lane_for(tenant);
  ++lanes_[lane].chains;
  vnis_[chain] = vni;
  by_vni_[vni] = {chain, lane};
  changed_ = true;
}

void TenantLanes::remove(ChainId chain) {
  const auto vni = vnis_.extract(chain);
  if (!vni) return;
  --lanes_[by_vni_.at(vni.mapped()).lane].chains;
  by_vni_.erase(vni.mapped());
  changed_ = true;
}

size_t TenantLanes::lane_for(const std::string& tenant) {
  auto lane = std::ranges::find(lanes_.begin() + 1, lanes_.end(), tenant, &Lane::tenant);
  if (lane == lanes_.end()) lane = std::ranges::find(lanes_.begin() + 1, lanes_.end(), 0U, &Lane::chains);
  if (lane == lanes_.end()) {
    if (lanes_.size() == io::UdpPort::kMostQueues) return 0;
    lane = lanes_.emplace(lane);
  }
  lane->tenant = tenant;
  return lane - lanes_.begin();
}

std::vector<io::UdpPort::Range> TenantLanes::take_ranges() {
  changed_ = false;
  std::map<uint32_t, size_t> sorted;
  for (const auto& [vni, member] : by_vni_) sorted.emplace(vni, member.lane);
  std::vector<io::UdpPort::Range> ranges = runs_of(sorted, false);
  if (ranges.size() > io::UdpPort::kMostRanges) ranges = runs_of(sorted, true);
  const size_t wanted = ranges.size();
  std::erase_if(ranges, [](const io::UdpPort::Range& range) { return range.queue == 0; });
  ranges.resize(std::min(ranges.size(), io::UdpPort::kMostRanges));
  if (ranges.size() < wanted)
    spdlog::warn("this tap has too many tenants or scattered VNIs to keep apart, so some share a queue");
  return ranges;
}

}  // namespace cw::node

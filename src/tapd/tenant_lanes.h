#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <string>

#include "base/verdict.h"
#include "os/udp_port.h"

namespace cw::node {

// Gives each tenant of an inline tap a lane, so that its flood costs no other a packet. A lane has a queue of
// its own at each port, and its packets share no train with another's. Lane 0 has the datagrams of no chain,
// and those of the tenants and VNIs that are past UdpPort's limits, which only an earlier release admitted.
class TenantLanes {
 public:
  void add(ChainId chain, uint32_t vni, const std::string& tenant);
  void remove(ChainId chain);

  size_t lane_of(uint32_t vni) const {
    const auto found = by_vni_.find(vni);
    return found == by_vni_.end() ? 0 : found->second.lane;
  }

  // Whether the ranges have changed since they were last taken.
  bool changed() const { return changed_; }

  // If they would be too many, a tenant's ranges take in the unused VNIs between its own. So no removal of a
  // chain brings a tap past the limit.
  std::vector<io::UdpPort::Range> take_ranges();

 private:
  struct Member {
    ChainId chain = 0;
    size_t lane = 0;
  };
  struct Lane {
    std::string tenant;
    size_t chains = 0;  // With none it is free.
  };

  size_t lane_for(const std::string& tenant);

  std::map<ChainId, uint32_t> vnis_;
  boost::unordered_flat_map<uint32_t, Member> by_vni_;
  std::vector<Lane> lanes_{1};
  bool changed_ = false;
};

}  // namespace cw::node

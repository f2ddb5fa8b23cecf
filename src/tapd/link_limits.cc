#include "tapd/link_limits.h"

#include <algorithm>

#include "os/route.h"
#include "packet/parser.h"
#include "tap/pull.h"

namespace cw::node {
namespace {

constexpr Nanos kAskKernelEvery = kSecond;

size_t longest_datagram_to(const io::Endpoint& endpoint) {
  const std::optional<io::Route> route = io::find_route(endpoint);
  const size_t mtu = route ? io::mtu_of(route->interface) : 0;
  const bool ipv6 = endpoint.host().size() == sizeof(in6_addr);
  const size_t headers = (ipv6 ? packet::kIpv6Size : packet::kIpv4Size) + packet::kUdpSize;
  return mtu > headers ? mtu - headers : tap::kAnyLength;
}

}  // namespace

void LinkLimits::set_chain(ChainId id, uint32_t vni, std::vector<std::string> addresses) {
  const size_t told = chains_[id].told;
  remove_chain(id);
  chains_[id] = {vni, std::move(addresses), told};
  by_vni_[vni] = id;
}

// Its VNI may have gone to another already.
void LinkLimits::remove_chain(ChainId id) {
  const auto chain = chains_.find(id);
  if (chain == chains_.end()) return;
  if (const auto owner = by_vni_.find(chain->second.vni); owner != by_vni_.end() && owner->second == id)
    by_vni_.erase(owner);
  chains_.erase(chain);
}

void LinkLimits::set_endpoint(const std::string& address, const io::Endpoint& endpoint) {
  links_[address] = {endpoint};
}

void LinkLimits::tell(ChainId id, size_t longest) {
  if (const auto chain = chains_.find(id); chain != chains_.end()) chain->second.told = longest;
}

size_t LinkLimits::own(ChainId id, Nanos now) {
  size_t longest = tap::kAnyLength;
  const auto chain = chains_.find(id);
  if (chain == chains_.end()) return longest;
  for (const std::string& address : chain->second.addresses) {
    const auto found = links_.find(address);
    if (found == links_.end()) continue;
    Link& link = found->second;
    if (now >= link.stale_at)
      link = {link.endpoint, longest_datagram_to(link.endpoint), now + kAskKernelEvery};
    longest = std::min(longest, link.longest);
  }
  return longest;
}

size_t LinkLimits::on_path(uint32_t vni, Nanos now) {
  const auto id = by_vni_.find(vni);
  return id == by_vni_.end() ? tap::kAnyLength : std::min(own(id->second, now), chains_.at(id->second).told);
}

}  // namespace cw::node

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <vector>

#include "base/verdict.h"
#include "os/udp.h"

namespace cw::node {

// How long a datagram each inline chain's links take. A tap never fragments, so a longer one is lost.
//
// It asks the kernel about the links that this tap sends on. A tagger is told of the others by its verifier.
class LinkLimits {
 public:
  // `addresses` are all that the tap sends the chain's datagrams to.
  void set_chain(ChainId id, uint32_t vni, std::vector<std::string> addresses);
  void remove_chain(ChainId id);
  void set_endpoint(const std::string& address, const io::Endpoint& endpoint);
  void tell(ChainId id, size_t longest);

  // Of this tap's own links, and of all that it knows of. Both are tap::kAnyLength if no limit matters.
  size_t own(ChainId id, Nanos now);
  size_t on_path(uint32_t vni, Nanos now);

 private:
  struct Chain {
    uint32_t vni = 0;
    std::vector<std::string> addresses;
    size_t told = SIZE_MAX;
  };

  struct Link {
    io::Endpoint endpoint;
    size_t longest = 0;
    Nanos stale_at = kLongAgo;
  };

  boost::unordered_flat_map<ChainId, Chain> chains_;
  boost::unordered_flat_map<uint32_t, ChainId> by_vni_;
  std::map<std::string, Link> links_;  // By address.
};

}  // namespace cw::node

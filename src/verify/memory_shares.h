#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "base/verdict.h"

namespace cw::verify {

// Shares a verifier's memory between tenants. Each may hold as much as is still free. So one gets half of it
// at most, two a third each, and there is always room for one that needs little.
class MemoryShares {
 public:
  void set_budget(size_t bytes) { budget_ = bytes; }

  // Says how many bytes the chain holds now.
  void set(const std::string& tenant, ChainId chain, size_t bytes) {
    Share& share = shares_[tenant];
    const size_t before = std::exchange(share.chains[chain], bytes);
    share.bytes += bytes - before;
    total_ += bytes - before;
    if (bytes == 0) share.chains.erase(chain);
    if (share.chains.empty()) shares_.erase(tenant);
  }

  // Whether the tenant is over its share, and this chain holds the most of it.
  bool must_give_up(const std::string& tenant, ChainId chain) const {
    const auto share = shares_.find(tenant);
    if (share == shares_.end() || total_ + share->second.bytes <= budget_) return false;
    const auto bytes = [](const auto& held) { return held.second; };
    return std::ranges::max_element(share->second.chains, {}, bytes)->first == chain;
  }

 private:
  struct Share {
    size_t bytes = 0;
    std::map<ChainId, size_t> chains;
  };

  size_t budget_ = SIZE_MAX;
  size_t total_ = 0;
  std::map<std::string, Share> shares_;
};

}  // namespace cw::verify

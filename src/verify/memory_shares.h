#pragma once

#include <algorithm>
#include <map>
#include <optional>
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

  // How much more the tenant may take.
  size_t room_of(const std::string& tenant) const {
    const size_t held = total_ + (shares_.contains(tenant) ? shares_.at(tenant).bytes : 0);
    return (budget_ - std::min(budget_, held)) / 2;
  }

  // The largest chain of the largest tenant, if that is over its share. The others may seem to be over theirs
  // only for its excess.
  std::optional<ChainId> must_give_up() const {
    if (total_ <= budget_ / 2) return std::nullopt;
    const auto tenants_bytes = [](const auto& each) { return each.second.bytes; };
    const Share& share = std::ranges::max_element(shares_, {}, tenants_bytes)->second;
    if (total_ + share.bytes <= budget_) return std::nullopt;
    return std::ranges::max_element(share.chains, {}, [](const auto& held) { return held.second; })->first;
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

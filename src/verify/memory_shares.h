#pragma once

#include <algorithm>
#include <cassert>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/verdict.h"

namespace cw::verify {

// Shares a verifier's memory between tenants. Of what heavy chains hold, and light ones that have something
// to forget, each tenant may hold as much as is still free. So one gets half at most, two a third each, and
// there is always room for one that needs little. All that the chains hold must also fit three quarters of
// it. The rest is for explanations, and for what their estimates miss.
class MemoryShares {
 public:
  void set_budget(size_t bytes) { budget_ = bytes; }

  // Says how many bytes such a chain holds now.
  void set(const std::string& tenant, ChainId chain, size_t bytes) { spare_.set(tenant, chain, bytes); }
  // Says how many any chain holds, without its verdicts.
  void set_held(const std::string& tenant, ChainId chain, size_t bytes) { held_.set(tenant, chain, bytes); }
  // A chain's unsaved verdicts have gone from one size to the other.
  void change_unsaved(size_t before, size_t bytes) {
    assert(before <= unsaved_);
    unsaved_ += bytes - before;
  }

  // Likewise what it takes while it is only counted.
  void change_count(size_t before, size_t bytes) {
    assert(before <= counts_);
    counts_ += bytes - before;
  }

  // How much more the tenant may take.
  size_t room_of(const std::string& tenant) const {
    const auto share = spare_.shares.find(tenant);
    const size_t held = counts_ + spare_.total + (share != spare_.shares.end() ? share->second.bytes : 0);
    return (budget_ - std::min(budget_, held)) / 2;
  }

  // The largest chain of the largest tenant, if that is over its share or the whole is full. The others may
  // seem to be over theirs only for its excess.
  std::optional<ChainId> must_give_up() const {
    if (spare_.total > budget_ / 2 && spare_.total + spare_.largest().second.bytes > budget_)
      return spare_.largest().second.largest();
    // Those two have limits of their own, and must not take all from the other tenants.
    const size_t beside = std::min(unsaved_, quarter()) + std::min(counts_, quarter());
    if (held_.total + beside <= budget_ - quarter()) return std::nullopt;
    const auto& [tenant, share] = held_.largest();
    const size_t bytes = share.chains.at(share.largest());
    if (bytes == held_.total) return std::nullopt;  // The first rule bounds a lone chain once it is heavy.
    // To forget costs a light chain less than to be counted.
    if (const auto spare = spare_.shares.find(tenant); spare != spare_.shares.end())
      return spare->second.largest();
    if (bytes < kLeastWorthCounting) return std::nullopt;
    return share.largest();
  }

  // Then a chain that waits for the ledger must decide no more.
  bool has_too_much_unsaved() const { return unsaved_ > quarter(); }

  size_t for_explanations() const { return budget_ / 16; }

 private:
  static constexpr size_t kLeastWorthCounting = 640 << 10;  // A count takes about half of that.

  struct Share {
    size_t bytes = 0;
    std::map<ChainId, size_t> chains;

    ChainId largest() const {
      return std::ranges::max_element(chains, {}, [](const auto& held) { return held.second; })->first;
    }
  };

  struct Tally {
    size_t total = 0;
    std::map<std::string, Share> shares;  // By tenant. None is empty.

    void set(const std::string& tenant, ChainId chain, size_t bytes) {
      Share& share = shares[tenant];
      const size_t before = std::exchange(share.chains[chain], bytes);
      share.bytes += bytes - before;
      total += bytes - before;
      if (bytes == 0) share.chains.erase(chain);
      if (share.chains.empty()) shares.erase(tenant);
    }
    const std::pair<const std::string, Share>& largest() const {
      assert(total > 0);
      return *std::ranges::max_element(shares, {}, [](const auto& each) { return each.second.bytes; });
    }
  };

  size_t quarter() const { return budget_ / 4; }

  size_t budget_ = SIZE_MAX;
  Tally spare_;
  Tally held_;
  size_t unsaved_ = 0;
  size_t counts_ = 0;
};

}  // namespace cw::verify

#pragma once

#include <algorithm>
#include <cassert>
#include <deque>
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
//
// Chains that are too small to gain by being counted take turns instead. The taps keep the logs of one that
// waits.
class MemoryShares {
 public:
  static constexpr size_t kLeastCount = 320 << 10;  // What any count takes.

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
    const size_t held = counts_ + spare_.total + spare_.of(tenant);
    return (budget_ - std::min(budget_, held)) / 2;
  }

  // The largest chain of the largest tenant, if that is over its share or the whole is full. The others may
  // seem to be over theirs only for its excess.
  std::optional<ChainId> must_give_up() const {
    if (spare_.total > budget_ / 2 && spare_.total + spare_.largest().second.bytes > budget_)
      return spare_.largest().second.largest();
    if (has_room_for(0)) return std::nullopt;
    const auto& [tenant, share] = held_.largest();
    const size_t bytes = share.chains.at(share.largest()).bytes;
    if (bytes == held_.total) return std::nullopt;  // The first rule bounds a lone chain once it is heavy.
    // To forget costs a light chain less than to be counted.
    if (const auto spare = spare_.shares.find(tenant); spare != spare_.shares.end())
      return spare->second.largest();
    // The largest small one is mostly one that has just begun its turn, with its backlog.
    return takes_turns(bytes) ? share.oldest() : share.largest();
  }

  // Whether a chain that holds so much waits for its turn, in place of being counted. Each turn begins with a
  // backlog, so once chains wait they may be larger.
  bool takes_turns(size_t bytes) const {
    if (bytes >= kMostInATurn || (bytes == held_.total && waiting_.empty())) return false;
    return bytes < 2 * kLeastCount || !waiting_.empty() ||
           (counts_ > 0 && counts_ + kLeastCount > budget_ / 2);
  }

  // The chain holds only its checkpoint now, and needs about so much to go on.
  void wait(const std::string& tenant, ChainId chain, size_t bytes, size_t checkpoint_bytes) {
    waiting_.push_back({tenant, chain, bytes, checkpoint_bytes});
    checkpoints_ += checkpoint_bytes;
  }
  bool has_waiting() const { return !waiting_.empty(); }
  void stop_waiting(ChainId chain) {
    const auto found = std::ranges::find(waiting_, chain, &Waiting::chain);
    assert(found != waiting_.end());
    checkpoints_ -= found->checkpoint_bytes;
    waiting_.erase(found);
  }
  // The one that has waited longest, if it fits or a larger tenant must make room for it.
  std::optional<ChainId> next_turn() const {
    if (waiting_.empty()) return std::nullopt;
    const auto& [tenant, chain, bytes, checkpoint_bytes] = waiting_.front();
    const bool may_go = held_.total == 0 || has_room_for(bytes) ||
                        held_.of(tenant) + 2 * bytes < held_.largest().second.bytes;
    return may_go ? std::optional(chain) : std::nullopt;
  }
  // Whether a small chain of that tenant should end its turn, once it has caught up.
  bool is_turn_wanted(const std::string& tenant) const {
    return !waiting_.empty() &&
           (waiting_.front().tenant == tenant ||
            held_.of(waiting_.front().tenant) + waiting_.front().bytes / 2 < held_.of(tenant));
  }

  // Then a chain that waits for the ledger must decide no more.
  bool has_too_much_unsaved() const { return unsaved_ > quarter(); }

  bool is_half_full() const { return !has_room_for(quarter()); }

  size_t for_explanations() const { return budget_ / 16; }
  // A count's tables and filters grow only with its rate, and may take so much however little is free.
  size_t sure_for_a_count() const { return budget_ / 8; }

 private:
  static constexpr size_t kMostInATurn = 4 << 20;

  struct Held {
    size_t bytes = 0;
    uint64_t since = 0;  // Rises with each chain that begins to hold any.
  };

  struct Share {
    size_t bytes = 0;
    std::map<ChainId, Held> chains;

    ChainId largest() const {
      return std::ranges::max_element(chains, {}, [](const auto& held) { return held.second.bytes; })->first;
    }
    ChainId oldest() const {
      return std::ranges::min_element(chains, {}, [](const auto& held) { return held.second.since; })->first;
    }
  };

  struct Waiting {
    std::string tenant;
    ChainId chain = 0;
    size_t bytes = 0;
    size_t checkpoint_bytes = 0;
  };

  struct Tally {
    size_t total = 0;
    uint64_t changes = 0;
    std::map<std::string, Share> shares;  // By tenant. None is empty.

    void set(const std::string& tenant, ChainId chain, size_t bytes) {
      Share& share = shares[tenant];
      const size_t before =
          std::exchange(share.chains.try_emplace(chain, Held{0, ++changes}).first->second.bytes, bytes);
      share.bytes += bytes - before;
      total += bytes - before;
      if (bytes == 0) share.chains.erase(chain);
      if (share.chains.empty()) shares.erase(tenant);
    }
    size_t of(const std::string& tenant) const {
      const auto share = shares.find(tenant);
      return share != shares.end() ? share->second.bytes : 0;
    }
    const std::pair<const std::string, Share>& largest() const {
      assert(total > 0);
      return *std::ranges::max_element(shares, {}, [](const auto& each) { return each.second.bytes; });
    }
  };

  size_t quarter() const { return budget_ / 4; }
  bool has_room_for(size_t bytes) const {
    // Those two have limits of their own, and must not take all from the other tenants.
    const size_t beside = std::min(unsaved_ + checkpoints_, quarter()) + std::min(counts_, quarter());
    return held_.total + bytes + beside <= budget_ - quarter();
  }

  size_t budget_ = SIZE_MAX;
  Tally spare_;
  Tally held_;
  std::deque<Waiting> waiting_;
  size_t checkpoints_ = 0;  // Theirs.
  size_t unsaved_ = 0;
  size_t counts_ = 0;
};

}  // namespace cw::verify

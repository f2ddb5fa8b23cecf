#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "tap/records.h"

namespace cw::tap {

// The packets that a witness has given up on, and that its function may yet let out.
class Absentees {
 public:
  static constexpr Nanos kMemory = 30 * kSecond;
  static constexpr size_t kMost = 1 << 18;

  // In the order in which they entered. `after_gap`: it did so just after a time in which copies went unseen.
  void add(Digest digest, Nanos entered, bool overtaken, bool after_gap = false) {
    Copies& copies = copies_[digest];
    ++copies.remembered;
    copies.after_gap += after_gap ? 1 : 0;
    copies.overtaken_entered = overtaken ? entered : kForever;
    order_.push_back({digest, entered});
    forget(entered);
  }

  // Nothing unless such a packet is awaited. Otherwise when its last copy entered, if that was overtaken, or
  // else kForever.
  std::optional<Nanos> take(Digest digest, Nanos time) {
    if (!has(digest, time)) return std::nullopt;
    Copies& copies = copies_.at(digest);
    ++copies.returned;
    return copies.overtaken_entered;
  }

  // What was taken for its return was another copy.
  void put_back(Digest digest) {
    if (const auto found = copies_.find(digest); found != copies_.end() && found->second.returned > 0)
      --found->second.returned;
  }

  bool has(Digest digest, Nanos time) {
    forget(time);
    const auto found = copies_.find(digest);
    return found != copies_.end() && found->second.returned != found->second.remembered;
  }

  // How often such a packet was repeated just after the gap.
  uint32_t repeats_after_gap(Digest digest) const {
    const auto found = copies_.find(digest);
    return found == copies_.end() ? 0 : std::max(found->second.after_gap, 1U) - 1;
  }

  bool all_expired(Nanos time) const { return order_.empty() || order_.back().entered + kMemory < time; }

 private:
  // Identical packets return, and are forgotten, oldest first.
  struct Copies {
    uint32_t remembered = 0;
    uint32_t returned = 0;
    Nanos overtaken_entered = kForever;
    uint32_t after_gap = 0;
  };

  struct Entry {
    Digest digest = 0;
    Nanos entered = 0;
  };

  void forget(Nanos time) {
    while (!order_.empty() && (order_.size() > kMost || order_.front().entered + kMemory < time)) {
      const auto oldest = copies_.find(order_.front().digest);
      oldest->second.returned -= oldest->second.returned > 0;
      if (--oldest->second.remembered == 0) copies_.erase(oldest);
      order_.pop_front();
    }
  }

  boost::unordered_flat_map<Digest, Copies> copies_;
  std::deque<Entry> order_;
};

}  // namespace cw::tap

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/sighting.h"
#include "verify/fifo.h"
#include "verify/limits.h"

namespace cw::verify {

// The packets that a hop has lately been found to have lost, so that one which turns up after all is not
// also called injected.
class RecentLosses {
 public:
  struct Saved {
    std::vector<uint32_t> digests;  // The low bits of each.
    bool incomplete = false;

    bool operator==(const Saved&) const = default;
  };

  // `index` is the packet's place in the hop's output, or a little before it.
  void add(Digest digest, Nanos time, uint64_t index) {
    if (losses_.size() == kMost) {
      incomplete_until_ = losses_.front().time + kLateLimit;
      drop_oldest();
    }
    losses_.push({time, index, static_cast<uint32_t>(digest)});
    ++awaited_[static_cast<uint32_t>(digest)];
  }

  // True once for each time that the packet was lost.
  bool claim(Digest digest) {
    const auto awaited = awaited_.find(static_cast<uint32_t>(digest));
    if (awaited == awaited_.end()) return false;
    if (--awaited->second == 0) awaited_.erase(awaited);
    return true;
  }

  // Whether a packet seen at this time could be a loss that there was no room to remember.
  bool incomplete_at(Nanos time) const { return time <= incomplete_until_; }

  void expire(Nanos now) {
    while (!losses_.empty() && losses_.front().time + kLateLimit < now) drop_oldest();
  }

  // The losses that a replay from `index` would not find again, even those already claimed.
  Saved save(uint64_t index, Nanos now) const {
    Saved saved{.incomplete = incomplete_at(now)};
    for (const Loss& loss : losses_) {
      if (loss.index < index) saved.digests.push_back(loss.digest);
    }
    return saved;
  }

  void restore(const Saved& saved, Nanos now) {
    for (const uint32_t digest : saved.digests) add(digest, now, 0);
    if (saved.incomplete) incomplete_until_ = now + kLateLimit;
  }

 private:
  static constexpr size_t kMost = 65'536;

  struct Loss {
    Nanos time;
    uint64_t index;
    uint32_t digest;
  };

  void drop_oldest() {
    claim(losses_.front().digest);
    losses_.pop();
  }

  Fifo<Loss> losses_;
  boost::unordered_flat_map<uint32_t, uint32_t> awaited_;
  Nanos incomplete_until_ = kLongAgo;
};

}  // namespace cw::verify

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "base/time.h"
#include "verify/fifo.h"

namespace cw::verify {

// The extra packets that verdicts have lately named, by the low bits of their digests. A replay skips most by
// their place in the stream. But it may place one a little later, and if a tap's log has gone it has no
// places at all. This keeps them from being reported again as strays.
class ReportedGhosts {
 public:
  static constexpr size_t kMost = 1024;

  // `time` is on the timeline, and no earlier than the packets.
  void add(std::span<const uint32_t> digests, Nanos time) {
    for (const uint32_t digest : digests) {
      if (ghosts_.size() == kMost) ghosts_.pop();
      ghosts_.push({time, digest});
    }
  }

  // A replay that begins `now` may meet these again.
  void restore(std::span<const uint32_t> digests, Nanos now) {
    add(digests, now);
    for (const uint32_t digest : digests) ++expected_[digest];
    restored_at_ = now;
  }

  // True once for each time that a packet, seen at `time`, was reported before the replay.
  bool is_repeat(uint64_t digest, Nanos time) {
    const auto expected = expected_.find(static_cast<uint32_t>(digest));
    if (expected == expected_.end() || time > restored_at_) return false;
    if (--expected->second == 0) expected_.erase(expected);
    return true;
  }

  // Those that a replay from `time` could meet. It forgets the rest.
  std::vector<uint32_t> save(Nanos time) {
    while (!ghosts_.empty() && ghosts_.front().time < time) ghosts_.pop();
    if (restored_at_ < time) expected_ = {};
    std::vector<uint32_t> digests;
    for (const Ghost& ghost : ghosts_) digests.push_back(ghost.digest);
    return digests;
  }

 private:
  struct Ghost {
    Nanos time;
    uint32_t digest;
  };

  Fifo<Ghost> ghosts_;
  boost::unordered_flat_map<uint32_t, uint32_t> expected_;
  Nanos restored_at_ = kLongAgo;
};

}  // namespace cw::verify

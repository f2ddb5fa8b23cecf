#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "base/time.h"
#include "verify/fifo.h"

namespace cw::verify {

// The extra packets that verdicts have lately named, by the low bits of their digests. A replay normally
// skips them by their place in the stream. If a tap's log has gone the places are lost, and only this keeps
// them from being reported again as strays.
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

  // For a replay that has lost the places: all that were added so far may be met again.
  void expect_again() {
    for (const Ghost& ghost : ghosts_) ++expected_[ghost.digest];
  }

  // True once for each time that the packet is expected.
  bool is_repeat(uint64_t digest) {
    const auto expected = expected_.find(static_cast<uint32_t>(digest));
    if (expected == expected_.end()) return false;
    if (--expected->second == 0) expected_.erase(expected);
    return true;
  }

  // Those that a replay from `time` could meet. It forgets the rest.
  std::vector<uint32_t> save(Nanos time) {
    while (!ghosts_.empty() && ghosts_.front().time < time) {
      is_repeat(ghosts_.front().digest);
      ghosts_.pop();
    }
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
};

}  // namespace cw::verify

#pragma once

#include <map>

#include "decide/limits.h"
#include "tap/log.h"

namespace cw::verify {

// How many packets each hop has lately been told to have lost. A count begins some way before the checkpoint
// that it follows, so as to miss no drop, and leaves these out.
struct ToldDrops {
  static constexpr Nanos kReach = decide::kStallLimit + kSecond;

  void add(size_t hop, Nanos entered_by, int64_t count) {
    packets[{tap::ceil_to(entered_by, decide::kTick), hop}] += count;
  }

  Nanos last() const { return packets.empty() ? since : packets.rbegin()->first.first; }

  void forget_out_of_reach(Nanos present) {
    since = std::max(since, present - kReach);
    while (!packets.empty() && packets.begin()->first.first < since) packets.erase(packets.begin());
  }

  ToldDrops shifted(Nanos by) const {
    ToldDrops moved{since + by};
    for (const auto& [key, count] : packets) moved.packets[{key.first + by, key.second}] = count;
    return moved;
  }

  // With times that count from `present`, as in a checkpoint.
  ToldDrops saved_at(Nanos present) const {
    ToldDrops saved = *this;
    saved.forget_out_of_reach(present);
    return saved.shifted(-present);
  }

  Nanos since = -kReach;  // Any number that entered before this may have been told.
  std::map<std::pair<Nanos, size_t>, int64_t> packets;  // By a time by which they entered, and the hop.

  bool operator==(const ToldDrops&) const = default;
};

}  // namespace cw::verify

#pragma once

#include <map>

#include "decide/limits.h"
#include "tap/log.h"

namespace cw::verify {

// How many packets each hop has lately been told to have lost. A count begins some way before the checkpoint
// that it follows, so as to miss no drop, and leaves these out.
//
// A count also tells some way past its own checkpoint, since whoever follows must excuse its first moments.
// Those deeds are also listed as `ahead`, and a core leaves out as many. A count goes by `packets`, which has
// them too.
struct ToldDrops {
  static constexpr Nanos kReach = decide::kStallLimit + kSecond;
  static constexpr size_t kInjected = 0x80;  // Beside a hop.
  // A core lists the injections of this time too. It may have left those of its last runs undecided.
  static constexpr Nanos kInjectionsReach = tap::kMaxRunTime + 100 * kMillisecond;
  // One of those serves for a deed of up to so long before its time, which is rough.
  static constexpr Nanos kServes = 600 * kMillisecond;

  using Counts =
      std::map<std::pair<Nanos, size_t>, int64_t>;  // By a time by which they entered, and the hop.

  static size_t key_of(size_t hop, Kind kind) { return hop | (kind == Kind::kInject ? kInjected : 0); }

  void add(size_t hop, Nanos entered_by, int64_t count) {
    packets[{tap::ceil_to(entered_by, decide::kTick), hop}] += count;
  }

  void add_ahead(size_t hop, Kind kind, Nanos by, int64_t count) {
    ahead[{tap::ceil_to(by, decide::kTick), key_of(hop, kind)}] += count;
  }

  // Uses up those for at most so many deeds of that time, and returns how many. The first to end goes first.
  int64_t take_ahead(size_t hop, Kind kind, Nanos from, Nanos until, int64_t count) {
    int64_t taken = 0;
    for (auto each = ahead.lower_bound({from, 0});
         each != ahead.end() && each->first.first <= until + kServes; ++each) {
      if (each->first.second != key_of(hop, kind)) continue;
      const int64_t some = std::min(count - taken, each->second);
      each->second -= some;
      taken += some;
    }
    return taken;
  }

  void forget_out_of_reach(Nanos present) {
    since = std::max(since, present - kReach);
    while (!packets.empty() && packets.begin()->first.first < since) packets.erase(packets.begin());
  }

  void forget_ahead_before(Nanos time) { ahead.erase(ahead.begin(), ahead.lower_bound({time, 0})); }

  ToldDrops shifted(Nanos by) const {
    ToldDrops moved{since + by};
    for (const auto& [key, count] : packets) moved.packets[{key.first + by, key.second}] = count;
    for (const auto& [key, count] : ahead) moved.ahead[{key.first + by, key.second}] = count;
    return moved;
  }

  // With times that count from `present`, as in a checkpoint.
  ToldDrops saved_at(Nanos present) const {
    ToldDrops saved = *this;
    saved.forget_out_of_reach(present);
    return saved.shifted(-present);
  }

  Nanos since = -kReach;  // Any number that entered before this may have been told.
  Counts packets;
  Counts ahead;

  bool operator==(const ToldDrops&) const = default;
};

}  // namespace cw::verify

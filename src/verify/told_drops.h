#pragma once

#include <array>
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
//
// One deed may leave a missing packet and an extra one. Those that were told with no other half are listed as
// `alone`, so that whoever follows tells that half as a sequel.
struct ToldDrops {
  static constexpr Nanos kReach = decide::kStallLimit + kSecond;
  static constexpr size_t kInjected = 0x80;  // Beside a hop.
  static constexpr size_t kByCount = 0x40;   // Likewise, in `alone`. A core pairs those that cores have told.
  // A core lists the injections of this time too. It may have left those of its last runs undecided.
  static constexpr Nanos kInjectionsReach = tap::kMaxRunTime + 100 * kMillisecond;
  // One of those serves for a deed of up to so long before its time, which is rough.
  static constexpr Nanos kServes = 600 * kMillisecond;
  static constexpr Nanos kAloneReach = decide::kLateLimit;
  static constexpr Nanos kAloneGrain = 250 * kMillisecond;

  using Counts =
      std::map<std::pair<Nanos, size_t>, int64_t>;  // By a time by which they entered, and the hop.

  static size_t key_of(size_t hop, Kind kind) { return hop | (kind == Kind::kInject ? kInjected : 0); }

  void add(size_t hop, Nanos entered_by, int64_t count) {
    packets[{tap::ceil_to(entered_by, decide::kTick), hop}] += count;
  }

  void add_ahead(size_t hop, Kind kind, Nanos by, int64_t count) {
    ahead[{tap::ceil_to(by, decide::kTick), key_of(hop, kind)}] += count;
  }

  void add_alone(size_t key, Nanos by, int64_t count) {
    alone[{tap::ceil_to(by, kAloneGrain), key}] += count;
  }

  // Uses up those for at most so many deeds of that time, and returns how many. The first to end goes first.
  int64_t take_ahead(size_t hop, Kind kind, Nanos from, Nanos until, int64_t count) {
    return take(ahead, key_of(hop, kind), from, until + kServes, count);
  }

  // The same for extra packets, of the drops that a count has told alone. It has seen all but late ones.
  int64_t take_alone(size_t hop, Nanos from, Nanos until, int64_t count) {
    return take(alone, hop | kByCount, from - kAloneReach, until - decide::kStallLimit, count);
  }

  // A core has told a packet as changed into one that came out by `until`. If that may be a late one which a
  // count has told, the first may come out yet, and is listed in its place.
  void note_change(size_t hop, Nanos entered_by, Nanos until) {
    const bool was_told = std::any_of(
        ahead.lower_bound({entered_by, 0}), ahead.lower_bound({std::max(until, entered_by) + kServes, 0}),
        [&](const auto& each) { return each.first.second == (hop | kInjected) && each.second > 0; });
    if (was_told || take_alone(hop, until, until, 1) > 0)
      add_alone(hop | kByCount, std::min(entered_by, until - decide::kStallLimit - kAloneGrain), 1);
  }

  static int64_t take(Counts& counts, size_t key, Nanos from, Nanos until, int64_t count) {
    int64_t taken = 0;
    for (auto each = counts.lower_bound({from, 0}); each != counts.end() && each->first.first <= until;
         ++each) {
      if (each->first.second != key) continue;
      const int64_t some = std::min(count - taken, each->second);
      each->second -= some;
      taken += some;
    }
    return taken;
  }

  void forget_out_of_reach(Nanos present) {
    since = std::max(since, present - kReach);
    while (!packets.empty() && packets.begin()->first.first < since) packets.erase(packets.begin());
    alone.erase(alone.begin(), alone.lower_bound({present - kAloneReach - kReach, 0}));
  }

  void forget_ahead_before(Nanos time) { ahead.erase(ahead.begin(), ahead.lower_bound({time, 0})); }

  ToldDrops shifted(Nanos by) const {
    ToldDrops moved{since + by};
    for (Counts ToldDrops::* list : kLists) {
      for (const auto& [key, count] : this->*list) (moved.*list)[{key.first + by, key.second}] = count;
    }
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
  Counts alone;

  static constexpr std::array kLists{&ToldDrops::packets, &ToldDrops::ahead, &ToldDrops::alone};

  bool operator==(const ToldDrops&) const = default;
};

}  // namespace cw::verify

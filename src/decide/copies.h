#pragma once

#include <boost/container/small_vector.hpp>

#include "decide/deadlines.h"
#include "decide/fates.h"

namespace cw::decide {

template <typename T>
using Few = boost::container::small_vector<T, 1>;

// A copy of a packet came out of a later hop while the packet itself was still further up. That holds against
// the packet wherever it is blocked in between.
struct Detour {
  uint8_t hop = 0;
  Nanos at = 0;
  uint64_t digest = 0;  // The copy's.
  Ending suspicion;     // With the hop that the packet has reached...
  Nanos reached = 0;    // ...by this time.
};

// A class: the packets in one hop that it cannot tell apart, since it last held none of them.
struct Copies {
  struct Entry {
    Id id = Id::kNone;
    Nanos lo = 0;
    Nanos hi = 0;  // Never falls along the list.
    uint32_t connection = 0;
  };
  struct Exit {
    Id id = Id::kNone;  // None once `ending` is known.
    Nanos hi = 0;
    Ending ending;
  };

  Names names;  // The first entry's.
  Source source;
  uint8_t least_ttl = 0;
  uint8_t most_ttl = 0;
  uint8_t unpadded = 0;              // The first entry's.
  Health health = Health::kHealthy;  // The worst.

  // Oldest first. Each mark is the start of a suffix, and `may` <= `must`.
  Few<Entry> entries;
  uint32_t must = 0;      // The fewest that an honest hop can still owe.
  uint32_t may = 0;       // The most that it can still hold.
  uint32_t open = 0;      // Those with no claim yet.
  uint32_t credited = 0;  // Those that the function below has not been told to expect.
  Few<Exit> exits;        // Those that may be of open entries.

  int64_t entered = 0;
  int64_t left = 0;
  uint32_t traced = 0;  // So many have been told as led round, and are not yet proven missing.
  uint64_t hidden = 0;  // For ExitGaps::take().
  Nanos born = 0;

  // Until when packets turned up that may be these, altered or led round, and the gap that excused them.
  Nanos suspect_from = kLongAgo;
  Nanos suspect_until = kLongAgo;
  uint32_t suspects = 0;
  Ending suspicion;
  std::optional<Detour> detour;

  bool mixed = false;   // They came from several sources.
  bool shared = false;  // They are of several connections.
  bool spoilt =
      false;  // A count cannot vouch for them: one is overdue, or a harmed one could pass for another.
  bool turned_up = false;  // A stranger has had their bytes.
  bool steep = false;      // A function has lowered a TTL by more than its routers can.
  bool early = false;      // One came out in a shadow, too soon to be vouched for.

  uint32_t size() const { return entries.size(); }

  bool is_past(uint32_t index, Cutoff cutoff) const {
    return index < size() && cutoff.covers(entries[index].lo, entries[index].hi);
  }

  // Until a cut or its limit, any exit may be that packet's, however many copies have overtaken it.
  bool holds_detour() const { return detour && open < size() && entries[open].lo <= detour->reached; }

  // Where the open entries end that may have come by then.
  uint32_t entered_by(Nanos time) const {
    uint32_t end = open;
    while (end < size() && entries[end].lo <= time) ++end;
    return end;
  }

  void add(const Sighting& entry, Id id, bool ttl_counts);
  // A link that skips a function may have led the oldest owed entry into it, so that it has entered again. An
  // exit is then that later one's. The two change places, and keep their times.
  void put_lower_source_first();
  // Lets go of the entries that all marks have passed, and the exits that no open entry can have been.
  void trim();
  void transfer(Archive& archive, Fates& fates, size_t hops);
};

// A class of one healthy packet that has only entered, as nearly all are. It becomes Copies once there is
// more to say of it.
struct Single {
  Names names;
  Id id = Id::kNone;
  Nanos lo = 0;
  Nanos hi = 0;
  uint8_t ttl = 0;
};

// These entries are vouched for if all these exits are. With none, it follows a blocked packet that came out
// steep.
struct Claim {
  Few<Id> entries;
  Few<Id> exits;
  Ending ending;              // The worst of the exits that are settled, and no longer listed.
  std::optional<Seen> steep;  // The first entry, if its class was.
  bool has_copies = false;

  void transfer(Archive& archive, Fates& fates, size_t hops);
};

}  // namespace cw::decide

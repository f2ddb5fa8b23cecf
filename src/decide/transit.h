#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/health.h"
#include "base/recent_names.h"
#include "base/shed_share.h"
#include "base/verdict.h"

namespace cw::decide {

// The names of the packets that are inside one hop, over all its instances. It finds the hop's drops and
// injections, and vouches for nothing. See src/verify/counting.md.
//
// Each exit takes the oldest entry of its name, and entries fall due in the order in which they came. No
// other pairing leaves fewer over, so what is left over is never more than the hop has done.
class Transit {
 public:
  // A name's top byte is the caller's note. It comes back in Deeds, and is never compared.
  static constexpr int kNoteAt = 56;
  static constexpr uint64_t kNameMask = (uint64_t{1} << kNoteAt) - 1;

  static constexpr size_t kMostInside = 1'500'000;  // They take 49 MB.
  static constexpr size_t kLeastInside = 1'640;     // And these 48 kB. A few more would double that.

  // What an entry may take: in a table that has just doubled, beside the old one, and in the filter.
  static constexpr size_t kBytesAnEntry = 104;

  struct Rules {
    Nanos limit = 0;  // An entry is due so long after the end of its time.
    Nanos kept = 0;   // No packet leaves later than so long after it has entered. It is at least `limit`.
    bool may_drop = false;
    bool may_send = false;
    size_t most_inside = kMostInside;
    bool has_had_may_drop = false;  // It recalls what it tells as dropped.

    // Its states are all condition()s. It recalls the TTLs up to this with the names.
    std::optional<uint8_t> low_ttl;

    size_t filter_bytes = 0;  // Its filter has a word for each entry, or up to this if its rate needs more.
  };

  struct Time {
    Nanos lo = 0;
    Nanos hi = 0;
  };

  // So many were dropped that entered in this time, or were injected in it. With copies, a drop's time begins
  // when the hop last held none of them.
  struct Deeds {
    Kind kind = Kind::kDrop;
    uint8_t note = 0;
    int64_t packets = 0;
    Time time;
    bool are_unentered = false;
  };

  // In an exit's state: it is known to be none that the hop has held for long, whatever is recalled.
  static constexpr uint64_t kUnentered = uint64_t{1} << 62;

  // In an exit's state: it is a piece of a packet, and not the last. It takes no entry, but must fit it.
  static constexpr uint64_t kPiece = uint64_t{1} << 61;

  // In an exit's state: it is known that no old packet of its name entered in so bad a state.
  static constexpr uint64_t kCameSound = uint64_t{1} << 60;

  // The state of copies that are inside a link together in different states. It fits any exit.
  static constexpr uint64_t kAnyState = uint64_t{1} << 63;

  // A state inside a function. Copies that are inside together have the worst.
  static constexpr uint64_t condition(Health health, uint8_t ttl) {
    return uint64_t{static_cast<uint8_t>(health)} << 8 | (UINT8_MAX - ttl);
  }
  static constexpr Health health_in(uint64_t condition) { return static_cast<Health>(condition >> 8 & 3); }
  static constexpr uint8_t ttl_in(uint64_t condition) { return UINT8_MAX - (condition & UINT8_MAX); }

  static constexpr int kAnyLevel = ShedShare::kLevels;

  // Packets by one key. Each may have a state, which is the caller's but for its top four bits.
  struct Packets {
    uint64_t state(size_t index) const { return states.empty() ? 0 : states[index]; }

    std::span<const uint64_t> names;
    std::span<const uint64_t> states;
    std::function<bool(uint64_t entered, uint64_t left)>
        allows;                         // An exit to take an entry in another state.
    std::span<const uint64_t> aliases;  // Of exits: the name by which each may have entered instead, or 0.
    // If set, it is asked about each exit that is extra. It gives the note to tell it with, or nothing to
    // excuse it.
    std::function<std::optional<uint8_t>(size_t index)> note_of_extra;
    // Each one's ShedShare::level_of(), if that is the same at both ends. Otherwise any may have been shed.
    std::span<const uint8_t> levels;

    int level(size_t index) const { return levels.empty() ? kAnyLevel : levels[index]; }
  };

  explicit Transit(const Rules& rules) : rules_(rules), recalled_(rules.kept, rules.most_inside) {}

  // Call it before the entries that begin by `now`, and then the exits that end by then. Times must rise.
  void advance(Nanos now, std::vector<Deeds>& out);

  // A tap at either end sheds that share until then. Call it as that begins. Those packets are passed over,
  // and none is told of that may have met it. A named connection stands for all of its level.
  void shed(const ShedShare& share, Nanos until);

  // Returns how many it had no room to name, whose exits the caller must excuse.
  // Their drops are told by number: each exit that may be one of them is taken for the oldest of its time,
  // whatever else it takes.
  //
  // After a new key, `former` has the same packets by the key under which their copies may be inside.
  size_t enter(const Packets& packets, Time time, const Packets& former = {});

  // In a shadow, an exit may be an unlogged packet that takes its twin's entry. The twin then finds none, or
  // takes the next one's. So such a name is recalled, and is no injection for as long as it keeps coming.
  //
  // `entered`, if given, gets the worst state in which each may have entered, or kAnyState if that is
  // unknown. Of the states that a function has recalled it knows only the TTL, and gives one above `low_ttl`
  // as 255.
  void leave(const Packets& packets, Time time, bool in_shadow, std::vector<Deeds>& out,
             const Packets& former = {}, std::span<uint64_t> entered = {});

  // A packet that may yet leave. If it entered before the logs began, its state is unknown.
  void recall(uint64_t name, uint64_t state = kAnyState);

  // In place of enter(), for packets that may have left before their hop's exits were read. They take no
  // room.
  void recall(const Packets& packets, const Packets& former);

  // Those that have been inside since that time, and may yet be told as drops.
  std::vector<Deeds> owed_since(Nanos time) const;

  size_t bytes() const {
    size_t filters = recalled_.bytes();
    for (const auto& [period, filter] : refused_) filters += filter.bytes();
    return inside_.bucket_count() * sizeof(*inside_.begin()) +
           copies_.bucket_count() * sizeof(*copies_.begin()) + listed_copies_ * sizeof(Copies) + filters;
  }

 private:
  using Millis = int32_t;  // From `epoch_`.
  static constexpr int kMillisBits = 27;

  // An entry is passed over though its time reaches so far past a spell in which it is shed.
  static constexpr Nanos kShedSlack = 300 * kMillisecond;

  struct ByName {
    size_t operator()(uint64_t name) const { return name & kNameMask; }
    bool operator()(uint64_t one, uint64_t other) const { return ((one ^ other) & kNameMask) == 0; }
  };
  template <typename Value>
  using Table = boost::unordered_flat_map<uint64_t, Value, ByName, ByName>;

  // The oldest entry of a name.
  struct Entry {
    int64_t since : kMillisBits;  // Some packet of that name has been inside from then on.
    int64_t by : kMillisBits;
    int64_t level : 10;
    uint64_t state = 0;  // Of all that have entered since then.
  };
  static_assert(sizeof(Entry) == 16);

  // Further entries of that name.
  struct Copies {
    Millis by;
    uint32_t packets;
  };

  // The entries that had no room, oldest first.
  struct Unnamed {
    Millis since;  // Some have been inside from then on.
    std::deque<Copies> entries;
  };

  uint64_t merged(uint64_t state, uint64_t other) const;
  std::optional<uint64_t> take(const Packets& packets, size_t index);
  std::optional<uint64_t> take(uint64_t name, uint64_t left, const Packets& packets);
  std::optional<uint64_t> recalled_state(const Packets& packets, size_t index) const;
  std::optional<uint64_t> recalled_state(uint64_t name, uint64_t left) const;
  void take_unnamed(size_t exits, Millis period);
  Nanos shed_until(int level) const { return shed_until_.empty() ? kLongAgo : shed_until_[level]; }
  Millis millis(Nanos time) const;
  Nanos nanos(Millis time) const { return epoch_ + time * kMillisecond; }
  bool take_copy(uint64_t name, Entry& entry);
  void note_refused(std::span<const uint64_t> names);
  void pay_unnamed(const Packets& exits, const Packets& former);
  void size_filter();
  void expire(Nanos now, std::vector<Deeds>& out);

  Rules rules_;
  Table<Entry> inside_;
  Table<std::vector<Copies>> copies_;  // Oldest first.
  size_t listed_copies_ = 0;
  std::map<uint8_t, Unnamed> unnamed_;  // By note. None is empty.
  std::vector<Nanos> shed_until_;       // By level, up to kAnyLevel. Empty until some share is shed.
  RecentNames recalled_;
  size_t recalled_lately_ = 0;             // Since `expired_at_`.
  std::map<Millis, RecentNames> refused_;  // The names that had no room, by the period of their `by`.
  Nanos epoch_ = kLongAgo;
  Nanos expired_at_ = kLongAgo;
  Millis last_by_ = INT32_MIN;
};

// An overdue entry is found within this time.
inline constexpr Nanos kTransitGrain = 100 * kMillisecond;

}  // namespace cw::decide

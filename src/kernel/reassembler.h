#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "kernel/programs/layout.h"
#include "packet/parser.h"

namespace cw::kernel {

// Joins the IP fragments that pass VXLAN points. Only a datagram's first fragment says whose it is.
//
// A link may send fragments that a receiver joins otherwise. So a chain's datagram is given out only if its
// fragments leave no choice, and every other case is told as a doubt.
class Reassembler {
 public:
  static constexpr Nanos kLongestWait = kSecond;
  static constexpr Nanos kReceiversWait = 61 * kSecond;  // Linux waits 30 s, and 60 s in IPv6.
  static constexpr size_t kMostBytes = 16 << 20;
  static constexpr size_t kMostAbandoned = 1 << 16;

  struct Joined {
    Record record;  // Its first fragment's.
    std::vector<uint8_t> frame;
    bool doubtful = false;  // Its receiver may have had other fragments for it.
  };

  // A datagram may have been delivered that is in no log.
  struct Doubt {
    std::optional<uint32_t> slot;  // If it is not known, the datagram was for `port`.
    uint16_t port = 0;
    Nanos since = 0;
    bool lost = false;  // The ring had no room for a part of it.
  };

  // `frame` is the record's. If it is `owned`, it is a first fragment, and the record has its chain's slot.
  std::optional<Joined> add(const Record& record, Bytes frame, bool owned, Nanos time);

  // Fragments that are not owned have been lost up to this time.
  void lose_until(Nanos time);

  // Gives up the datagrams that have waited too long.
  void expire(Nanos now);
  void stop_expiring() { expires_ = false; }  // The rest of a datagram may be with the next process.

  bool is_empty() const { return waiting_.empty(); }

  std::vector<Doubt> take_doubts() { return std::exchange(doubts_, {}); }

  // As in base/snapshot.h, once its doubts are taken. What has been restored needs resume(). That has
  // `renumber` give each first fragment's record its slot and point, or say that it is now no chain's.
  void keep(auto& snapshot) { snapshot(waiting_, bytes_, abandoned_, forgotten_at_, swept_at_, lost_until_); }
  void resume(const std::function<bool(Record&)>& renumber);

 private:
  struct Key {
    uint64_t hook;
    std::array<uint8_t, 16> src;
    std::array<uint8_t, 16> dest;
    uint32_t id;

    auto operator<=>(const Key&) const = default;
  };

  struct Datagram {
    Key key;
    Nanos began;
    std::optional<Record> owner;
    std::vector<uint8_t> way;                        // What the fragments of an honest one have alike.
    std::vector<uint8_t> headers;                    // The first one's.
    std::map<uint32_t, std::vector<uint8_t>> parts;  // By offset. They do not overlap.
    std::optional<uint32_t> size;
    size_t has = 0;
    size_t cost = 0;

    void keep(auto& snapshot) { snapshot(key, began, owner, way, headers, parts, size, has, cost); }
  };
  using Place = std::list<Datagram>::iterator;

  static bool fit(Datagram& datagram, const packet::Fragment& fragment, Bytes part);
  void note_short_start(Bytes headers, Bytes part, Nanos time);
  void abandon(Place datagram, Nanos now, bool lost = false);
  void erase(Place datagram);
  bool was_abandoned(const Key& key, Nanos now);

  std::list<Datagram> waiting_;  // The oldest first.
  std::map<Key, Place> by_key_;
  size_t bytes_ = 0;
  std::map<Key, Nanos> abandoned_;  // And when. The receiver may still have a part of each.
  Nanos forgotten_at_ = kLongAgo;   // When there were last too many of those.
  Nanos swept_at_ = kLongAgo;
  Nanos lost_until_ = kLongAgo;
  std::vector<Doubt> doubts_;
  bool expires_ = true;
};

}  // namespace cw::kernel

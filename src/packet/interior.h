#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <set>

#include "packet/tie.h"
#include "packet/translations.h"

namespace cw::packet {

// The packets that are inside one function. It ties each packet that leaves to what entered, by the rules of
// packet/change.h, for a live witness and for capture files alike.
//
// Each byte that entered can leave once. A packet that leaves as it entered needs no permission, whatever was
// done to the others of its connection.
class Interior {
 public:
  static constexpr Nanos kMemory = 4 * kSecond;  // Longer than a function may hold a packet.

  // Of a packet that is forgotten, a short hash stays for so long.
  static constexpr Nanos kTraceMemory = 30 * kSecond;
  static constexpr size_t kMostTraces = 1 << 18;

  struct Packet {
    std::shared_ptr<void> owner;  // Of the bytes.
    Parsed parsed;
    Digest digest = 0;  // Of `parsed`.
    Digested identity;  // The caller's name for it.
    Nanos time = 0;
    bool altered = false;  // A piece that stands for it had other bytes.
  };

  struct Settings {
    Permissions allowed = 0;
    size_t most_bytes = SIZE_MAX;  // Past this, the oldest packets are forgotten.

    // Cutting TCP in other places may be an offload's doing. If that is all, the caller ties the pieces.
    bool segments_free = false;

    std::function<bool(const Packet&)> is_gone;  // Optional: the caller knows that it is not inside.
  };

  // Its pointers last until the next call.
  struct Tie {
    TieKind kind = TieKind::kUnknown;
    Permissions lacks = 0;                                     // With these, it would not be kUnknown.
    boost::container::small_vector<const Packet*, 1> entered;  // Those that have now left whole.
    const Digested* like = nullptr;  // Without any: a packet of the connection that it seems to be of.
    const Packet* rejected = nullptr;
  };

  explicit Interior(Settings settings) : settings_(std::move(settings)) {}

  void enter(Packet packet);

  // Call it after enter() for every packet that may have caused this one.
  Tie leave(const Parsed& packet, Digest digest, Nanos time);

  // Frees what has left, or entered kMemory before `time`. leave() does this too.
  void forget(Nanos time);

 private:
  using Range = std::pair<uint32_t, uint32_t>;

  struct Inside : Packet {
    explicit Inside(Packet packet) : Packet(std::move(packet)), shape(parsed) {}

    Shape shape;
    uint64_t number = 0;
    bool left = false;
    uint8_t answers = 0;      // A bit for each Answer.
    std::vector<Range> gone;  // The parts that have left in pieces.
    std::optional<DatagramPart> part;
    std::optional<std::pair<Connection, uint32_t>> leaves_as;  // Its datagram's hosts and id.
  };

  // What is left of a packet that has been forgotten.
  struct Trace {
    uint64_t loose_key;
    uint64_t tight_key;
    Nanos time;

    auto operator<=>(const Trace&) const = default;
  };

  // The bytes of one entered packet that a piece holds.
  struct Share {
    Inside* packet;
    Range range;
    uint32_t size;  // Of all that packet's.
    bool differs;
  };
  using Shares = boost::container::small_vector<Share, 2>;
  using Candidates = boost::container::small_vector<Inside*, 16>;

  uint64_t tight_key(const Shape& shape, uint64_t loose) const;
  boost::container::static_vector<uint64_t, 3> keys_of(const Inside& packet) const;
  bool is_inside(const Inside& packet) const;
  Candidates find(uint64_t key);
  Candidates around_next(size_t before, size_t after);
  void unindex(const Inside& packet);
  void let_out(Inside& packet);

  std::optional<Tie> tie_whole(const Shape& left, Digest digest);
  Tie take_whole(Inside& packet, const Shape& left, Permissions needs, bool learn);
  std::optional<Tie> tie_answer(const Shape& left);
  std::multiset<Trace>::iterator find_trace(const Shape& left, bool exact);
  bool take_trace(const Shape& left, bool exact);
  const Digested* find_like(const Shape& left, Nanos time);

  // These are in interior_pieces.cc.
  // Unless `exact`, they go by the headers alone.
  std::optional<Tie> tie_pieces(const Parsed& packet, const Shape& left, Nanos time, bool exact);
  std::optional<Tie> tie_segment(const Shape& left, Nanos time, bool exact);
  std::optional<Tie> tie_fragment(const Parsed& packet, const Shape& left, bool exact);
  std::optional<Tie> tie_to_datagram(Inside& first, const Candidates& all, const DatagramPart& part,
                                     const Shape& left, bool exact);
  Tie take_shares(const Shares& shares, Permissions needs);
  static uint64_t fragments_key(const Connection& ends) { return ends.family << 8 | ends.proto; }

  Settings settings_;
  Translations translations_;
  std::deque<Inside> inside_;  // Numbered as they enter.
  uint64_t first_ = 0;
  uint64_t next_ = 0;  // After the latest that has left; the likely next to leave.
  size_t bytes_ = 0;

  // Packets that leave in order, on known connections, are tied without this. It has the keys and numbers of
  // those below `indexed_end_` that have not left.
  std::set<std::pair<uint64_t, uint64_t>> index_;
  uint64_t indexed_end_ = 0;

  std::deque<Trace> traces_;  // In the order that they entered.
  std::multiset<Trace> untaken_traces_;
  Nanos untraced_ = kLongAgo;  // When the latest packet entered of which nothing is left.
};

}  // namespace cw::packet

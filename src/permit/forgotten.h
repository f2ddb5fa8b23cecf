#pragma once

#include <boost/container/static_vector.hpp>

#include "permit/held_packets.h"
#include "permit/marks.h"
#include "permit/quotable.h"
#include "permit/translations.h"

namespace cw::packet {

// What is left of packets whose bytes were given up before they were seen to leave. Each can explain one that
// leaves later, and only if the function may have made that one of it.
class Forgotten {
 public:
  static constexpr Nanos kMemory = 30 * kSecond;
  static constexpr Nanos kJoinLimit = 260 * kSecond;  // A reassembly timer may be set from the TTL.
  static constexpr size_t kMostTraces = 1 << 17;
  static constexpr size_t kMostDataBytes = 16 << 20;
  static constexpr size_t kOverdueKeys = 1 << 20;

  // A function holds no packet for longer than `longest_stay`, unless it has stalled.
  Forgotten(Permissions allowed, Nanos longest_stay, const Translations& translations, HeldPackets& held,
            const KeyedHash& hash)
      : allowed_(allowed),
        longest_stay_(longest_stay),
        translations_(translations),
        held_(held),
        hash_(hash) {}

  void add(const Held& packet);
  // While packets that waited in a stall may be unread, `now` says nothing of when those left.
  void expire(Nanos now, bool is_catching_up);

  // First fragments may have entered by this time, of which nothing is known.
  void lose_fragments(Nanos time) { lost_until_ = time + kJoinLimit; }

  // How much a packet has kept of what `normalize` may change.
  enum class Match : uint8_t { kNone, kLookalike, kSameNumbers, kSameOptions, kTranslated, kUnchanged };
  static Match match_of(const Header& entered, uint64_t edits, const Keyed& left);

  // `way` is the one that leads to this packet's connection, if there is any.
  Match find(const Keyed& left, const Translations::Way* way) { return search(left, way).first; }

  // Whether some that it may be are of another connection than this one.
  bool has_others(const Keyed& left, uint64_t connection) const;

  struct Taken {
    Match match = Match::kNone;
    Digest digest = 0;  // Of the packet that entered, if its trace was still there.
    Digest family = 0;
    Nanos time = 0;
    bool is_sole = false;  // No other trace fits.
    bool is_own = false;   // It is of the connection that `way` leads from.
  };
  Taken take(const Keyed& left, const Translations::Way* way);

  // `left` is being taken for `packet`. If it may be an older one instead, that one's trace gives way to this
  // packet's, which lasts longer. With `knows_ends`, only its own connection's may.
  void trade(const Held& packet, const Keyed& left, const Translations::Way* way, bool knows_ends);

  // Whether the packet rejects one that has no such answer yet.
  enum class Answers : uint8_t { kNo, kMaybe, kSurely };
  Answers take_answered(const Keyed& left, const Translations::Way* way, Nanos time);

  void keep(auto& snapshot) {
    snapshot(allowed_, traces_, first_, first_with_data_, data_bytes_, index_, unjoined_, overdue_,
             short_quotes_, unquoted_, lost_until_, untraced_);
  }

 private:
  struct Trace {
    Header header;
    uint64_t contents;
    uint64_t connection;
    uint64_t edits;
    uint64_t quoted;
    Digest digest;
    Digest family;
    Nanos time;
    bool has_way;  // It is no ICMP error, and no fragment without ports.
    bool is_first_fragment;
    bool taken = false;
    uint8_t answers = 0;  // A bit for each kind of Answer.

    Scrubbable scrubbable;

    // If the function may reject it. The oldest lose their data past kMostDataBytes.
    Quotable quotable;
    std::vector<uint8_t> data;

    void keep(auto& snapshot) {
      snapshot(header, contents, connection, edits, quoted, digest, family, time, has_way, is_first_fragment,
               taken, answers, scrubbable, quotable, data);
    }
  };

  // First fragments with one connection and id. A function may say much later that the rest never came.
  struct Unjoined {
    uint64_t key;
    Header header;
    Nanos time;
    Quotable quotable;    // Of the last one.
    uint64_t ip_options;  // Their hash.
    uint64_t options;     // Likewise.
    uint32_t unanswered = 1;
    bool differ = false;
  };

  using Entry = std::array<uint64_t, 3>;  // A key, what may have been normalized, and the trace's own number.

  void add_unjoined(const Held& packet);
  void put_unjoined(Unjoined first);
  void add_overdue(const Unjoined& first);
  bool take_overdue(uint64_t key);
  const Unjoined* find_unjoined(uint64_t key, Nanos time) const;
  void spend_unjoined(uint64_t key, Nanos time);
  bool take_lost_fragment(const Keyed& error, Nanos time);
  Answers take_unjoined(const Keyed& error, Nanos time);
  bool take_traced(const Keyed& left, const Translations::Way* way);
  bool may_quote(Bytes quote, std::set<Entry>::const_iterator entry, int& steps);
  uint64_t mark_of_quote(const Connection& ends, Bytes short_quote) const;
  uint64_t mark_of_hosts(const Connection& ends) const;
  void drop_data(Trace& trace);
  std::pair<Match, uint64_t> search(const Keyed& left, const Translations::Way* way) const;
  Match match(const Trace& trace, const Keyed& left) const;
  boost::container::static_vector<Entry, 3> entries_of(uint64_t number) const;
  void remove(uint64_t number);
  uint64_t mark_of(const Header& header, uint64_t contents, uint64_t connection, uint64_t edits) const;

  Permissions allowed_;
  Nanos longest_stay_;
  const Translations& translations_;
  HeldPackets& held_;
  const KeyedHash& hash_;
  std::deque<Trace> traces_;  // In the order that they entered.
  uint64_t first_ = 0;
  uint64_t first_with_data_ = 0;
  size_t data_bytes_ = 0;
  std::set<Entry> index_;
  RecentTable<Unjoined> unjoined_{kJoinLimit};
  // How many it no longer has, by a part of their keys. Each may be answered once, however late.
  boost::unordered_flat_map<uint32_t, uint32_t> overdue_;
  Marks short_quotes_{kJoinLimit};  // Of the packets whose ports Linux would not quote.
  Marks unquoted_{kMemory};         // The errors with no quote that may yet come, by their hosts.
  Nanos lost_until_ = kLongAgo;
  Marks untraced_{longest_stay_};  // Those whose traces were given up too, while they may well be inside.
};

}  // namespace cw::packet

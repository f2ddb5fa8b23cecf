#pragma once

#include "permit/held_packets.h"
#include "permit/marks.h"
#include "permit/translations.h"

namespace cw::packet {

// The packets that were given up for lack of room, while a function may yet cut or join them. Their bytes are
// gone, so a piece is held to what their headers said, and all pieces together to their size.
class GivenUp {
 public:
  GivenUp(Permissions allowed, Nanos longest_stay, const HeldPackets& held, const KeyedHash& hash)
      : may_translate_((allowed & kNat) != 0), longest_stay_(longest_stay), held_(held), hash_(hash) {}

  void add(const Held& packet, Nanos now);
  void expire(Nanos now) { marks_.expire(now); }

  // Whether `left` may hold bytes of one. `way` is the one that leads to its connection, if there is any.
  bool has_stream(const Keyed& left, const Translations::Way* way) const;
  bool take_opening(const Keyed& left, const Translations::Way* way);
  bool has_datagram(uint64_t datagram) const;

  // For a packet that may: how many of them it stands for. It is 0 once their bytes are spent.
  uint32_t take_bytes(const Keyed& left, Nanos now);

  void keep(auto& snapshot) { snapshot(may_translate_, marks_, totals_); }

 private:
  struct Total {
    uint64_t bytes = 0;
    uint32_t packets = 0;
    Nanos until = kLongAgo;
  };

  uint64_t hosts_key(const Header& header) const;
  uint64_t source_of(const Keyed& left, const Translations::Way* way) const;

  bool may_translate_;
  Nanos longest_stay_;
  const HeldPackets& held_;
  const KeyedHash& hash_;
  Marks marks_{longest_stay_};
  RecentTable<Total> totals_{longest_stay_};  // By their hosts.
};

}  // namespace cw::packet

#pragma once

#include "permit/keyed_hash.h"
#include "permit/recent_table.h"

namespace cw::tap {

// The trailers and the neighbours' frames that have lately entered a function. Any others that leave it are
// its own, which takes the permission `trailer` or `link_talk`. It may always take a trailer off.
class RecentExtras {
 public:
  static constexpr Nanos kMemory = 33 * kSecond;  // As long as a blocked packet may return.

  enum class Entered : uint8_t { kNo, kMaybe, kYes };

  explicit RecentExtras(const Key& key) : hash_(packet::Digester(key)) {}

  // All take Ethernet frames.
  void add_trailer(Bytes frame, Nanos time);
  Entered has_trailer(Bytes frame, Nanos time, bool may_drop) const {
    return has(key_of_trailer(frame), time, may_drop ? kMemory : kLongestHold);
  }
  bool has_trailer_of_any(Bytes frame) const;  // Whether it is known to have come with some packet.
  void add_chatter(Bytes frame, Nanos time) { add(key_of_chatter(frame), time); }
  Entered has_chatter(Bytes frame, Nanos time) const { return has(key_of_chatter(frame), time, kMemory); }

  void keep(auto& snapshot) { snapshot(hash_, entered_, trailers_, pushed_out_); }

 private:
  static constexpr Nanos kLongestHold = 6 * kSecond;  // Twice that of a function which may not drop.

  uint64_t key_of_trailer(Bytes frame) const;
  uint64_t key_of_chatter(Bytes frame) const;
  void add(uint64_t key, Nanos time);
  Entered has(uint64_t key, Nanos time, Nanos hold) const;

  packet::KeyedHash hash_;
  packet::RecentTable<Nanos> entered_{kMemory};
  packet::RecentTable<Nanos> trailers_{kLongestHold};  // Without their packets.
  Nanos pushed_out_ = kLongAgo;                        // When the latest entered for which there was no room.
};

}  // namespace cw::tap

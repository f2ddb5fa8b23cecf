#pragma once

#include "packet/vxlan.h"
#include "permit/recent_table.h"
#include "tap/records.h"

namespace cw::tap {

// Holds a function to what each VXLAN header has beside its VNI, such as a group policy id. A receiver may
// refuse a datagram by that. Most chains have none, so a witness makes this only when it meets some.
class FlagsWatch {
 public:
  // `flags` is as from packet::vxlan_flags().
  void enter(Digest digest, uint64_t flags, Nanos time) {
    entered_.put(key_of(digest, flags), true, time);
    if (flags != 0) entered_.put(digest, true, time);
  }

  bool admits(Digest entered, uint64_t flags) const {
    return entered_.find(key_of(entered, flags)) != nullptr ||
           (flags == 0 && entered_.find(entered) == nullptr);
  }

  void keep(auto& snapshot) { snapshot(entered_); }

 private:
  static constexpr Nanos kKept = 34 * kSecond;  // A function that may drop can hold a packet so long.

  static uint64_t key_of(Digest digest, uint64_t flags) { return bound(flags + 1, digest); }

  packet::RecentTable<bool> entered_{kKept};
};

}  // namespace cw::tap

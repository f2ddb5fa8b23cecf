#pragma once

#include <map>

#include "permit/families.h"
#include "permit/translations.h"

namespace cw::packet {

// Holds a NAT to one translation for the connections that teach none, because their packets are inside
// together with lookalikes. Whichever is which, no more connections may leave than entered, and no two as
// one.
class LookalikeEnds {
 public:
  // For each member of a family with mixed ends. Connections are hashes, with their VLANs.
  void enter(uint64_t contents, uint64_t connection, Nanos time);

  // Whether some member of `family` may leave as this connection.
  bool admit(const Family& family, uint64_t contents, uint64_t connection, Nanos time);

  void keep(auto& snapshot) { snapshot(entered_, left_); }

 private:
  static constexpr size_t kMostConnections = 1 << 16;
  static constexpr Nanos kLongestStay = 4 * kSecond;

  // The connections that have lately had packets with each contents.
  class Window {
   public:
    struct Seen {
      uint64_t contents = 0;
      Nanos time = kLongAgo;
      uint64_t family = 0;            // The number of the last that it left from.
      uint64_t sources = UINT64_MAX;  // As Family::connections: those of which it may be the translation.
    };

    explicit Window(Nanos memory) : memory_(memory) {}

    // The caller sets its time. Null if there is no room.
    Seen* note(uint64_t contents, uint64_t connection, Nanos now);
    uint32_t count(uint64_t contents) const { return counts_.contains(contents) ? counts_.at(contents) : 0; }
    bool lacks_some(Nanos now) const { return now <= full_at_ + memory_; }

    void keep(auto& snapshot) { snapshot(full_at_, seen_, counts_, order_); }

   private:
    Nanos memory_;
    Nanos full_at_ = kLongAgo;
    boost::unordered_flat_map<uint64_t, Seen> seen_;
    boost::unordered_flat_map<uint64_t, uint32_t> counts_;
    std::multimap<Nanos, uint64_t> order_;  // Each key of `seen_`, no later than its time.
  };

  Window entered_{Translations::kOtherMemory + kLongestStay};
  Window left_{Translations::kOtherMemory};
};

}  // namespace cw::packet

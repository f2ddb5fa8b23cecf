#pragma once

#include <vector>

#include "packet/parser.h"

namespace cw::kernel {

// Linux merges TCP segments whose IPv4 ids count up, and also those that all have one id, as a translator
// from IPv6 sends them. A program is not told which it did. This works it out from the connection's last
// packet.
class IpIds {
 public:
  enum class Pattern : uint8_t { kRising, kFixed, kUnknown };

  // Takes each packet that one slot saw, merged or not. It is kUnknown for the first that is seen of a
  // connection, and where the last two disagree with those before.
  Pattern note(uint32_t slot, const packet::Parsed& packet);

 private:
  struct Last {
    uint64_t connection = 0;  // A hash, with the slot.
    uint32_t sequence = 0;
    uint16_t id = 0;
    Pattern pattern = Pattern::kUnknown;
    bool opens : 1 = false;
    bool has_data : 1 = false;
  };

  // The latest comes first.
  struct alignas(64) Bucket : std::array<Last, 4> {};

  static Pattern pattern_after(const Last& last, const Last& now);

  std::vector<Bucket> buckets_;  // A cache, by that hash.
};

}  // namespace cw::kernel

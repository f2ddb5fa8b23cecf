#pragma once

#include <vector>

#include "packet/parser.h"

namespace cw::kernel {

// Linux keeps two facts about a merged TCP frame where no program can read them. This infers them from the
// earlier packets of its connection.
class Senders {
 public:
  struct Habits {
    bool one_id = false;        // Its segments all have one IPv4 id. Otherwise the ids count up.
    bool accurate_ecn = false;  // They all have its CWR bit. Otherwise only the first does.
  };

  // Takes each packet that one slot saw, merged or not.
  Habits note(uint32_t slot, const packet::Parsed& packet);

 private:
  struct Last {
    uint64_t connection = 0;  // A hash, with the slot.
    uint32_t sequence = 0;
    uint16_t id = 0;
    bool one_id : 1 = false;
    bool has_data : 1 = false;
    bool had_ae : 1 = false;      // Since the SYN, a packet had the bit that only Accurate ECN sets,
    bool lacked_cwr : 1 = false;  // or one had no CWR.
  };

  // The latest comes first.
  struct alignas(64) Bucket : std::array<Last, 4> {};

  std::vector<Bucket> buckets_;  // A cache, by that hash.
};

}  // namespace cw::kernel

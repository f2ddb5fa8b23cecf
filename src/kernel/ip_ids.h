#pragma once

#include <vector>

#include "packet/parser.h"

namespace cw::kernel {

// Linux merges TCP segments whose IPv4 ids count up, and also those that may not be fragmented and all have
// one id, as a translator from IPv6 sends them. A program is not told which it did. This works it out from
// the connection's last id.
class IpIds {
 public:
  enum class Pattern : uint8_t { kRising, kFixed, kUnknown };

  // Whether a frame that is not merged may be worth noting, by a glance at it.
  static bool may_tell(Bytes frame);

  // Takes a packet that one slot saw, merged or not. kUnknown only for a connection's first, if its id is 0.
  Pattern note(uint32_t slot, const packet::Parsed& packet);

 private:
  struct Last {
    uint64_t connection = 0;  // A hash, with the slot.
    uint32_t sequence = 0;
    uint16_t id = 0;
    Pattern pattern = Pattern::kUnknown;
  };

  std::vector<Last> last_;  // A cache, by that hash.
};

}  // namespace cw::kernel

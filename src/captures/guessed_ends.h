#pragma once

#include "packet/sighting.h"
#include "permit/recent_table.h"

namespace cw::verify {

// A NAT translates each connection in one way, so no more connections leave than entered. That holds
// whichever lookalike is which, and so shows a redirected one that a tie took for another connection's first.
class GuessedEnds {
 public:
  // A datagram that left translated.
  struct Tied {
    uint64_t contents = 0;  // See Lookalikes.
    Tag entered = 0;
    Tag left = 0;
    Nanos time = 0;
  };

  // Call it for each. If it is, some packet with those contents was redirected.
  bool is_one_too_many(const Tied& tied);

 private:
  // A NAT may forget a connection that is idle for longer.
  static constexpr Nanos kMemory = 30 * kSecond;

  packet::RecentTable<int64_t> spare_{
      kMemory};  // By contents: connections that entered, less those that left.
  packet::RecentTable<bool> entered_{kMemory};
  packet::RecentTable<bool> left_{kMemory};  // Whether it was one too many.
};

}  // namespace cw::verify

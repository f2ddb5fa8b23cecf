#pragma once

#include <limits>

#include "base/verdict.h"

namespace cw::ledger {

// Whether it holds connections that no index lists, as a pool's block does. One of release 0.5.0 has no
// connection, and is in no zone as such.
inline bool is_shared(const Verdict& verdict) { return verdict.mixed && verdict.connection; }

// Whether a verdict is the open-ended record that closes every flow of its log.
inline bool closes_log(const Verdict& verdict) { return verdict.open_ended && verdict.flow == kPoolFlow; }

// What a stretch of a chain's list holds, so that a read can skip it unseen. Pages and windows have one.
struct Zone {
  // The low bits of `holds` are one for each Outcome.
  static constexpr uint8_t kPool = 0x08;
  static constexpr uint8_t kStrays = 0x10;
  static constexpr uint8_t kLogClosed = 0x20;

  uint64_t first = 0;  // Sequence numbers.
  uint64_t end = 0;
  uint8_t holds = 0;
  uint64_t least_flow = std::numeric_limits<uint64_t>::max();  // Of connections' own flows.
  uint64_t greatest_flow = 0;
  Nanos earliest = kForever;
  Nanos latest = kLongAgo;

  static Zone at(uint64_t sequence) { return {.first = sequence, .end = sequence}; }

  uint64_t size() const { return end - first; }
  bool may_hold_flow(uint64_t flow) const;

  // Each takes what comes next in the list.
  void add(const Verdict& verdict);
  void add(const Zone& next);
};

inline uint8_t bit_of(Outcome outcome) { return 1U << static_cast<unsigned>(outcome); }

void write(Writer& out, const Zone& zone);
Zone read_zone(Reader& in);
std::string pack(const Zone& zone);

}  // namespace cw::ledger

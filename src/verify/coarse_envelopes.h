#pragma once

#include <span>
#include <vector>

#include "decide/chain.h"
#include "decide/transit.h"
#include "tap/tally.h"

namespace cw::verify {

// Some packets of a tally.
struct Tallied {
  // Uses up as much of `envelopes` as these have.
  static Tallied take(std::span<const uint64_t> names, std::span<tap::Tally::Alike>& envelopes);

  void add(std::span<const uint64_t> more, tap::Tally::Alike alike);  // Whatever `alike.packets` says.
  size_t weight() const { return names.size() + aliases.size() + 2 * envelopes.size(); }  // In names.

  std::vector<uint64_t> names;
  std::vector<tap::Tally::Alike> envelopes;
  std::vector<uint64_t> aliases;  // As in decide::Transit. Only an exit's count.
  std::vector<uint32_t> pieces;   // The places of those that are only a piece of a packet, and not the last.
  std::vector<uint8_t> levels;    // As in decide::Transit.
};

// What one hop must keep of a packet besides its digest, in the terms of a decide::Transit. The bits that it
// may not touch go into the name. The rest is a state, which it may change only in some ways.
class EnvelopeRule {
 public:
  struct Room {
    std::vector<uint64_t> names;
    std::vector<uint64_t> states;
    std::vector<uint64_t> aliases;
  };

  // With `has_two_headers`, a tap of the chain may be unable to tell whether a packet came by a routed link.
  EnvelopeRule(const decide::Hop& hop, bool has_two_headers);

  // The result points into `room`, and into `routed`, which is of their tally.
  decide::Transit::Packets read(const Tallied& packets, std::span<const tap::RoutedHeader> routed,
                                decide::Source source, Room& room) const;

  // A function's instances have their packets apart.
  static uint64_t in_instance(uint64_t name, uint8_t instance);

  uint8_t ttl_in(uint64_t state) const;

  // A function that changes or answers packets may let out another connection than went in.
  void forget_levels() { keeps_levels_ = false; }

 private:
  // Whether an honest hop may take a packet from the one state to the other.
  bool allows(uint64_t entered, uint64_t left, std::span<const tap::RoutedHeader> routed) const;

  bool is_function_;
  bool keeps_levels_ = true;
  decide::Rules rules_;
  std::vector<decide::Source> unmarked_;
  Envelope in_name_ = 0;
};

}  // namespace cw::verify

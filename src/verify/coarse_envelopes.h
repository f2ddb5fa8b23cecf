#pragma once

#include <span>
#include <vector>

#include "decide/chain.h"
#include "tap/tally.h"

namespace cw::verify {

// Some packets of a tally.
struct Tallied {
  void add(std::span<const uint64_t> more, tap::Tally::Alike alike);     // Whatever `alike.packets` says.
  size_t weight() const { return names.size() + 2 * envelopes.size(); }  // In names.

  std::vector<uint64_t> names;
  std::vector<tap::Tally::Alike> envelopes;
};

// What one hop must keep of a packet besides its digest, in the terms of a decide::Transit. The bits that it
// may not touch go into the name. The rest is a state, which it may change only in some ways.
class EnvelopeRule {
 public:
  struct Packets {
    std::vector<uint64_t> names;
    std::vector<uint64_t> states;
  };

  // With `has_two_headers`, a tap of the chain may be unable to tell whether a packet came by a routed link.
  EnvelopeRule(const decide::Hop& hop, bool has_two_headers);

  // `out` is only reused for its memory.
  const Packets& read(const Tallied& packets, decide::Source source, Packets& out) const;

  // Whether an honest hop may take a packet from the one state to the other. `routed` is of the exit's tally.
  bool allows(uint64_t entered, uint64_t left, std::span<const tap::RoutedHeader> routed) const;

 private:
  bool is_function_;
  decide::Rules rules_;
  std::vector<decide::Source> unmarked_;
  Envelope in_name_ = 0;
};

}  // namespace cw::verify

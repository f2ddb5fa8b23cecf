#pragma once

#include <deque>
#include <functional>
#include <map>

#include "verify/differences.h"

namespace cw::verify {

// Carries what befell a piece after its function over to the packet that it was cut from.
//
// A packet is rebuilt from the last of its pieces. If an earlier one went missing further down, the packet
// takes on that one's record, and so has its own block told. If one left the function dead, so did the
// packet.
class HarmedPieces {
 public:
  // Null for a record that is forgotten, or that never was.
  using Find = std::function<Missing*(Ref)>;

  explicit HarmedPieces(Find find) : find_(std::move(find)) {}

  // `piece` holds some bytes of the packet `whole`, and left the function by `time`. It is kNothing
  // unless it completes another packet.
  void add(Digest whole, const Trace& piece, Nanos time);

  // `whole` has just been rebuilt from its last piece.
  void pass_on(Trace& whole);

  void forget_before(Nanos time);

 private:
  Find find_;
  std::multimap<std::pair<Digest, Nanos>, Trace> pieces_;  // By their packets and their times.
  std::deque<std::pair<Digest, Nanos>> added_;
};

}  // namespace cw::verify

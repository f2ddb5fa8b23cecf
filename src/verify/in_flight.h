#pragma once

#include <functional>
#include <span>

#include "verify/copies.h"

namespace cw::verify {

// Shows Copies the tagger's packets that it needs to see: those still inside the chain when their block ends,
// those that are missing, and every later copy of these.
class InFlight {
 public:
  using HomeOf = std::function<Home(Tag)>;  // The open block of a connection's packets.

  InFlight(Evidence& evidence, Copies& copies, HomeOf home_of)
      : evidence_(evidence), copies_(copies), home_of_(std::move(home_of)) {}

  // Whether add() has all that it needs. If not, the tagger has been asked when it sent some copies.
  bool ready(const Segment& run, std::span<const Trace> traces);

  // No cut that matters will come before `ended`.
  void add(const Segment& run, std::span<const Trace> traces, Nanos ended);

  // From this time on, some connections' packets go to other blocks. With no tags, any may.
  void cut(Nanos time, std::span<const Tag> sorted_tags = {});

  void forget() { inside_ = {}; }  // Their blocks are lost.

  Nanos last_seen() const { return last_seen_; }  // Of any packet so far.

 private:
  struct Packet {
    Trace trace;
    Nanos last_seen;
  };

  bool needs_times(const Segment& run) const {
    return has_copies_ && run.last - run.first > 2 * kOrderTolerance;
  }
  bool rolls(Digest digest, const Segment& run) const;
  void join(const Trace& trace, Nanos sent, Nanos last_seen);

  Evidence& evidence_;
  Copies& copies_;
  HomeOf home_of_;
  Fifo<Packet> inside_;  // Those in no group that may still have been inside when the last run ended.
  RunId last_run_;
  Nanos last_seen_ = kLongAgo;
  Nanos last_delivered_ = kLongAgo;
  bool has_copies_ = false;  // The run that is ready.
};

}  // namespace cw::verify

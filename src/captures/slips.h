#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/time.h"

namespace cw::verify {

// Among nothing but copies, a drop and a replay cancel in the count. Only the clock shows them: the copies
// between the two are each a period late or early. So does a longer queue, and that stretch is in doubt.
class Slips {
 public:
  // Each delay may include a hold of up to this, by the tagger.
  void allow_for(Nanos hold) { hold_ = hold; }
  // Copies may then be late, but never early.
  void allow_drops() { may_drop_ = true; }

  // A packet that can be no other took so long, by the two captures' clocks.
  void anchor(Nanos delay) {
    delay_ = delay;
    guessed_at_.reset();
    if (!streams_.empty()) streams_ = decltype(streams_)();
  }

  // The next so many `copies` of a class have left a hop. If none is missing or extra, the last of them
  // `entered` then, and took so long. If they have been out of place for a while, returns since when.
  std::optional<Nanos> note(uint64_t name, Nanos entered, Nanos delay, uint32_t copies = 1);

 private:
  struct Stream {
    Nanos since = 0;  // The copies after this are averaged, since jitter may exceed a period.
    uint32_t copies = 0;
    uint32_t samples = 0;
    double lag = 0;    // Their sum.
    double drift = 0;  // How much lag the clocks explain.
    int spans_out = 0;
    double period = 0;  // In the span before.
    // When the first copy that was off time entered, in this span and since the last in place began.
    Nanos first_off = kForever;
    Nanos earlier_off = kForever;
  };

  Nanos hold_ = 0;
  bool may_drop_ = false;
  std::optional<Nanos> delay_;
  std::optional<Nanos> guessed_at_;  // When the copy entered whose delay that is, for lack of an anchor.
  boost::unordered_flat_map<uint64_t, Stream> streams_;
};

}  // namespace cw::verify

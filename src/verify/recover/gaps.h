#pragma once

#include "chain.pb.h"
#include "decide/core.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// What decide::Gap::cause holds.
struct Cause {
  uint8_t point = 0;
  Reason reason = Reason::kNone;

  decide::Cause packed() const { return point << 8 | static_cast<uint8_t>(reason); }
  static Cause unpack(decide::Cause cause) {
    return {static_cast<uint8_t>(cause >> 8), static_cast<Reason>(cause & 0xff)};
  }
};

// Puts every trouble of a chain's taps as a gap, and keeps those until the core takes them.
// docs/recovering.md has the table. Times are on the timeline, and widened by their errors.
class Gaps {
 public:
  explicit Gaps(const pb::Chain& chain);

  // Whether a tap's lapse is about this chain.
  bool concerns(size_t point, const tap::Lapse& lapse) const;

  void add(size_t point, const tap::Lapse& lapse, Bounds time);  // But for a stall.

  // Nothing says what passed the point in that time. With `forgot`, nor what had been blocked or lost before.
  void add_blind(size_t point, Bounds time, Reason reason = Reason::kTapBlind, bool forgot = false);

  // Only the last part of that.
  void add_forgetting(size_t point, Nanos time, Reason reason) {
    add(point, decide::Gap::kUnlogged, {time, time}, 0, reason);
    waiting_.back().forgot = true;
  }

  // Nothing says that what the point logged in that time went on.
  void add_unsent(size_t point, Bounds time, Reason reason) {
    add(point, decide::Gap::kUnsent, time, decide::Gap::kUnbounded, reason);
  }

  // The point's first log of the chain began then.
  void add_first_start(size_t point, Nanos since);

  // Those that ended by `start` are left out, since a core that begins there has had them or has a wider one.
  // `logs` gives each point's.
  void give(decide::Core& core, Nanos start, Nanos widen, const auto& logs) {
    for (decide::Gap gap : std::exchange(waiting_, {})) {
      gap.to = logs(gap.source.point).sent_by(gap.to) + widen;
      gap.from = std::max(gap.from, start) - widen;
      if (gap.to > start) core.add(gap);
    }
  }

  // Whether a gap with no bound has just ended at this point or the one above. The core vouches again once
  // some packets have come through in a row, and sees that sooner by their own times than by their runs'.
  bool ends_near(size_t point, Bounds run) const;

  bool empty() const { return waiting_.empty(); }

 private:
  void add(size_t point, decide::Gap::Kind kind, Bounds time, uint64_t count, Reason reason);

  ChainId chain_;
  std::vector<bool> in_kernel_;     // By point.
  std::vector<Nanos> blind_until_;  // By point.
  std::vector<decide::Gap> waiting_;
};

}  // namespace cw::recover

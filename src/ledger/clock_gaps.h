#pragma once

#include <optional>

#include "ledger/protocol.h"

// The ledger's clock stands still from one leader's last stamp until the next leader begins. These measure
// those gaps, so that a checkpoint has an age across an election.
namespace cw::ledger {

// What a follower has learnt by asking its leader the time. Only a round trip bounds how late such news is:
// a replica cannot tell how long a stamp was on its way.
class LeadersClock {
 public:
  static constexpr Nanos kLongestTrip = 250 * kMillisecond;
  static constexpr Nanos kLongestReach = 30 * kSecond;  // From a reading to its leader's last stamp.

  static constexpr Nanos kAskEvery = 5 * kSecond;

  bool is_due(const pb::LedgerMeta& meta, Nanos now) const {
    return now >= heard_at_ + kAskEvery || !would_show(meta, now);
  }
  void take(const pb::ClockReading& reading, Nanos asked_at, Nanos now);

  // What the clock of the last stamp would show now, if that is known. It errs early.
  std::optional<Nanos> would_show(const pb::LedgerMeta& meta, Nanos now) const;

 private:
  std::optional<pb::ClockReading> reading_;
  Nanos heard_at_ = 0;
};

// Call it before `meta` takes the first stamp of `next`.
void note_change_of_clock(pb::LedgerMeta& meta, const pb::SteadyClock& next);

// Gives `answer` the age of a checkpoint if every gap since was measured, and the machines that timed it.
void date_checkpoint(const pb::LedgerMeta& meta, Nanos saved_at, pb::LedgerResult::Write& answer);

}  // namespace cw::ledger

#include "ledger/pressure.h"

#include <algorithm>

#include "raft/beat.h"

namespace cw::ledger {
namespace {

constexpr Nanos kHarmlessWait = 15 * kMillisecond;
constexpr int kGapForEachWait = 10;

// A chain that is on time is at most 600 ms old, so it still reads as current at this rate.
constexpr Nanos kLongestGap = 600 * kMillisecond;

}  // namespace

Pressure::Pressure(Runtime& runtime) : runtime_(runtime) { sample(); }

Nanos Pressure::report_gap() const {
  const Nanos wait = std::ranges::min(waits_);
  return wait < kHarmlessWait ? 0 : std::min(kGapForEachWait * wait, kLongestGap);
}

void Pressure::sample() {
  const Nanos now = runtime_.now();
  raft::after_beats(runtime_, 1, [this, due = now + raft::kBeat - now % raft::kBeat] {
    waits_.at(samples_++ % waits_.size()) = runtime_.now() - due;
    sample();
  });
}

}  // namespace cw::ledger

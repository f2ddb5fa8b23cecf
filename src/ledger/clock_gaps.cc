#include "ledger/clock_gaps.h"

#include <ranges>

namespace cw::ledger {
namespace {

constexpr int kMostFormerClocks = 3;
constexpr Nanos kTimeOverDrift = 1000;

}  // namespace

void LeadersClock::take(const pb::ClockReading& reading, Nanos asked_at, Nanos now) {
  if (now - asked_at > kLongestTrip || (reading_ && asked_at < heard_at_)) return;
  reading_ = reading;
  heard_at_ = now;
}

// From the reading to the last stamp both clocks ran, and they may have drifted apart.
std::optional<Nanos> LeadersClock::would_show(const pb::LedgerMeta& meta, Nanos now) const {
  if (!reading_ || reading_->steady().boot() != meta.steady().boot() ||
      reading_->steady().origin() != meta.steady().origin())
    return std::nullopt;
  const Nanos clock = bounded(reading_->clock());
  const Nanos reach = std::max<Nanos>(meta.clock() - clock, 0);
  if (reach > kLongestReach) return std::nullopt;
  return clock + (now - heard_at_) - reach / kTimeOverDrift;
}

void note_change_of_clock(pb::LedgerMeta& meta, const pb::SteadyClock& next) {
  if (meta.has_steady()) {
    auto& all = *meta.mutable_former_clocks();
    if (all.size() == kMostFormerClocks) all.erase(all.begin());
    pb::LedgerMeta::FormerClock& former = *all.Add();
    former.set_boot(meta.steady().boot());
    former.set_since(meta.steady_since());
    if (next.has_gap() && next.former_origin() == meta.steady().origin())
      former.set_gap(std::clamp<Nanos>(next.gap(), 0, kForever / 4 / kMostFormerClocks));
  }
  meta.set_steady_since(meta.clock());
}

void date_checkpoint(const pb::LedgerMeta& meta, Nanos saved_at, pb::LedgerResult::Write& answer) {
  Nanos age = meta.clock() - saved_at;
  Nanos since = meta.steady_since();
  bool is_measured = true;
  answer.add_timed_by(meta.steady().boot());
  for (const pb::LedgerMeta::FormerClock& former : meta.former_clocks() | std::views::reverse) {
    if (saved_at > since) break;
    answer.add_timed_by(former.boot());
    is_measured &= former.has_gap();
    age += former.gap();
    since = former.since();
  }
  if (is_measured && saved_at > since) answer.set_checkpoint_age(age);
}

}  // namespace cw::ledger

#include "ledger/leader_watch.h"

namespace cw::ledger {
namespace {

// A verifier reports at least every 600 ms, and at once again if its report cannot count.
constexpr Nanos kAllHaveReported = 700 * kMillisecond;

}  // namespace

Nanos LeaderWatch::Reading::date(Nanos moment) const {
  return asked_at + (moment - shown) - std::max<Nanos>(moment - shown, 0) / kDriftDivisor;
}

pb::ClockWatch LeaderWatch::question() const {
  pb::ClockWatch watch;
  if (readings_.empty()) return watch;
  watch.set_clock(clock_);
  watch.set_since(readings_.front().shown);
  return watch;
}

bool LeaderWatch::take(const pb::ClockWatch& reading, Nanos asked_at, Nanos now) {
  heard_at_ = now;
  if (std::exchange(clock_, reading.clock()) != reading.clock()) {
    readings_.clear();
    return true;
  }
  const Nanos shown = bounded(reading.now());
  if (!readings_.empty()) {
    if (shown <= readings_.back().shown) return false;
    const Nanos expected = readings_.back().date(shown);
    // Our own clock has lost time, so the readings are older than they look.
    if (expected > now) {
      for (Reading& each : readings_) each.asked_at -= expected - now;
    }
    if (expected >= asked_at) return false;
  }
  readings_.push_back({shown, asked_at});
  thin_out();
  return false;
}

// The older they are, the fewer are kept: about a hundred in a year. To lack one only makes dates earlier.
void LeaderWatch::thin_out() {
  const Nanos latest = readings_.back().shown;
  for (size_t i = 1; i + 1 < readings_.size(); ++i) {
    const Nanos next = readings_[i + 1].shown;
    if (next - readings_[i - 1].shown < std::max(100 * kMillisecond, (latest - next) / 2))
      readings_.erase(readings_.begin() + static_cast<ptrdiff_t>(i--));
  }
}

bool LeaderWatch::covers(const pb::ClockWatch& reading) const {
  return reading.clock() == clock_ && reading.has_since() && !readings_.empty() &&
         reading.since() == readings_.front().shown;
}

Age LeaderWatch::checked(Age age, const pb::ClockWatch& reading, Nanos asked_at) const {
  if (age == kUnknownAge || !covers(reading)) return kUnknownAge;
  const Nanos moment = moment_of(age, bounded(reading.now()));
  // The report counted from what its verifier had heard of the leader's clock. That was no earlier than this,
  // and no earlier than the first reading.
  const Nanos heard = moment - kLongestReckoning;
  const auto later =
      std::ranges::upper_bound(readings_.begin() + 1, readings_.end(), heard, {}, &Reading::shown);
  const Nanos date = std::prev(later)->date(moment);
  return date + kLeastStandstill >= moment_of(age, asked_at) ? age : age_of(date, asked_at);
}

bool LeaderWatch::was_too_early(const pb::ClockWatch& reading) const {
  return !covers(reading) || reading.now() < reading.since() + kAllHaveReported;
}

}  // namespace cw::ledger

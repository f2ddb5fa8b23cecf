#include "captures/run_ends.h"

#include <algorithm>
#include <ranges>

namespace cw::verify {

void RunEnds::note_placed(const CapturedPacket& packet, std::optional<Landmark> matched) {
  if (const auto copies = copies_.find(packet.digested.digest); --copies->second == 0) copies_.erase(copies);
  ++placed_;
  while (matched && !runs_.empty() && runs_.front().time <= matched->time) {
    const Landmark run = runs_.front();
    runs_.pop_front();
    placed_ = 0;
    if (run.key == matched->key && run.time == matched->time) break;
  }
}

std::optional<RunEnds::End> RunEnds::next(Nanos frontier, std::optional<Nanos> offset) {
  for (; !runs_.empty() && runs_.front().time < frontier; runs_.pop_front())
    placed_ -= runs_.front().run_count;
  if (runs_.empty()) return std::nullopt;
  const Nanos to_timeline = offset.value_or(runs_.front().run_first - waiting_.front().clock);
  ptrdiff_t start = -placed_;
  for (const Landmark& run : runs_ | std::views::take(kRunsAhead)) {
    const ptrdiff_t counted = start + run.run_count - 1;
    const bool is_first = &run == &runs_.front();
    if (has_marker(counted, run))
      return End{static_cast<size_t>(counted), run, is_first, is_first && !counts_go_on(counted)};
    const Nanos due = run.time - to_timeline;
    if (const std::optional<ptrdiff_t> timed = end_by_clock(run, start, due))
      return End{static_cast<size_t>(*timed), run};
    // Its last packet is missing, or was altered.
    start = std::max(start,
                     std::ranges::upper_bound(waiting_, due, {}, &CapturedPacket::clock) - waiting_.begin());
  }
  return std::nullopt;
}

// Whether the later runs end where their counts say, as far as a packet that has no copy. Past the reach,
// only the totals can say.
bool RunEnds::counts_go_on(ptrdiff_t end) const {
  const bool has_all = waiting_.size() <= kReach;
  for (const Landmark& run : runs_ | std::views::drop(1)) {
    if (!is_repeated(waiting_[end])) return true;
    end += run.run_count;
    if (end >= std::ssize(waiting_) && !has_all) return totals_are_equal_;
    if (!has_marker(end, run)) return false;
  }
  return totals_are_equal_ || !is_repeated(waiting_[end]);
}

bool RunEnds::has_marker(ptrdiff_t index, const Landmark& run) const {
  return index >= 0 && index < std::ssize(waiting_) &&
         Landmark::marker_key(tap::marker_of(waiting_[index].digested.digest)) == run.key;
}

// The copy that is nearest to the run's time, if any is on time.
std::optional<ptrdiff_t> RunEnds::end_by_clock(const Landmark& run, ptrdiff_t start, Nanos due) const {
  const ptrdiff_t after =
      std::ranges::lower_bound(waiting_, due, {}, &CapturedPacket::clock) - waiting_.begin();
  const ptrdiff_t end = std::min<ptrdiff_t>(after + tap::kMaxRunPackets, std::ssize(waiting_));
  std::optional<ptrdiff_t> nearest;
  Nanos least = tolerance_;
  for (ptrdiff_t index = std::max<ptrdiff_t>({0, start, after - tap::kMaxRunPackets}); index < end; ++index) {
    const Nanos late = waiting_[index].clock - due;
    if (late > least) break;
    if (-late > least || !has_marker(index, run)) continue;
    nearest = index;
    least = std::abs(late);
  }
  return nearest;
}

}  // namespace cw::verify

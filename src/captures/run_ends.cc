#include "captures/run_ends.h"

#include <algorithm>

namespace cw::verify {
namespace {

// Going by the count leaves no packet over, so it can accuse no one. It is therefore the cheaper.
constexpr int kStepCost = 2;
constexpr int kMiscountCost = 3;

}  // namespace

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
  return read({0, -placed_, offset.value_or(runs_.front().run_first - waiting_.front().clock)}).first;
}

bool RunEnds::has_marker(ptrdiff_t index, const Landmark& run) const {
  return index >= 0 && index < std::ssize(waiting_) &&
         Landmark::marker_key(tap::marker_of(waiting_[index].digested.digest)) == run.key;
}

// The copy that is nearest to the run's time, if any is on time.
std::optional<ptrdiff_t> RunEnds::end_by_clock(const Start& start) const {
  const Landmark& run = runs_[start.run];
  const Nanos due = run.time - start.offset;
  const ptrdiff_t after =
      std::ranges::lower_bound(waiting_, due, {}, &CapturedPacket::clock) - waiting_.begin();
  const ptrdiff_t end = std::min<ptrdiff_t>(after + tap::kMaxRunPackets, std::ssize(waiting_));
  std::optional<ptrdiff_t> nearest;
  Nanos least = tolerance_;
  for (ptrdiff_t index = std::max<ptrdiff_t>({0, start.index, after - tap::kMaxRunPackets}); index < end;
       ++index) {
    const Nanos late = waiting_[index].clock - due;
    if (late > least) break;
    if (-late > least || !has_marker(index, run)) continue;
    nearest = index;
    least = std::abs(late);
  }
  return nearest;
}

RunEnds::Reading RunEnds::read(const Start& start) const {
  if (start.run == std::min(kRunsAhead, runs_.size())) return {};
  const Landmark& run = runs_[start.run];
  const auto ending_at = [&](ptrdiff_t index, Nanos offset, int cost) {
    const int total = cost + read({start.run + 1, index + 1, offset}).cost;
    return Reading{total, End{static_cast<size_t>(index), run, cost == 0 || total <= kMiscountCost}};
  };
  const ptrdiff_t counted = start.index + run.run_count - 1;
  std::optional<Reading> best;
  if (has_marker(counted, run)) {
    const Nanos offset = run.time - waiting_[counted].clock;
    if (std::abs(offset - start.offset) <= tolerance_) return ending_at(counted, start.offset, 0);
    best = ending_at(counted, offset, kStepCost);
    if (best->cost <= kMiscountCost) return *best;
  }
  Reading other;
  if (const std::optional<ptrdiff_t> timed = end_by_clock(start)) {
    other = ending_at(*timed, start.offset, kMiscountCost);
  } else {
    // Its last packet is missing, or was altered.
    const ptrdiff_t next =
        std::ranges::upper_bound(waiting_, run.time - start.offset, {}, &CapturedPacket::clock) -
        waiting_.begin();
    other = read({start.run + 1, std::max(start.index, next), start.offset});
    other.cost += kMiscountCost;
  }
  return best && best->cost <= other.cost ? *best : other;
}

}  // namespace cw::verify

#include "captures/landmarks.h"

#include <algorithm>

#include "tap/records.h"

namespace cw::verify {

bool has_time_near(std::span<const Nanos> times, Nanos time, Nanos tolerance) {
  const auto found = std::ranges::lower_bound(times, time - tolerance);
  return found != times.end() && *found <= time + tolerance;
}

void Landmarks::add(Landmark landmark) {
  earliest_ = std::min(earliest_, landmark.time);
  latest_ = std::max(latest_, landmark.time);
  if (Landmark::is_marker(landmark.key) || (!unindexed_.empty() && landmark.time < unindexed_.back().time)) {
    index(landmark);
  } else {
    unindexed_.push_back(landmark);
  }
  (Landmark::is_marker(landmark.key) ? markers_ahead_ : digests_ahead_).push_back(landmark.time);
}

std::optional<Nanos> Landmarks::next_time() const {
  if (!digests_ahead_.empty()) return digests_ahead_.front();
  return markers_ahead_.empty() ? std::nullopt : std::optional(markers_ahead_.front());
}

void Landmarks::index(Landmark landmark) {
  if (--adds_until_sweep_ == 0) sweep();
  auto& [all, gone] = times_[landmark.key];
  all.insert(std::upper_bound(all.begin() + gone, all.end(), landmark.time), landmark.time);
}

void Landmarks::index_until(Nanos time) {
  for (; !unindexed_.empty() && unindexed_.front().time <= time; unindexed_.pop_front())
    index(unindexed_.front());
}

Landmarks::Copies Landmarks::find(uint64_t family, Digest digest) const {
  auto found = times_.find(family);
  if (found == times_.end()) found = times_.find(Landmark::marker_key(tap::marker_of(digest)));
  if (found == times_.end()) return {};
  return {found->first, found->second.kept()};
}

Nanos Landmarks::last_taken(uint64_t key) const {
  const auto [last_key, time] = taken_[key % kTakenSlots];
  return last_key == key ? time : kLongAgo;
}

void Landmarks::take(Landmark landmark) {
  taken_[landmark.key % kTakenSlots] = {landmark.key, std::max(last_taken(landmark.key), landmark.time)};
  const auto found = times_.find(landmark.key);
  const std::span<Nanos> times = found->second.kept();
  if (times.size() == 1) {
    times_.erase(found);
  } else {
    const auto taken = std::ranges::lower_bound(times, landmark.time);
    const auto first = taken - std::min(taken - times.begin(), kMostCopiesBehind);
    std::move_backward(first, taken, taken + 1);
    found->second.gone += first - times.begin() + 1;
  }
}

void Landmarks::pass(Nanos time) {
  frontier_ = std::max(frontier_, time);
  for (std::deque<Nanos>* ahead : {&digests_ahead_, &markers_ahead_}) {
    while (!ahead->empty() && ahead->front() <= frontier_) ahead->pop_front();
  }
}

void Landmarks::sweep() {
  const Nanos oldest_kept = frontier_ - kKeptBehind;
  for (auto& [key, times] : times_) {
    auto& [all, gone] = times;
    all.erase(all.begin(), std::lower_bound(all.begin() + std::exchange(gone, 0), all.end(), oldest_kept));
  }
  boost::unordered::erase_if(times_, [](const auto& entry) { return entry.second.all.empty(); });
  times_.rehash(2 * times_.size());
  adds_until_sweep_ = std::max(kMinSweepPeriod, times_.bucket_count());
}

}  // namespace cw::verify

#include "captures/landmarks.h"

#include <algorithm>

#include "tap/records.h"

namespace cw::verify {

void Landmarks::add(Landmark landmark) {
  if (landmark.skipped) {
    skipped_.erase({landmark.time, landmark.key});
    if (*landmark.skipped) skipped_.emplace(landmark.time, landmark.key);
    return;
  }
  unindexed_.push_back(landmark);
  (Landmark::is_marker(landmark.key) ? markers_ahead_ : digests_ahead_).push_back(landmark.time);
}

std::optional<Nanos> Landmarks::next_time() const {
  if (!digests_ahead_.empty()) return digests_ahead_.front();
  return markers_ahead_.empty() ? std::nullopt : std::optional(markers_ahead_.front());
}

void Landmarks::index_next() {
  if (--adds_until_sweep_ == 0) sweep();
  const Landmark landmark = unindexed_.front();
  unindexed_.pop_front();
  auto& [all, gone, last_taken] = times_[landmark.key];
  all.insert(std::upper_bound(all.begin() + gone, all.end(), landmark.time), landmark.time);
}

void Landmarks::index_as_far_as(Digest digest, Nanos latest) {
  bool found = times_.contains(digest);
  while (!found && !unindexed_.empty() && unindexed_.front().time <= latest) {
    found = unindexed_.front().key == digest;
    index_next();
  }
}

void Landmarks::index_all() {
  while (!unindexed_.empty()) index_next();
}

Landmarks::Copies Landmarks::find(Digest digest) const {
  auto found = times_.find(digest);
  if (found == times_.end()) found = times_.find(Landmark::marker_key(tap::marker_of(digest)));
  if (found == times_.end()) return {};
  return {found->first, found->second.kept()};
}

std::span<const Nanos> Landmarks::skipped_by(Landmark landmark, Nanos blur) const {
  const Times& times = times_.at(landmark.key);
  const std::span<const Nanos> kept = times.kept();
  const auto end = std::ranges::lower_bound(kept, landmark.time);
  if ((end != kept.begin() && *(end - 1) > landmark.time - blur) ||
      (end + 1 != kept.end() && *(end + 1) < landmark.time + blur))
    return {};
  return {std::upper_bound(kept.begin(), end, times.last_taken), end};
}

void Landmarks::take(Landmark landmark) {
  taken_[landmark.key % taken_.size()] = true;
  const auto found = times_.find(landmark.key);
  const std::span<Nanos> times = found->second.kept();
  if (times.size() == 1) {
    times_.erase(found);
  } else {
    const auto taken = std::ranges::lower_bound(times, landmark.time);
    const auto first = taken - std::min(taken - times.begin(), kMostCopiesBehind);
    std::move_backward(first, taken, taken + 1);
    found->second.gone += first - times.begin() + 1;
    found->second.last_taken = std::max(found->second.last_taken, landmark.time);
  }
  pass(landmark.time);
}

void Landmarks::pass(Nanos time) {
  frontier_ = std::max(frontier_, time);
  for (std::deque<Nanos>* ahead : {&digests_ahead_, &markers_ahead_}) {
    while (!ahead->empty() && ahead->front() <= frontier_) ahead->pop_front();
  }
  while (!skipped_.empty() && skipped_.begin()->first < frontier_ - kKeptBehind)
    skipped_.erase(skipped_.begin());
}

void Landmarks::sweep() {
  const Nanos oldest_kept = frontier_ - kKeptBehind;
  for (auto& [key, times] : times_) {
    auto& [all, gone, last_taken] = times;
    all.erase(all.begin(), std::lower_bound(all.begin() + std::exchange(gone, 0), all.end(), oldest_kept));
  }
  boost::unordered::erase_if(times_, [](const auto& entry) { return entry.second.all.empty(); });
  times_.rehash(2 * times_.size());
  adds_until_sweep_ = std::max(kMinSweepPeriod, times_.bucket_count());
}

}  // namespace cw::verify

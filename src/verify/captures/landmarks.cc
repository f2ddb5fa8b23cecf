#include "verify/captures/landmarks.h"

#include <algorithm>

#include "tap/records.h"

namespace cw::verify {

void Landmarks::add(Landmark landmark) {
  unindexed_.push_back(landmark);
  ahead_.push_back(landmark.time);
}

void Landmarks::index_next() {
  if (--adds_until_sweep_ == 0) sweep();
  const Landmark landmark = unindexed_.front();
  unindexed_.pop_front();
  auto& [all, gone] = times_[landmark.key];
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
  }
  pass(landmark.time);
}

void Landmarks::pass(Nanos time) {
  frontier_ = std::max(frontier_, time);
  while (!ahead_.empty() && ahead_.front() <= frontier_) ahead_.pop_front();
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

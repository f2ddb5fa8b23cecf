#include "decide/deadlines.h"

#include <algorithm>

namespace cw::decide {

void Overtakers::add(Nanos entered, Nanos left) {
  if (entered <= newest_[0]) return;
  newest_[0] = entered;
  for (int i = 1; i < kOvertakers && newest_[i - 1] > newest_[i]; ++i) std::swap(newest_[i - 1], newest_[i]);
  last_left_ = left;
}

void Overtakers::advance(Nanos bound) {
  if (last_left_ != kLongAgo) limits_.push_back({newest_[0], last_left_ + kOvertakenLimit});
  last_left_ = kLongAgo;
  auto limit = limits_.begin();
  for (; limit != limits_.end() && limit->due < bound; ++limit) passed_ = limit->entered;
  limits_.erase(limits_.begin(), limit);
}

void Overtakers::transfer(Archive& archive) {
  for (Nanos& entered : newest_) archive.time(entered);
  archive.time(passed_);
  archive.list(limits_, [&](Limit& limit) {
    archive.time(limit.entered);
    archive.time(limit.due);
  });
}

void Shadow::add(const Gap& gap) {
  constexpr int64_t kMost = Gap::kUnbounded;
  unlogged_ = std::min(kMost, (until_ < gap.from ? 0 : unlogged_) + gap.count);
  overtakers_ = in_row_ = 0;
  gap_end_ = std::max(gap_end_, gap.to);
  until_ = std::max(until_, gap.to + kStallLimit);
  unvouched_until_ = gap.is_start ? std::max(unvouched_until_, gap.to) : until_;
  if (gap.count == Gap::kUnbounded) unbounded_until_ = std::max(unbounded_until_, gap.to + kStallLimit);
  cause_ = gap.cause;
}

void Shadow::add_overtaker(Nanos entered, Nanos left, bool counts) {
  if (entered <= gap_end_) return;
  const Nanos end = left + kOvertakenLimit;
  if (counts && ++overtakers_ >= unlogged_ + kOvertakers) until_ = std::min(until_, end);
  if (++in_row_ >= std::min(unlogged_, kMostTwinsInRow) + kOvertakers) {
    unvouched_until_ = std::min(unvouched_until_, end);
  }
}

void Shadow::add_stranger() {
  in_row_ = 0;
  unvouched_until_ = until_;
}

void Shadow::transfer(Archive& archive) {
  archive.time(until_);
  if (until_ == kLongAgo) return;
  for (Nanos* time : {&unbounded_until_, &unvouched_until_, &gap_end_}) archive.time(*time);
  for (int64_t* count : {&unlogged_, &overtakers_, &in_row_}) archive.number(*count, int64_t{1} << 60);
  archive.number(cause_);
}

void Lane::add_overtaker(uint8_t to, Nanos entered, Nanos left, bool proven) {
  auto way = std::ranges::find(ways_, to, &Way::to);
  if (way == ways_.end()) way = ways_.insert(way, {.to = to});
  (proven ? way->proven : way->likely).add(entered, left);
}

void Lane::advance(Nanos bound, std::span<const uint8_t> instances) {
  Nanos passed_on_all = instances.empty() ? kLongAgo : kForever;
  Nanos passed_on_any = kLongAgo;
  for (Way& way : ways_) {
    way.proven.advance(bound);
    way.likely.advance(bound);
    passed_on_any = std::max({passed_on_any, way.proven.passed(), way.likely.passed()});
  }
  for (const uint8_t instance : instances) {
    const auto way = std::ranges::find(ways_, instance, &Way::to);
    passed_on_all = std::min(passed_on_all, way == ways_.end() ? kLongAgo : way->proven.passed());
  }
  overdue_ = passed_on_all;
  likely_overdue_ = passed_on_any;
}

void Lane::transfer(Archive& archive) {
  archive.number(source_.point);
  archive.number(source_.instance);
  shadow.transfer(archive);
  archive.list(ways_, [&](Way& way) {
    archive.number(way.to);
    way.proven.transfer(archive);
    way.likely.transfer(archive);
  });
}

}  // namespace cw::decide

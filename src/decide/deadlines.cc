#include "decide/deadlines.h"

#include <algorithm>

namespace cw::decide {

void Overtakers::add(uint64_t name, Nanos entered, Nanos left) {
  if (entered <= newest_[0].entered) return;
  size_t at = std::ranges::find(newest_, name, &Overtaker::name) - newest_.begin();
  if (at == newest_.size()) at = 0;
  newest_[at] = {name, std::max(entered, newest_[at].entered)};
  for (; at + 1 < newest_.size() && newest_[at].entered > newest_[at + 1].entered; ++at)
    std::swap(newest_[at], newest_[at + 1]);
  last_left_ = left;
}

void Overtakers::advance(Nanos bound) {
  if (last_left_ != kLongAgo) limits_.push_back({newest_[0].entered, last_left_ + kOvertakenLimit});
  last_left_ = kLongAgo;
  auto limit = limits_.begin();
  for (; limit != limits_.end() && limit->due < bound; ++limit) passed_ = limit->entered;
  limits_.erase(limits_.begin(), limit);
}

void Overtakers::rename(const std::function<uint64_t(uint64_t)>& renamed) {
  for (Overtaker& each : newest_) each.name = renamed(each.name);
}

void Overtakers::transfer(Archive& archive) {
  for (Overtaker& each : newest_) {
    archive.time(each.entered);
    if (each.entered != kLongAgo) archive.name(each.name);
  }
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
  if (entered + kTick <= gap_end_) return;  // The clocks' error must not cost the first run after the gap.
  const Nanos end = left + kOvertakenLimit;
  if (counts && entered > gap_end_ && ++overtakers_ >= unlogged_ + kOvertakers)
    until_ = std::min(until_, end);
  if (++in_row_ >= kLongRow) unvouched_until_ = std::min(unvouched_until_, end);
}

// A row may begin with packets that entered too soon to count.
int64_t Shadow::wanted_overtakers(Nanos now) const {
  if (until_ < now || gap_end_ > now + kLookAhead) return 0;
  const int64_t to_count = is_long() ? 0 : unlogged_ + kOvertakers - overtakers_;
  return to_count <= 0 && in_row_ >= kLongRow ? 0 : std::max(to_count, 2 * kLongRow);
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

void Lane::add_overtaker(uint8_t to, bool back, uint64_t name, Nanos entered, Nanos left, bool proven) {
  auto way = std::ranges::find(ways_, std::pair(to, back), &Way::key);
  if (way == ways_.end()) way = ways_.insert(way, {.to = to, .back = back});
  (proven ? way->proven : way->likely).add(name, entered, left);
  if (entered + kOvertakenLimit < left) way->last_slow = std::max(way->last_slow, left);
}

void Lane::advance(Nanos bound, std::span<const uint8_t> instances, Barred barred, bool is_switched) {
  const auto is_closed = [&](uint8_t instance) { return is_barred(barred, source_, instance); };
  const Nanos latest = std::ranges::all_of(instances, is_closed) ? kLongAgo : kForever;
  limits_.fill({latest, latest});
  for (Way& way : ways_) {
    way.proven.advance(bound);
    way.likely.advance(bound);
    Nanos& likely = limits_[way.back].likely_overdue;
    likely = std::max({likely, way.proven.passed(), way.likely.passed()});
  }
  for (const uint8_t instance : instances) {
    if (is_closed(instance)) continue;
    for (const bool back : {false, true}) {
      const auto way = std::ranges::find(ways_, std::pair(instance, back), &Way::key);
      Limits& limits = limits_[back];
      limits.overdue = std::min(limits.overdue, way == ways_.end() ? kLongAgo : way->proven.passed());
      limits.overtaken = std::min(limits.overtaken, way == ways_.end() ? kLongAgo : way->proven.overtaken());
    }
  }
  if (!is_switched) return;
  // An instance that lets out packets late is not idle, and this one may be further back in its queue.
  std::array<bool, 2> has_queue{};
  for (const Way& way : ways_) has_queue[way.back] |= way.last_slow >= bound - kSwitchedLimit;
  for (const Way& way : ways_) {
    if (has_queue[way.back]) continue;
    Nanos& overdue = limits_[way.back].overdue;
    overdue = std::max(overdue, std::min(way.proven.passed(), bound - kSwitchedLimit - kTick));
  }
}

void Lane::rename(const std::function<uint64_t(uint64_t)>& renamed) {
  for (Way& way : ways_) {
    way.proven.rename(renamed);
    way.likely.rename(renamed);
  }
}

void Lane::transfer(Archive& archive, bool has_packets) {
  archive.number(source_.point);
  archive.number(source_.instance);
  shadow.transfer(archive);
  archive.flags(has_packets);
  if (!has_packets) return;
  archive.list(ways_, [&](Way& way) {
    archive.number(way.to);
    if (archive.format() > 2) archive.flags(way.back);
    way.proven.transfer(archive);
    way.likely.transfer(archive);
    if (archive.format() > 3) archive.time(way.last_slow);
  });
}

}  // namespace cw::decide

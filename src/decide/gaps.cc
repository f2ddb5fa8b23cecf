#include "decide/gaps.h"

#include <cassert>

namespace cw::decide {

void ExitGaps::Reach::cover(const Reach& other) {
  if (other.until >= until) cause = other.cause;
  until = std::max(until, other.until);
  unbounded_until = std::max(unbounded_until, other.unbounded_until);
}

// The newest comes last, so that its cause wins a tie.
void ExitGaps::add(const Gap& gap, Nanos now) {
  Placed own{{}, gap.source, gap.listed};
  std::erase_if(placed_, [&](const Placed& old) {
    const bool is_own = old.source == gap.source && old.listed == gap.listed;
    const bool is_over = old.until + kLateLimit < now;
    if (is_own || is_over) (is_own ? own : unplaced_).cover(old);
    return is_own || is_over;
  });
  own.cover({gap.to, gap.count == Gap::kUnbounded ? gap.to : kLongAgo, gap.cause});
  widest_.cover(placed_.emplace_back(own));
  if (gap.count != Gap::kUnbounded && gap.count > 0) count(gap, now);
}

void ExitGaps::count(const Gap& gap, Nanos now) {
  while (!counted_.empty() && counted_.front().until + kLateLimit < now) {
    uncounted_until_ = counted_.front().until;
    counted_.erase(counted_.begin());
  }
  if (counted_.size() == kMostCounted) {
    counted_[1].first = counted_[0].first;
    counted_.erase(counted_.begin());
  }
  counted_.push_back({std::max(gap.to, counted_.empty() ? kLongAgo : counted_.back().until), packets_});
  packets_ += gap.count;
}

bool ExitGaps::take(uint64_t& next, Nanos lo) const {
  if (lo <= uncounted_until_) return true;
  const auto gap = std::ranges::lower_bound(counted_, lo, {}, &Counted::until);
  if (gap == counted_.end() || next >= packets_) return false;
  next = std::max(next, gap->first) + 1;
  return true;
}

ExitGaps::Reach ExitGaps::of(int hop, Source from, Nanos entered, Barred barred) const {
  Reach reach = unplaced_;
  for (const Placed& gap : placed_) {
    const bool is_on_the_way = gap.source.point <= hop
                                   ? gap.source == from
                                   : entered >= gap.listed && !is_barred(barred, from, gap.source.instance);
    if (is_on_the_way) reach.cover(gap);
  }
  return reach;
}

void ExitGaps::add_unplaced(const Reach& reach) {
  uncounted_until_ = reach.until;
  unplaced_.cover(reach);
  widest_.cover(reach);
}

void ExitGaps::transfer(Archive& archive) {
  constexpr size_t kMostLoaded = 4096;
  const auto transfer_reach = [&](Reach& reach) {
    archive.time(reach.until);
    archive.time(reach.unbounded_until);
    archive.number(reach.cause);
    if (archive.reading()) widest_.cover(reach);
  };
  archive.time(uncounted_until_);
  archive.number(packets_, uint64_t{1} << 62);
  archive.list(counted_, [&](Counted& gap) {
    archive.time(gap.until);
    archive.number(gap.first, packets_);
    archive.require(counted_.size() <= kMostCounted && std::ranges::is_sorted(counted_, {}, &Counted::until));
  });
  transfer_reach(unplaced_);
  archive.list(placed_, [&](Placed& gap) {
    transfer_reach(gap);
    archive.number(gap.source.point);
    archive.number(gap.source.instance);
    archive.time(gap.listed);
    archive.require(placed_.size() <= kMostLoaded);
  });
}

void Unlogged::add(const Gap& gap) {
  const uint64_t before = until_ < gap.from ? 0 : count_;
  count_ = std::min<uint64_t>(before + gap.count, Gap::kUnbounded);
  keep_until(gap.to + 2 * kStallLimit);
}

void Unlogged::take() {
  assert(count_ > 0);
  if (count_ != Gap::kUnbounded) --count_;
}

void Unlogged::transfer(Archive& archive) {
  archive.number(count_);
  archive.time(until_);
}

}  // namespace cw::decide

#include "decide/lost_filter.h"

namespace cw::decide {
namespace {

constexpr size_t kLeastOpened = 1024;
constexpr size_t kEvenParts = 8;  // Past so many, each part of the filter is larger than the last.
constexpr size_t kMostReturned = 100'000;

// A mistake tells a real injection as more of a drop, so a few names get more bits than other filters spend.
constexpr double kMostBits = 36;

}  // namespace

double LostFilter::saved_bits(size_t names) {
  return std::min(8.0 * kSavedBytes / static_cast<double>(names + 1), kMostBits);
}

void LostFilter::for_oldest(const Recall& lost, size_t most, const auto& visit) const {
  lost.for_oldest(most, [&](uint64_t name, Nanos time) {
    if (const uint32_t copies = lost.find(name); copies > altered_.find(name)) visit(name, time, copies);
  });
}

void LostFilter::add_oldest(const Recall& lost, size_t most) {
  for_oldest(lost, most, [&](uint64_t name, Nanos time, uint32_t copies) {
    if (!filter_.is_open()) filter_.open(std::max({most, filter_.size() / kEvenParts, kLeastOpened}));
    add(name, copies > 1, time);
  });
  altered_.shed(most);
}

LostFilter LostFilter::saved_with(const Recall& lost, size_t most) const {
  size_t left_out = lost.size() - std::min(lost.size(), most);
  // It counts them only if all may fit.
  if (altered_.size() > 0 && left_out <= altered_.size() + kMostSaved) {
    left_out = 0;
    for_oldest(lost, most, [&](uint64_t, Nanos, uint32_t) { ++left_out; });
  }
  LostFilter saved;
  // The earlier filter is left out if it would have to be made a poor one.
  if (saved_bits(filter_.size()) >= kMostBits) {
    saved.filter_ = filter_.shrunk(2 * kMostBits);
  } else if (filter_.bytes() <= 2 * kSavedBytes) {
    saved.filter_ = filter_;
  }
  if (left_out == 0) return saved;
  saved.open_saved(std::min(left_out, kMostSaved));
  if (left_out <= kMostSaved) {
    for_oldest(lost, most,
               [&](uint64_t name, Nanos time, uint32_t copies) { saved.add(name, copies > 1, time); });
    return saved;
  }
  // A full queue keeps the first packets of an outage, or the last.
  size_t before = 0;
  size_t after = lost.size() - most;
  lost.for_oldest(most, [&](uint64_t name, Nanos time) {
    if (std::min(before++, --after) >= kMostSaved / 2) return;
    if (const uint32_t copies = lost.find(name); copies > altered_.find(name))
      saved.add(name, copies > 1, time);
  });
  return saved;
}

bool LostFilter::take(uint64_t name, Nanos time, Nanos now) {
  if (time <= filter_.any_until()) return false;  // One that has every name shows nothing.
  if (filter_.may_have(~name, time)) return true;
  if (!filter_.may_have(name, time) || returned_.has(name)) return false;
  returned_.add(name, time, now);
  return true;
}

void LostFilter::expire(Nanos time) {
  filter_.expire(time);
  returned_.expire(time - kLateLimit);
  returned_.shed(kMostReturned);
  altered_.expire(time - kLateLimit);
}

}  // namespace cw::decide

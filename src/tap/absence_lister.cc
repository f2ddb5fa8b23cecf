#include "tap/absence_lister.h"

#include <algorithm>

namespace cw::tap {
namespace {

// How many packets in a row may be dropped before a match needs the index.
constexpr uint64_t kLookAhead = 8;

constexpr size_t kLeastRoom = 4;
constexpr size_t kKeptRoom = 256;

// Behind a dropped packet, a busy chain's packets wait so long that they leave the cache.
template <typename T>
void prefetch_after(const T& packet) {
  constexpr size_t kLead = 6 * sizeof(T);
  prefetch<2 * kCacheLine>(reinterpret_cast<const char*>(&packet) + kLead);
}

}  // namespace

AbsenceLister::AbsenceLister(Log& log, OnAbsent on_absent) : log_(log), on_absent_(std::move(on_absent)) {
  log_.on_pull([this](Nanos through) { return settle(through); });
}

void AbsenceLister::prefetch_end(Side side) const {
  if (side == Side::kIn)
    prefetch<2 * kCacheLine>(waiting_.empty() ? waiting_.array_one().first : &waiting_.back() + 1);
  if (side == Side::kOut && expected_ < end()) prefetch<2 * kCacheLine>(&waiting_[expected_ - first_]);
}

void AbsenceLister::enter(const packet::Digested& packet, Digest family, Nanos time) {
  if (waiting_.size() == kMaxWaiting) log_oldest();
  // While a run is open or a packet waits, every reader already knows to look.
  if (waiting_.empty() && log_.open_count() == 0) log_.touch();
  if (waiting_.full()) waiting_.set_capacity(std::max(2 * waiting_.size(), kLeastRoom));
  waiting_.push_back({packet, family, time, time + kLongestWait});
  prefetch_after(waiting_.back());
}

std::optional<uint64_t> AbsenceLister::find(Digest digest) {
  for (uint64_t number = expected_; number < std::min(expected_ + kLookAhead, end()); ++number) {
    if (waiting(number).packet.digest == digest) return number;
  }
  for (indexed_ = std::max(indexed_, first_); indexed_ < end(); ++indexed_) {
    const Waiting& next = waiting(indexed_);
    if (next.due == kLongAgo || index_.try_emplace(next.packet.digest, indexed_).second) continue;
    copied_.expire(next.time);
    copied_.add(next.packet.digest, next.time);
  }
  const auto found = index_.find(digest);
  return found != index_.end() ? std::optional(found->second) : std::nullopt;
}

bool AbsenceLister::leave(Digest entered, Nanos time) {
  const std::optional<uint64_t> number = find(entered);
  if (!number) return false;
  waiting(*number).due = kLongAgo;
  if (*number < indexed_) index_.erase(entered);
  for (; expected_ <= *number; ++expected_)
    waiting(expected_).due = std::min(waiting(expected_).due, time + kOvertakenWait);
  return true;
}

void AbsenceLister::log_due(Nanos time) {
  while (!waiting_.empty() && waiting_.front().due <= time) log_oldest();
}

void AbsenceLister::log_oldest() {
  const Waiting& oldest = waiting_.front();
  log_.add(oldest.packet, oldest.time);
  if (oldest.family != 0) log_.tie({.kind = packet::TieKind::kSame, .family = oldest.family});
  if (oldest.due != kLongAgo) {
    const Sighting sighting = oldest.packet.at(oldest.time);
    log_.mark_absent(sighting);
    if (first_ < indexed_) index_.erase(sighting.digest);
    if (on_absent_) on_absent_(oldest.packet, oldest.time);
  }
  prefetch_after(oldest);
  waiting_.pop_front();
  expected_ = std::max(expected_, ++first_);
}

Nanos AbsenceLister::settle(Nanos through) {
  log_due(through);
  copied_.expire(through);
  if (waiting_.capacity() > kKeptRoom && waiting_.size() < waiting_.capacity() / 8)
    waiting_.set_capacity(waiting_.capacity() / 2);
  return waiting_.empty() ? kForever : floor_to(waiting_.front().time, kMicrosecond) - kMicrosecond;
}

}  // namespace cw::tap

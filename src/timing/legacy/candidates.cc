#include "timing/legacy/candidates.h"

#include <algorithm>
#include <cmath>

namespace cw::timing::legacy {
namespace {

// Whoever watches the timing learns that a carrier's thinning bits are 0. They are the digest's top ones,
// which a 48-bit sum mostly drops, and at least 40 others stay secret.
constexpr int kMaxThinning = 16;
constexpr int kCounterShift = 24;

// Jitter opens a gap between packets that left together. From the first of these, in standard deviations, a
// gap may be a carrier's, and from the second it is taken for one.
struct Gaps {
  float follower;
  float independent;
};
constexpr Gaps kGaps = {0.7F, 1.5F};
constexpr Gaps kOvertakenGaps = {1.5F, 3.0F};

}  // namespace

Candidates::Candidates(const Plan& plan)
    : plan_(plan), thinning_mask_(kDigestMask ^ kDigestMask >> std::min<int>(plan.thinning, kMaxThinning)) {}

void Candidates::begin_stage(Nanos time) {
  if (next_stage_ == kLongAgo) {
    next_stage_ = plan_.slow_period_us == 0 ? kForever : time + plan_.patience_ms * kMillisecond;
    return;
  }
  next_stage_ = kForever;
  thinning_mask_ = 0;
  slow_ = true;
}

std::optional<uint32_t> Candidates::count(Digest digest) {
  uint8_t& seen = occurrences_[(digest >> kCounterShift) % kCounters];
  if (seen == UINT8_MAX) return std::nullopt;
  return seen++;
}

float Candidates::independence(Tag tag, Nanos time) {
  if (!plan_.overtaken) tag = 0;
  const uint32_t time_us = time / kMicrosecond;
  size_t slot = std::ranges::find(recent_tags_, tag) - recent_tags_.begin();
  const bool same_connection = slot < kRecent;
  if (!same_connection) slot = next_recent_++ % kRecent;
  const auto gap_us = static_cast<int32_t>(time_us - recent_us_[slot]);
  recent_tags_[slot] = tag;
  recent_us_[slot] = time_us;
  if (!same_connection) return 1;
  const float gap = std::abs(static_cast<float>(gap_us)) / std::max(plan_.noise_us, 1U);
  const auto [follower, independent] = plan_.overtaken ? kOvertakenGaps : kGaps;
  return std::clamp((gap - follower) / (independent - follower), 0.0F, 1.0F);
}

}  // namespace cw::timing::legacy

#include "kernel/balance.h"

#include <algorithm>
#include <utility>

namespace cw::kernel {

std::optional<Nanos> Balance::add(const Sample& sample, const Queued& queued) {
  if (!last_) last_ = sample;
  if (opening_ < kSamples) {
    const auto surplus = static_cast<int64_t>(sample.delivered + queued() - sample.seen_before);
    base_ = opening_++ == 0 ? surplus : std::max(base_, surplus);
  }
  const std::optional<Nanos> blind = exact_ ? add_exact(sample, queued) : add_rough(sample, queued);
  last_ = sample;
  return blind;
}

// Returns where `through_` was.
Nanos Balance::settle(Nanos time) {
  doubts_ = 0;
  return std::exchange(through_, time);
}

std::optional<Nanos> Balance::add_exact(const Sample& sample, const Queued& queued) {
  const auto least = static_cast<int64_t>(sample.delivered - sample.seen_after);
  const auto most = static_cast<int64_t>(sample.delivered - sample.seen_before);
  write_off_losses(sample.time, most, queued);
  const bool agrees = !shows_surplus(sample);
  const bool has_fallen = most < std::exchange(last_surplus_, least);
  was_first_ = agrees || (was_first_ && sample.is_first);
  if (agrees || (was_first_ && has_fallen)) {
    settle(sample.time);
  } else if (++doubts_ >= kSamples && sample.time - through_ >= kSettling) {
    base_ = most;
    return settle(sample.time);
  }
  return std::nullopt;
}

// What is dropped behind the hook must not leave room for as many frames to get past it later.
void Balance::write_off_losses(Nanos time, int64_t surplus, const Queued& queued) {
  if (surplus >= base_) return deficit_.reset();
  if (!deficit_) deficit_ = Deficit{time, 0, surplus};
  deficit_->surplus = std::max(deficit_->surplus, surplus);
  if (++deficit_->samples < kSamples || time - deficit_->since < kSettling) return;
  if (queued() == 0) base_ = deficit_->surplus;
  deficit_.reset();
}

std::optional<Nanos> Balance::add_rough(const Sample& sample, const Queued& queued) {
  const bool sees = sample.seen_after != last_->seen_before;
  if (!sees && sample.delivered != last_->delivered) ++doubts_;
  if (!sees && doubts_ >= kSamples && queued() == 0) return settle(sample.time);
  if (sees || doubts_ == 0 || sample.time - through_ >= 2 * kSettling) settle(sample.time);
  return std::nullopt;
}

}  // namespace cw::kernel

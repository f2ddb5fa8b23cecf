#include "verify/poll_schedule.h"

namespace cw::verify {
namespace {

// A pull's own bytes are worth about this many chains' receipts.
constexpr size_t kFewChains = 8;

}  // namespace

PollSchedule::PollSchedule(Runtime& runtime, Round round)
    : runtime_(runtime), round_(std::move(round)), alarm_(runtime, [this] { run_round(); }) {
  arm();
}

void PollSchedule::set_due(ChainId chain, Nanos time) {
  if (const auto known = active_.find(chain); known != active_.end()) {
    due_.erase({known->second, chain});
    active_.erase(known);
  }
  if (time == kForever) return;
  active_.emplace(chain, time);
  due_.emplace(time, chain);
  arm();
}

void PollSchedule::arm() {
  const Nanos wanted = due_.empty() ? kForever : due_.begin()->first + kSlack;
  alarm_.ring_by(
      std::clamp(wanted, round_at_ + kLeastGap, std::max(round_at_ + kLeastGap, swept_at_ + kSweepEvery)));
}

void PollSchedule::run_round() {
  round_at_ = runtime_.now();
  std::vector<ChainId> only;
  for (; !due_.empty() && due_.begin()->first <= round_at_; due_.erase(due_.begin()))
    only.push_back(due_.begin()->second);

  // Timers run a little late, which must not cost a round.
  const bool last_chance = round_at_ + kLeastGap - kLeastGap / 8 > swept_at_ + kSweepEvery;
  const bool just_swept = round_at_ < swept_at_ + kLeastGap + kLeastGap / 2;
  const bool few_left_out = active_.size() <= 2 * only.size() + kFewChains;
  if (last_chance || only.empty() || (few_left_out && !just_swept)) {
    only.clear();
    swept_at_ = round_at_;
  }
  arm();
  round_(only);
}

}  // namespace cw::verify

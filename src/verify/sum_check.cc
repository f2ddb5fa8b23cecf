#include "verify/sum_check.h"

namespace cw::verify {

SumCheck::Result SumCheck::check(Nanos from, Nanos to) {
  if (differs_) return Result::kPending;
  if (unchecked_.empty() || unchecked_.front().first > to) {
    return unavailable_.overlap(from, to) ? Result::kUnavailable : Result::kAgree;
  }
  if (!asked_) {
    const RunId first = unchecked_.front().run;
    const RunId beyond{first.life, first.number + PointLog::kMostSums};
    const RunId last = (std::ranges::lower_bound(unchecked_, beyond, {}, &Unchecked::run) - 1)->run;
    asked_ = {first, last.number - first.number + 1};
    tagger_.ask_sums(first, asked_->second);
  }
  return Result::kPending;
}

void SumCheck::answer(const tap::Evidence& evidence) {
  const tap::Question& question = evidence.question;
  if (!asked_ || question.log != tagger_.log_of(asked_->first) || question.run != asked_->first.number ||
      question.sums != asked_->second) {
    return;
  }
  const RunId beyond{asked_->first.life, question.run + question.sums};
  const bool start_let_go = !unchecked_.empty() && unchecked_.front().run > asked_->first;
  asked_.reset();
  if (evidence.sums.empty() && start_let_go) return;
  for (; !unchecked_.empty() && unchecked_.front().run < beyond; unchecked_.pop()) {
    const uint64_t index = unchecked_.front().run.number - question.run;
    const bool given = index < evidence.sums.size();
    if (given && evidence.sums[index] == unchecked_.front().sum) continue;
    if (given && !unchecked_.front().guessed) {
      differs_ = true;
    } else {
      unavailable_.add(unchecked_.front().first, unchecked_.front().last);
    }
  }
}

void SumCheck::forget_before(Nanos time) {
  while (!unchecked_.empty() && unchecked_.front().last < time) unchecked_.pop();
  if (!crowded_.empty()) crowded_.forget_before(time);
  if (!unavailable_.empty()) unavailable_.forget_before(time);
}

}  // namespace cw::verify

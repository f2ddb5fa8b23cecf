#include "verify/sum_check.h"

namespace cw::verify {

SumCheck::Result SumCheck::check(RunId first, RunId last) {
  if (differs_) return Result::kPending;
  if (unchecked_.empty() || unchecked_.front().run > last) {
    return last_unavailable_ >= first ? Result::kUnavailable : Result::kAgree;
  }
  if (!asked_) {
    const RunId from = unchecked_.front().run;
    const RunId beyond{from.life, from.number + PointLog::kMostSums};
    const RunId to = (std::ranges::lower_bound(unchecked_, beyond, {}, &Unchecked::run) - 1)->run;
    asked_ = {from, to.number - from.number + 1};
    tagger_.ask_sums(from, asked_->second);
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
      last_unavailable_ = unchecked_.front().run;
    }
  }
}

void SumCheck::forget_before(RunId run) {
  while (!unchecked_.empty() && unchecked_.front().run < run) unchecked_.pop();
}

}  // namespace cw::verify

#pragma once

#include "verify/point_log.h"

namespace cw::verify {

// Checks the tagger's runs that were cut by their markers alone, by asking the tagger for their sums. The
// timing normally makes that needless, so it asks only when a MAC fails or a finding depends on it.
class SumCheck {
 public:
  enum class Result : uint8_t { kPending, kAgree, kUnavailable };

  explicit SumCheck(PointLog& tagger) : tagger_(tagger) {}

  void add(RunId run, uint64_t sum, bool guessed) {
    if (guessed) last_guessed_ = run;
    unchecked_.push({run, sum & tap::kSumMask, guessed});
  }

  // The state of every run from `first` to `last`. Asks if need be.
  Result check(RunId first, RunId last);

  void answer(const tap::Evidence& evidence);

  // A run was not what the tagger sent, so the work since the checkpoint must be done again.
  bool differs() const { return differs_; }

  void forget_before(RunId run);

  void prefetch() const { unchecked_.prefetch(2); }

  bool guessed_since(RunId run) const { return last_guessed_ >= run; }

 private:
  struct Unchecked {
    RunId run;
    tap::Sum sum;
    bool guessed;  // As in Segment.
  };

  PointLog& tagger_;
  Fifo<Unchecked> unchecked_;
  std::optional<std::pair<RunId, uint32_t>> asked_;
  std::optional<RunId> last_unavailable_;
  std::optional<RunId> last_guessed_;
  bool differs_ = false;
};

}  // namespace cw::verify

#pragma once

#include "verify/point_log.h"

namespace cw::verify {

// Checks the tagger's runs that were cut by their markers alone, by asking the tagger for their sums. The
// timing normally makes that needless, so it asks only when a MAC fails or a finding depends on it.
class SumCheck {
 public:
  enum class Result : uint8_t { kPending, kAgree, kUnavailable };

  explicit SumCheck(PointLog& tagger) : tagger_(tagger) {}

  void add(const Segment& run, uint64_t sum) {
    unchecked_.push(
        {run.run, run.first, run.last, sum & tap::kSumMask, run.certainty == Certainty::kGuessed});
    if (run.first <= inside_until_) crowded_.add(run.first, run.first);
  }

  // From the next run on, some packets go to new blocks. Those of the old ones were inside the chain until
  // then.
  void note_cut(Nanos inside_until) { inside_until_ = inside_until; }

  // Whether an unchecked run of this time may hold a harmed copy of an earlier block's packet. No MAC would
  // show that before the earlier block is judged.
  bool may_hide_a_copy(Nanos from, Nanos to) const { return crowded_.overlap(from, to); }

  // The state of every run of this time on the timeline. Asks if need be.
  Result check(Nanos from, Nanos to);

  void answer(const tap::Evidence& evidence);

  // A run was not what the tagger sent, so the work since the checkpoint must be done again.
  bool differs() const { return differs_; }

  void forget_before(Nanos time);
  std::optional<RunId> oldest() const {
    return unchecked_.empty() ? std::nullopt : std::optional(unchecked_.front().run);
  }

  void prefetch() const { unchecked_.prefetch(2); }

 private:
  struct Unchecked {
    RunId run;
    Nanos first;
    Nanos last;
    tap::Sum sum;
    bool guessed;
  };

  PointLog& tagger_;
  Fifo<Unchecked> unchecked_;
  std::optional<std::pair<RunId, uint32_t>> asked_;
  Spells unavailable_;
  Spells crowded_;
  Nanos inside_until_ = kLongAgo;
  bool differs_ = false;
};

}  // namespace cw::verify

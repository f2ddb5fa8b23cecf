#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "base/verdict.h"
#include "tap/records.h"
#include "tap/steering.h"
#include "verify/recover/trace.h"

namespace cw::verify {

// When the delivered packets of a tagger's run were sent, on its clock. Only the times of the run's first and
// last packets are known. If either was delivered, the exit's times give the others'.
class SendingTimes {
 public:
  SendingTimes(Nanos first, Nanos last, std::span<const recover::Trace> traces) : first(first), last(last) {
    if (traces.empty()) return;
    add(traces.front(), first);
    add(traces.back(), last);
  }

  Nanos earliest(const recover::Trace& trace) const {
    return known() ? within(trace.exit_time - slowest_) : first;
  }
  Nanos latest(const recover::Trace& trace) const {
    return known() ? within(trace.exit_time - fastest_) : last;
  }

  const Nanos first;
  const Nanos last;

 private:
  void add(const recover::Trace& trace, Nanos sent) {
    if (!trace.delivered()) return;
    fastest_ = std::min(fastest_, trace.exit_time - sent);
    slowest_ = std::max(slowest_, trace.exit_time - sent);
  }

  bool known() const { return fastest_ <= slowest_; }
  Nanos within(Nanos time) const { return std::max(first, std::min(time, last)); }

  Nanos fastest_ = kForever;  // From the tagger's clock to the exit's.
  Nanos slowest_ = kLongAgo;
};

// What functions kept of a block before its first packet that passed, and after its last. It is given the
// packets in the order that they were sent.
class DarkEnds {
 public:
  void keep(const SendingTimes& run, const recover::Trace& trace) {
    note_first(run, trace, first_kept_);
    ++kept_;
    if (!passed_) {
      ++head_;
      head_until_ = run.last;
    } else if (tail_++ == 0) {
      tail_from_ = std::max(tail_from_, run.first);
    }
  }

  void pass(const SendingTimes& run, const recover::Trace& trace) {
    note_first(run, trace, first_passed_);
    if (!std::exchange(passed_, true)) head_until_ = std::min(head_until_, run.earliest(trace));
    tail_ = 0;
    tail_from_ = run.latest(trace);
  }

  // Whether it is known what became of its very first packet. A run's packets are in order only among those
  // that took one way.
  bool knows_first() const { return first_kept_ == 0 || first_passed_ == 0; }

  // Says nothing if a packet that seemed kept has turned up, and so is not among those that the verdict
  // counts.
  void tell(const tap::Closed& block, Verdict& verdict) const {
    if (!passed_ || kept_ != verdict.policy_drops + verdict.silenced) return;
    if (head_ > 0) verdict.dark_head = {head_, microseconds(head_until_ - block.first)};
    if (tail_ > 0) verdict.dark_tail = {tail_, microseconds(block.last - tail_from_)};
  }

 private:
  void note_first(const SendingTimes& run, const recover::Trace& trace, uint32_t& ways) {
    if (run.first > first_run_) [[likely]]
      return;
    first_run_ = run.first;
    ways |= 1U << (trace.envelope >> tap::Steering::kMarksAt & (2 * kBackMark - 1)) &
            ~(first_kept_ | first_passed_);
  }

  static uint32_t microseconds(Nanos time) {
    return static_cast<uint32_t>(std::clamp<Nanos>(time / kMicrosecond, 0, UINT32_MAX));
  }

  Nanos first_run_ = kForever;
  uint32_t first_kept_ = 0;    // A bit for each way whose first packet in that run was kept...
  uint32_t first_passed_ = 0;  // ...or passed.
  Nanos head_until_ = 0;
  Nanos tail_from_ = 0;
  uint32_t kept_ = 0;
  uint32_t head_ = 0;
  uint32_t tail_ = 0;
  bool passed_ = false;
};

}  // namespace cw::verify

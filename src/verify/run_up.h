#pragma once

#include <algorithm>
#include <vector>

#include "verify/recover/recovery.h"
#include "verify/told_drops.h"

namespace cw::verify {

// Where a count should begin in a tagger's log. A replay needs only the open blocks, but a count proves no
// drop among its first packets.
class RunUp {
 public:
  // `saved` is where the checkpoint's began. It serves until the replay has come far enough.
  explicit RunUp(LogId log = 0, uint64_t saved = UINT64_MAX) : log_(log), saved_(saved) {}

  // `present` is the core's.
  void note(const recover::SentRun& sent, Nanos present) {
    if (sent.new_log != 0 && sent.new_log != log_) *this = RunUp(sent.new_log);
    const Nanos time = sent.last + sent.offset;
    if (sent.count == 0 || (!starts_.empty() && time < starts_.back().time + kGrain)) return;
    if (first_in_reach(present) != starts_.begin()) saved_ = UINT64_MAX;
    starts_.erase(starts_.begin(), first_in_reach(present));
    starts_.push_back({time, sent.run});
  }

  // How many runs before that one.
  uint64_t before(LogId log, uint64_t run, Nanos present) const {
    const auto first = first_in_reach(present);
    const uint64_t saved = first == starts_.begin() ? saved_ : run;
    return log == log_ ? run - std::min({run, saved, first != starts_.end() ? first->run : run}) : 0;
  }

 private:
  static constexpr Nanos kGrain = 250 * kMillisecond;

  struct Start {
    Nanos time;
    uint64_t run;
  };

  std::vector<Start>::const_iterator first_in_reach(Nanos present) const {
    return std::ranges::lower_bound(starts_, present - ToldDrops::kReach, {}, &Start::time);
  }

  LogId log_;
  uint64_t saved_;
  std::vector<Start> starts_;
};

}  // namespace cw::verify

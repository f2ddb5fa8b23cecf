#pragma once

#include "tap/log.h"

namespace cw::tap {

// Ends a witness's runs early after its function has kept a packet.
//
// A verifier dates packets only by their runs. So it takes one for blocked only some time after the end of
// the next run, and its round's verdicts wait for that. Two cuts save them up to 0.4 s, which polls would
// otherwise have to do.
class RunCutter {
 public:
  static constexpr Nanos kBriefRun = 60 * kMillisecond;

  void note_absent() { cuts_ = 2; }

  // Call it after each packet that leaves.
  void cut_if_due(Log& in, Log& out, Nanos time) {
    if (cuts_ == 0 || time < looked_at_ + kBriefRun || (cuts_ == 1 && out.open_count() < kOvertakers)) return;
    --cuts_;
    const bool are_brief =
        static_cast<Nanos>(out.open_run() - looked_in_run_) * kBriefRun >= time - looked_at_;
    if (!are_brief) {
      in.close();
      out.close();
    }
    looked_at_ = time;
    looked_in_run_ = out.open_run();
  }

 private:
  static constexpr uint32_t kOvertakers = 3;  // That the verifier needs.

  int cuts_ = 0;
  Nanos looked_at_ = kLongAgo;
  uint64_t looked_in_run_ = 0;
};

}  // namespace cw::tap

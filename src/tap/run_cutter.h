#pragma once

#include "tap/log.h"

namespace cw::tap {

// Keeps a witness's runs brief for a while after its function has kept a packet.
//
// A verifier dates packets only by their runs. So it takes one for blocked only some time after the end of
// the next run, and its round's verdicts wait for that. While pulls are seldom, this saves them up to 0.3 s.
class RunCutter {
 public:
  void note_pull(Nanos time) {
    if (std::exchange(unpulled_since_, kForever) < time - kLongGap && time < kForever)
      seldom_until_ = time + kSeldomFor;
  }

  // The packet entered at `time`. Its own run is cut, and the next.
  void note_absent(Nanos time) {
    if (time < seldom_until_) brief_until_ = time + kBriefRun + kBriefRun / 2;
  }

  // Call it after each packet that leaves.
  void cut_if_due(Log& in, Log& out, Nanos time) {
    if (out.open_count() == 1) {
      began_ = time;
      unpulled_since_ = std::min(unpulled_since_, time);
    }
    if (began_ > brief_until_ || time < began_ + kBriefRun || out.open_count() < kOvertakers) return;
    in.close();
    out.close();
  }

 private:
  static constexpr Nanos kLongGap = kMaxRunTime + 50 * kMillisecond;
  static constexpr Nanos kSeldomFor = 3 * kSecond;
  static constexpr Nanos kBriefRun = 90 * kMillisecond;
  static constexpr uint32_t kOvertakers = 3;  // That the verifier needs.

  Nanos unpulled_since_ = kForever;
  Nanos seldom_until_ = kLongAgo;
  Nanos began_ = kLongAgo;  // The open run.
  Nanos brief_until_ = kLongAgo;
};

}  // namespace cw::tap

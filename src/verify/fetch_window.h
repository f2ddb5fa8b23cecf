#pragma once

#include <algorithm>

#include "base/time.h"

namespace cw::verify {

// How many runs one pull may fetch in full.
//
// Every tenant's news waits for the pull in flight, so its runs may only about double its time. A pull that
// fetches nothing shows how much of that time is the round trip. So a far tap is asked for more at once, and
// a tap with a narrow link or no time for fewer.
class FetchWindow {
 public:
  size_t runs() const { return measures_ ? 0 : runs_; }

  // That keeps one tenant to the same rate at any distance.
  size_t runs_for_a_tenant() const { return kForATenant * std::max<Nanos>(round_trip_ / kAlwaysQuick, 1); }

  void note_answer(size_t fetched, Nanos took) {
    if (fetched == 0) {
      round_trip_ += (took - round_trip_) / (round_trip_ == 0 || measures_ ? 1 : 4);
      measures_ = false;
      return;
    }
    const Nanos allowed = std::min(round_trip_ + kAlwaysQuick, kLongestWait);
    const Nanos waited = took - round_trip_;
    if (waited > allowed) {
      measures_ = fetched <= kFew;  // The round trip may have grown.
      runs_ = std::max(fetched / 2, waited > kLongestWait ? 1 : kFew);
    } else if (fetched >= runs_) {
      runs_ = std::min(2 * waited <= allowed ? 2 * runs_ : runs_ + 1, kMost);
    }
  }

  // Its answer may have been too long to come in time.
  void note_failure() { runs_ = 1; }

 private:
  static constexpr size_t kFew = 3;
  static constexpr size_t kMost = 256;  // Their answer is a few megabytes.
  static constexpr size_t kForATenant = 24;
  static constexpr Nanos kAlwaysQuick = 20 * kMillisecond;
  static constexpr Nanos kLongestWait = 300 * kMillisecond;

  size_t runs_ = 4 * kFew;
  Nanos round_trip_ = 0;
  bool measures_ = false;
};

}  // namespace cw::verify

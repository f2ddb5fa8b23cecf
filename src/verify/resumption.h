#pragma once

#include "tap/pull.h"
#include "verify/checkpoint.h"

namespace cw::verify {

// How well a chain's logs, as a verifier first finds them, take up where its checkpoint stood.
//
// A replay repeats the first pass only if every log resumes at its cursor and no tap was blind there.
// Otherwise the streams may be out of step for a while, and places in the tagger's stream no longer mean what
// they did.
class Resumption {
 public:
  enum class Start : uint8_t {
    kResumes,
    kNew,       // The checkpoint names no log, and this one is whole.
    kAfterGap,  // Some of the point's packets are lost.
  };

  // Call it for each point's first start. `offset` leads from the tap's clock to the timeline, as `since` is
  // on.
  Start take(const Cursor& cursor, const tap::LogStart& start, Nanos since, Nanos offset) {
    last_start_ = std::max(last_start_, since);
    if (cursor.log == 0 && start.run == 0) return Start::kNew;
    if (cursor.log != start.log || cursor.run != start.run) {
      counts_hold_ = false;
      return Start::kAfterGap;
    }
    if (cursor.unsure_until) {
      const bool has_time = *cursor.unsure_until > 0;  // Format 1 has none.
      unsure_until_ = std::max(unsure_until_, has_time ? *cursor.unsure_until + offset : since);
    }
    return Start::kResumes;
  }

  bool counts_hold() const { return counts_hold_; }  // Those of the packets to skip.
  bool exact() const { return counts_hold_ && unsure_until_ == kLongAgo; }
  Nanos out_of_step_until() const { return std::max(unsure_until_, counts_hold_ ? kLongAgo : last_start_); }

 private:
  Nanos last_start_ = kLongAgo;
  Nanos unsure_until_ = kLongAgo;
  bool counts_hold_ = true;
};

}  // namespace cw::verify

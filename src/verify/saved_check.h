#pragma once

#include <span>

#include "tap/pull.h"
#include "verify/checkpoint.h"

namespace cw::verify {

// Holds a mark and a checkpoint against the logs, since the owner that saved them may have been a thief.
//
// They were saved before any of these logs was asked for. So once a log has been read to its end, they can
// tell of no block, run or time beyond that. One that does would keep verdicts or findings from being told.
class SavedCheck {
 public:
  explicit SavedCheck(size_t points) : ends_(points) {}

  // `offset` leads from the tap's clock to the timeline, on which `now` is.
  void start(size_t point, const tap::LogStart& start, Nanos offset);
  void add(size_t point, std::span<const tap::Run> runs);

  // Call these once every log has been read to its end.
  bool is_ahead(const Mark& mark) const;
  bool is_ahead(const Checkpoint& checkpoint, Nanos now) const;

 private:
  struct End {
    LogId log = 0;
    uint64_t runs = 0;
    uint64_t blocks = 0;
    Nanos offset = 0;
  };

  std::vector<End> ends_;
};

}  // namespace cw::verify

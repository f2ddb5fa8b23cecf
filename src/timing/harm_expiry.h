#pragma once

#include "base/time.h"
#include "timing/spells.h"

namespace cw::timing {

// Lets a chain's limit on holds expire step by step, since a path may be mended, and a link may have lost
// held packets on purpose. Each try may lose packets again, so one that fails puts the next off much longer.
class HarmExpiry {
 public:
  static constexpr Nanos kFirstRest = 30 * kSecond;
  static constexpr Nanos kLongestRest = 24 * 3600 * kSecond;
  static constexpr int kGrowth = 8;

  // Returns the limit that follows `known`. `proved` has just been, unless it is empty. Call it often.
  Harm next(Harm known, Harm proved, uint32_t max_delay_us, Nanos now);

 private:
  Nanos rest_ = kFirstRest;
  Nanos changed_at_ = kForever;  // Or when this first saw the limit.
  bool is_trying_ = false;
};

}  // namespace cw::timing

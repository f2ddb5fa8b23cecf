#pragma once

#include <algorithm>
#include <utility>

#include "gateway/tenant/limits.h"

namespace cw::node::tenant {

// What all of one tenant's streams may still be sent in this tick: bytes, or their worth in other work.
class StreamAllowance {
 public:
  static constexpr Nanos kTick = 100 * kMillisecond;

  void spend(size_t bytes) { spent_ += bytes; }
  bool is_spent() const { return spent_ > kPerTick + std::min(saved_, kPerTick); }

  void end_tick(bool has_streams) {
    const size_t had = has_streams ? saved_ + kPerTick : 0;
    saved_ = std::min(had - std::min(had, std::exchange(spent_, 0)), kTenantStreamBytesSaved);
  }

 private:
  static constexpr size_t kPerTick = kTenantStreamBytesPerSecond / (kSecond / kTick);

  size_t spent_ = 0;
  size_t saved_ = 0;
};

}  // namespace cw::node::tenant

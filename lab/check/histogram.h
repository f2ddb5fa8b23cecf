#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/time.h"

namespace cw::lab {

// Counts durations to within 1%, or 1 us. Two histograms merge by adding their buckets.
struct Histogram {
  static constexpr int kFineBits = 7;

  std::vector<uint64_t> buckets;

  void add(Nanos duration) {
    const auto micros = static_cast<uint64_t>(std::max<Nanos>(0, duration / kMicrosecond));
    const int shift = std::max(0, static_cast<int>(std::bit_width(micros)) - kFineBits - 1);
    const size_t bucket = (static_cast<size_t>(shift) << kFineBits) + (micros >> shift);
    if (bucket >= buckets.size()) buckets.resize(bucket + 1);
    ++buckets[bucket];
  }

  uint64_t count() const { return std::accumulate(buckets.begin(), buckets.end(), uint64_t{0}); }

  // The upper edge of the bucket that holds this share of the durations; 0 if there are none.
  Nanos quantile(double share) const {
    const auto wanted = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count())));
    uint64_t seen = 0;
    for (size_t bucket = 0; bucket < buckets.size(); ++bucket) {
      seen += buckets[bucket];
      if (seen < wanted) continue;
      const size_t shift = std::max<size_t>(1, bucket >> kFineBits) - 1;
      return static_cast<Nanos>((bucket - (shift << kFineBits) + 1) << shift) * kMicrosecond;
    }
    return 0;
  }
};

}  // namespace cw::lab

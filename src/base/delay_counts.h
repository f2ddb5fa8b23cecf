#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

#include "base/time.h"

namespace cw {

// A histogram of how long verdicts took. It is finest up to the 2 s in which they are promised.
struct DelayCounts {
  static constexpr std::array<int32_t, 16> kBoundsMs{50,   100,  200,  300,  400,  500,  650,  800,
                                                     1000, 1250, 1500, 1750, 2000, 3000, 5000, 10'000};

  // Those up to each bound and over the one before; then the rest.
  std::array<uint64_t, kBoundsMs.size() + 1> counts{};
  double seconds = 0;

  // Clocks differ, so a delay may seem negative. It then counts as none.
  void add(Nanos delay) {
    const auto below = [delay](int32_t bound) { return bound * kMillisecond < delay; };
    ++counts[std::ranges::count_if(kBoundsMs, below)];
    seconds += static_cast<double>(std::max<Nanos>(delay, 0)) / kSecond;
  }

  void add(const DelayCounts& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
    seconds += other.seconds;
  }
};

}  // namespace cw

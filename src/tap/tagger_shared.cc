#include "tap/tagger_shared.h"

#include <cmath>

namespace cw::tap {

// A queue with a mean service of 10 us at 80% load delays by 50 us, with the same standard deviation.
uint32_t noise_with_functions(uint32_t link_jitter_us) {
  constexpr double kQueueUs = 50;
  return std::lround(std::hypot(link_jitter_us, kQueueUs * std::sqrt(3.0)));
}

}  // namespace cw::tap

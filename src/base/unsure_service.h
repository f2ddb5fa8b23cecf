#pragma once

#include <cstdint>

namespace cw {

// As a Verdict's `service`: some of its packets passed, and it is not known whether the first did. It never
// counts as a service that has passed.
inline constexpr uint16_t kUnsureService = UINT16_MAX;

}  // namespace cw

#pragma once

#include <cstddef>
#include <cstdint>

namespace cw::control {

inline constexpr size_t kMaxNameBytes = 64;
inline constexpr size_t kMaxAddressBytes = 260;
inline constexpr size_t kMaxNodes = 400'000;
inline constexpr size_t kMaxTenants = 100'000;  // Removed ones count.
inline constexpr size_t kMaxChains = 400'000;
inline constexpr size_t kMaxChainsEver = 4'000'000;  // A removed chain keeps a small record.
inline constexpr size_t kMaxChainsPerTenant = 50'000;
inline constexpr size_t kMaxInlineTenants = 255;  // Of one tap.
inline constexpr size_t kMaxInlineRuns = 500;     // Of its VNIs in order, that are one tenant's.
inline constexpr int kMaxLeftovers = 10'000;      // That one tap tells of.
inline constexpr int kMaxFunctions = 8;
inline constexpr int kMaxInstances = 63;  // Of one function, beside its first.
inline constexpr int kMaxPoints = 128;    // Of one tap, on one side.
inline constexpr int kMaxSelectors = 32;  // In one list.
inline constexpr int kMaxHistory = 64;    // Settings changes in a chain's record.
inline constexpr uint32_t kMaxVerdictGroups = 1024;
inline constexpr uint32_t kMaxVni = (1 << 24) - 1;

// A chain's numeric setting.
struct Bounds {
  uint32_t least;
  uint32_t usual;  // The default.
  uint32_t most;
};

inline constexpr Bounds kMaxDelayUs{100, 3000, 20'000};
inline constexpr Bounds kMacBits{32, 32, 128};

inline constexpr uint32_t kDefaultCapacityPps = 1'000'000;

}  // namespace cw::control

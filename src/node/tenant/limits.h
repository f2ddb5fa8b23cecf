#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

// What one gateway allows. docs/api.md states these.
namespace cw::node::tenant {

// A gateway that is cut off from the controller trusts the tokens that it knows for this long. That outlasts
// elections and restarts, during which tenants most want to be told that they are behind.
inline constexpr Nanos kTokenTrust = 30 * kSecond;

inline constexpr uint32_t kDefaultLimit = 100;

inline constexpr uint32_t kMaxListedChains = 1'000;
inline constexpr size_t kMaxFollowBodyBytes = 4 << 20;

inline constexpr size_t kMaxStreams = 8'000;
inline constexpr size_t kMaxStreamsPerTenant = 5'000;
inline constexpr size_t kMaxFollowedChainsPerTenant = 50'000;  // Counted once for each stream.

// A tenant's reads of one group. More wait in a queue of their own, and more than that are refused.
inline constexpr size_t kReadsAtOnce = 3;
inline constexpr size_t kReadsWaiting = 256;

// A stream gets no more while this much waits for its socket. While its tenant's streams are over their
// limit, only those with nothing waiting get more.
inline constexpr size_t kStreamBacklogBytes = 2 << 20;
inline constexpr size_t kTenantBacklogBytes = 64 << 20;

// All of a tenant's streams together.
inline constexpr size_t kTenantStreamBytesPerSecond = 100'000'000;

}  // namespace cw::node::tenant

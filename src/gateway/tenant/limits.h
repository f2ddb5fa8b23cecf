#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

// What one gateway allows. src/gateway/README.md states these.
namespace cw::node::tenant {

// A gateway that cannot hear group 0 asks the verdict groups this often which tokens are withdrawn.
inline constexpr Nanos kCheckTokensEvery = 3 * kSecond;

// Whatever they say, it trusts the tokens that it knows only for this long. That outlasts elections and
// restarts, during which tenants most want to be told that they are behind.
inline constexpr Nanos kTokenTrust = 30 * kSecond;

inline constexpr uint32_t kDefaultLimit = 100;
inline constexpr Nanos kLongestSearch = kSecond;

// A follower whose last N are counted later than this after it asked also gets all that has happened since.
inline constexpr Nanos kPromptStart = 500 * kMillisecond;

inline constexpr uint32_t kMaxListedChains = 1'000;
inline constexpr size_t kMaxFollowBodyBytes = 4 << 20;

inline constexpr size_t kMaxStreams = 8'000;
inline constexpr size_t kMaxStreamsPerTenant = 5'000;
inline constexpr size_t kMaxFollowedChainsPerTenant = 50'000;  // Counted once for each stream.
inline constexpr size_t kMaxFollowBodyValues = 5 * kMaxFollowedChainsPerTenant + 16;

// Each holds one page of a few megabytes at most. A tenant's further exports wait, and more than that are
// refused.
inline constexpr long kExportsAtOnce = 16;
inline constexpr long kExportsWaiting = 256;

// A tenant's reads of one group. More wait in a queue of their own, and more than that are refused.
inline constexpr size_t kReadsAtOnce = 3;
inline constexpr size_t kReadsWaiting = 256;

// A tenant's requests may keep the gateway's thread busy for one part in this many, and run ahead of that by
// the credit. Later ones wait their turn, and more than that are refused.
inline constexpr int kSharesOfThread = 3;
inline constexpr Nanos kWorkOnCredit = 150 * kMillisecond;
inline constexpr size_t kRequestsWaiting = 256;
inline constexpr size_t kMaxWaitingBodyBytes = 64 << 10;

// About what each takes of the thread.
inline constexpr Nanos kWorkPerRequest = 10 * kMicrosecond;
inline constexpr Nanos kWorkPerTargetKiB = 100 * kMicrosecond;  // Whole ones, which only a cursor fills.
inline constexpr Nanos kWorkPerBodyByte = 20;
inline constexpr Nanos kWorkPerJsonValue = 400;
inline constexpr Nanos kWorkPerChainSearched = 200;
inline constexpr Nanos kWorkPerChainListed = 15 * kMicrosecond;
inline constexpr Nanos kWorkPerReport = 15 * kMillisecond;
inline constexpr Nanos kWorkPerLedgerByte = 50;

// A stream gets no more while this much waits for its socket. While its tenant's streams are over their
// limit, only those with nothing waiting get more.
inline constexpr size_t kStreamBacklogBytes = 2 << 20;
inline constexpr size_t kTenantBacklogBytes = 64 << 20;

// All of a tenant's streams together. What open streams leave unused, as while their verifier is down, lets
// them go at twice that rate afterwards.
inline constexpr size_t kTenantStreamBytesPerSecond = 100'000'000;
inline constexpr size_t kTenantStreamBytesSaved = 200'000'000;

// Polls and streams' turns keep to multiples of this, so that a quiet gateway wakes once for all of them.
inline constexpr Nanos kPollEvery = 50 * kMillisecond;

}  // namespace cw::node::tenant

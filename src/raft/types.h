#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/runtime.h"

namespace cw::raft {

// Group 0 holds the cluster's own state, and the others hold verdicts. An id is never used twice.
using GroupId = uint32_t;

// A replica is named by the "host:port" at which the others call its process.
using Address = std::string;
using Addresses = std::vector<Address>;

using Term = uint64_t;
using Index = uint64_t;

// A committed entry. Every later leader's log reaches it.
struct Milestone {
  Term term = 0;
  Index index = 0;
};

inline constexpr Milestone kSeeded{
    1, 1};  // Where every group's log begins. Its first commands are of this term.

inline constexpr size_t kMaxCommandBytes = 8 << 20;
inline constexpr size_t kMaxVoters = 7;

inline constexpr Method kDeliverMethod = 20;     // Replica to replica.
inline constexpr Method kFindLeaderMethod = 21;  // Client to replica.
inline constexpr Method kCopyMethod = 22;        // Client to leader: ChunkRequest -> Chunk.

}  // namespace cw::raft

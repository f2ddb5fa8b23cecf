#pragma once

#include <vector>

#include "raft/types.h"

namespace cw::raft {

// A member as its leader sees it.
struct MemberStatus {
  Address address;
  bool voter = false;
  bool reachable = false;   // It answered within about a second.
  bool recovering = false;  // It has restarted, and does not yet count toward a majority.
  bool receiving_snapshot = false;
  bool stalled = false;  // It has synced nothing for seconds, or in this term, though it had entries to.
  uint64_t lag = 0;      // Committed entries that it does not have on disk.

  bool healthy() const { return reachable && !recovering && !receiving_snapshot && !stalled; }
};

struct ReplicaStatus {
  GroupId group = 0;
  Term term = 0;
  Address leader;  // Empty if none is known.
  bool leading = false;
  bool recovering = false;
  bool stalled = false;  // As in MemberStatus.
  Index committed = 0;
  Index applied = 0;
  uint64_t log_bytes = 0;
  Addresses voters;  // Sorted. Empty on a replica that has received nothing yet.
  // No change of members is under way. If a leader says so, `voters` is committed and any other replica
  // may leave.
  bool settled = false;
  bool known_to_all = false;          // On a settled leader: every voter has `voters` on its disk.
  std::vector<MemberStatus> members;  // On the leader only; includes the leader.
};

}  // namespace cw::raft

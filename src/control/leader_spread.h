#pragma once

#include "control/directory.h"
#include "raft/host.h"

namespace cw::control {

// By verdict group, the member that should lead it for the nodes to lead about equally many. It depends only
// on the members, so all ledger nodes agree.
std::map<uint32_t, pb::GroupMember> plan_leaders(const std::map<uint32_t, pb::Group>& groups);

// A leader costs two and a half times what a follower does, and elections favour the nodes that stayed up. So
// a node that leads two groups more than the plan gives it hands some to their planned leaders.
class LeaderSpread {
 public:
  // Call it again and again.
  void tick(raft::Host& host, const Directory& directory, const std::string& self, Nanos now);

 private:
  Nanos next_look_ = 0;
  std::set<uint32_t> heir_was_fit_;  // At the last look.
  std::map<uint32_t, Nanos>
      resting_until_;  // An heir that cannot keep the lead must not cost many elections.
};

}  // namespace cw::control

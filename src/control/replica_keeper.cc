#include "control/replica_keeper.h"

#include <spdlog/spdlog.h>

#include "control/groups.h"

namespace cw::control {
namespace {

bool has_reached(const raft::ReplicaStatus& status, const pb::Group& group) {
  return status.leading && status.settled && status.voters == wanted_addresses(group);
}

Status hand_over(raft::Host& host, const raft::ReplicaStatus& status, const pb::Group& group,
                 const Directory& directory) {
  for (const pb::GroupMember& heir : group.members()) {
    const auto member = std::ranges::find(status.members, heir.address(), &raft::MemberStatus::address);
    if (directory.is_draining(heir.node()) || member == status.members.end() || !member->healthy()) continue;
    return host.transfer_leadership(group.id(), heir.address());
  }
  return {};
}

Status keep_replica(raft::Host& host, const pb::Group& group, const Directory& directory,
                    const pb::NodeSpec& self) {
  const auto status = host.status(group.id());
  if (!is_member(group, self.name())) return status ? host.leave(group.id()) : Status();
  if (!status) return host.join_after(group.id(), {group.moved_term(), group.moved_index()});
  if (!status->leading) return {};
  if (!has_reached(*status, group)) return host.change_members(group.id(), wanted_addresses(group));
  return directory.is_draining(self.name()) ? hand_over(host, *status, group, directory) : Status();
}

}  // namespace

void keep_replicas(raft::Host& host, const Directory& directory, const pb::NodeSpec& self) {
  if (!directory.loaded() || !host.health()) return;
  for (const auto& [id, group] : directory.groups()) {
    const Status kept = keep_replica(host, group, directory, self);
    if (!kept && kept.error().code != Code::kUnavailable)
      spdlog::warn("group {}: {}", id, kept.error().message);
  }
}

void report_replicas(const raft::Host& host, const Directory& directory, pb::NodeReport& report) {
  report.set_disk_full(!host.health());  // Any other failure of the disk stops the node.
  for (const auto& [id, group] : directory.groups()) {
    const auto status = host.status(id);
    if (!status) continue;
    pb::ReplicaReport& replica = *report.add_replicas();
    replica.set_group(id);
    replica.set_leader(status->leading);
    replica.set_recovering(status->recovering);
    replica.set_term(status->term);
    replica.set_applied(status->applied);
    replica.set_committed(status->committed);
    replica.set_known_to_all(status->known_to_all);
    if (has_reached(*status, group)) replica.set_settled(group.revision());
    for (const raft::MemberStatus& member : status->members) {
      if (!member.healthy()) replica.add_unhealthy(member.address);
    }
  }
}

}  // namespace cw::control

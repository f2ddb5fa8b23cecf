#include "control/sync_router.h"

#include "control/groups.h"

namespace cw::control {
namespace {

constexpr size_t kSentAwayInABeat = 2;
constexpr size_t kBeatsToBeRelieved = 400;

// What it does beside answering syncs, counted in callers. It hears every server's heartbeats in any case,
// which begins to matter at this size.
size_t leaders_work(size_t servers) {
  constexpr size_t kLargeFleet = 8000;
  return (std::max(servers, kLargeFleet) - kLargeFleet) / 2;
}

// When a whole cluster starts, no replica is ready, and nodes that tried each in turn would connect to all.
constexpr Nanos kStartingTime = kSecond;

}  // namespace

SyncRouter::SyncRouter(Runtime& runtime, raft::Host& host, HeartbeatRelay& relay, const Directory& directory,
                       raft::Address self)
    : runtime_(runtime),
      host_(host),
      relay_(relay),
      directory_(directory),
      self_(std::move(self)),
      started_at_(runtime.now()) {}

bool SyncRouter::serves(pb::NodeSpec::Role role) const {
  return syncs_with_leader(role) ? host_.leads(kControlGroup) : relay_.in_touch();
}

// A replica that is to leave may never learn that it has.
bool SyncRouter::is_leaving_for(const ClusterState& state, pb::NodeSpec::Role role) const {
  const pb::Group& group = state.groups().at(kControlGroup);
  return !syncs_with_leader(role) && !group.target().empty() &&
         std::ranges::count(wanted_addresses(group), self_) == 0;
}

pb::SyncUpdate SyncRouter::redirect(pb::NodeSpec::Role role) const {
  pb::SyncUpdate update;
  update.set_redirected(true);
  update.set_no_replica(!host_.status(kControlGroup));
  // A node with an empty disk may know only ledger nodes that have since given up their replicas.
  raft::Addresses members;
  if (update.no_replica() && directory_.loaded()) members = directory_.group_addresses(kControlGroup);
  if (!members.empty() && std::ranges::count(members, self_) == 0) {
    update.set_leader(members[runtime_.random() % members.size()]);
  } else if (syncs_with_leader(role)) {
    update.set_leader(leader_);
  } else if (runtime_.now() - started_at_ < kStartingTime) {
    update.set_ask_again(true);
  }
  return update;
}

void SyncRouter::reroute(HeldSyncs& held) {
  const auto status = host_.status(kControlGroup);
  const raft::Address leader = status ? status->leader : "";
  const bool leader_changed = std::exchange(leader_, leader) != leader;
  const bool lost_touch = std::exchange(in_touch_, relay_.in_touch()) && !relay_.in_touch();
  if (lost_touch) held.review_all();
  if (leader_changed) held.review_watchers();

  // A rush leaves the replicas uneven, and one that returns has no callers.
  pb::SyncUpdate away;
  away.set_redirected(true);
  const size_t other_work = host_.leads(kControlGroup) ? leaders_work(directory_.servers()) : 0;
  away.set_leader(relay_.emptier_than(held.callers() + other_work));
  const size_t count = kSentAwayInABeat + other_work / kBeatsToBeRelieved;
  for (size_t i = 0; i < count && !away.leader().empty(); ++i) held.answer_a_caller(away);
}

}  // namespace cw::control

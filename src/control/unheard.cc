#include "control/unheard.h"

#include "control/machine.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

uint64_t saved_withdrawal(const pb::Group& group, const Roster& roster) {
  uint64_t saved = 0;
  for (const pb::GroupMember& member : group.members()) {
    const Roster::Entry* heard = roster.find(member.node());
    if (heard == nullptr) continue;
    const auto replica = std::ranges::find(heard->replicas, group.id(), &pb::ReplicaReport::group);
    if (replica != heard->replicas.end()) saved = std::max(saved, replica->withdrawal());
  }
  return saved;
}

}  // namespace

// A tap is not woken for what does not concern it, so it need only know its own latest news.
NodeNames unheard(const ClusterState& state, const Roster& roster, const pb::Audience& audience) {
  NodeNames names;
  const auto ask = [&](const pb::NodeSpec& node, uint64_t Roster::Entry::* known, uint64_t revision) {
    const Roster::Entry* heard = roster.find(node.name());
    if ((heard == nullptr || heard->*known < revision) && state.trust().admits(node))
      names.insert(node.name());
  };
  for (const std::string& tap : audience.taps()) {
    if (const pb::NodeRecord* node = state.node(tap))
      ask(node->spec(), &Roster::Entry::saved, std::min(audience.revision(), state.work(tap).revision));
  }
  for (const auto& [id, group] : state.groups()) {
    if (id != kControlGroup && saved_withdrawal(group, roster) < audience.withdrawal())
      names.insert(fmt::format("group {}", id));
  }
  if (!audience.everyone() && !audience.gateways()) return names;
  for (const auto& [name, node] : state.nodes()) {
    if (audience.everyone()) ask(node.spec(), &Roster::Entry::saved, audience.revision());
    // A gateway that restarts takes no token until it has heard from group 0.
    if (node.spec().role() == pb::NodeSpec::GATEWAY)
      ask(node.spec(), &Roster::Entry::revision, audience.revision());
  }
  return names;
}

void serve_unheard(raft::Host& host, const Roster& roster) {
  raft::serve<pb::Audience, pb::Unheard>(
      host, kUnheard, [&](raft::GroupId, const pb::Audience& audience, const auto& answer) {
        const ClusterState* state = state_on(host);
        if (state == nullptr) return answer(no_state());
        const NodeNames names = unheard(*state, roster, audience);
        pb::Unheard listed;
        listed.mutable_nodes()->Assign(names.begin(), names.end());
        answer(std::move(listed));
      });
}

}  // namespace cw::control

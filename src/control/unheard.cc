#include "control/unheard.h"

#include "control/machine.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

uint64_t saved_orders(const pb::Group& group, const Roster& roster) {
  uint64_t saved = 0;
  for (const pb::GroupMember& member : group.members()) {
    const Roster::Entry* heard = roster.find(member.node());
    if (heard == nullptr) continue;
    const auto replica = std::ranges::find(heard->replicas, group.id(), &pb::ReplicaReport::group);
    if (replica != heard->replicas.end()) saved = std::max(saved, replica->orders());
  }
  return saved;
}

// With `allow_absent` an instance may be listed before its guest is there, so one tap of each stage is
// enough.
void add_blind_taps(const Roster& roster, const pb::Chain& chain, bool allow_absent, NodeNames& names) {
  if (allow_absent && chain.staged()) return;
  const auto lacks_a_point = [&](const pb::Tap* tap) {
    const Roster::Entry* heard = roster.find(tap->node());
    return heard != nullptr && heard->unattached.contains(chain.id());
  };
  for (int stage = 0; stage <= exit_stage(chain); ++stage) {
    const std::vector<const pb::Tap*> taps = taps_at(chain, stage);
    if (allow_absent && !std::ranges::all_of(taps, lacks_a_point)) continue;
    for (const pb::Tap* tap : taps) {
      if (lacks_a_point(tap)) names.insert(tap->node());
    }
  }
}

void add_taps_behind(const ClusterState& state, const Roster& roster, const pb::ChainRecord& record,
                     const pb::Audience& audience, NodeNames& names) {
  const pb::Chain& chain = record.chain();
  const auto is_admitted = [&](const std::string& tap) {
    return state.node(tap) != nullptr && state.trust().admits(state.node(tap)->spec());
  };
  const auto add_if_admitted = [&](const std::string& tap) {
    if (is_admitted(tap)) names.insert(tap);
  };
  if (chain.removed()) {
    for (const std::string& tap : tagger_names(chain)) {
      if (!record.tagger_stopped() && !roster.has_saved(tap, record.changed_at())) add_if_admitted(tap);
    }
    return;
  }
  for (const std::string& tap : tap_names(chain)) {
    if (!is_admitted(tap) || !roster.has_saved(tap, record.changed_at()) ||
        roster.find(tap)->stranded.contains(chain.id()) || has_declined(state, tap, chain.id()))
      names.insert(tap);
  }
  if (audience.watched()) add_blind_taps(roster, chain, audience.allow_absent(), names);
  for (const pb::ChainRecord::GivenUp& given_up : record.given_up())
    std::ranges::for_each(given_up.taps(), add_if_admitted);
}

}  // namespace

bool has_declined(const ClusterState& state, const std::string& tap, ChainId chain) {
  const pb::NodeRecord* node = state.node(tap);
  return node != nullptr && std::ranges::any_of(node->leftovers().list(), [&](const pb::Leftover& leftover) {
           return leftover.state() == pb::Leftover::DECLINED && leftover.chain() == chain;
         });
}

NodeNames unheard(const ClusterState& state, const Roster& roster, const pb::Audience& audience) {
  NodeNames names;
  const auto ask = [&](const pb::NodeSpec& node, uint64_t Roster::Entry::* known, uint64_t revision) {
    const Roster::Entry* heard = roster.find(node.name());
    if ((heard == nullptr || heard->*known < revision) && state.trust().admits(node))
      names.insert(node.name());
  };
  for (const ChainId id : std::set(audience.chains().begin(), audience.chains().end())) {
    if (const pb::ChainRecord* record = state.chain(id))
      add_taps_behind(state, roster, *record, audience, names);
  }
  for (const std::string& tap : audience.taps()) {
    if (state.node(tap) != nullptr && !roster.has_saved(tap, audience.revision())) names.insert(tap);
  }
  for (const auto& [id, group] : state.groups()) {
    if (id != kControlGroup && audience.groups() != 0 && saved_orders(group, roster) < audience.groups())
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
        // A deposed leader would judge by the chains as they were.
        if (state == nullptr || state->revision() < audience.revision()) return answer(no_state());
        const NodeNames names = unheard(*state, roster, audience);
        pb::Unheard listed;
        listed.mutable_nodes()->Assign(names.begin(), names.end());
        answer(std::move(listed));
      });
}

}  // namespace cw::control

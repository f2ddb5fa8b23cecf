#include "control/ledger_role.h"

#include "control/audit.h"
#include "control/change_archive.h"
#include "control/commands.h"
#include "control/editions.h"
#include "control/expulsion_plan.h"
#include "control/machine.h"
#include "control/protocol.h"
#include "control/pushing.h"
#include "control/replica_keeper.h"
#include "control/status.h"
#include "control/unheard.h"
#include "raft/beat.h"

namespace cw::control {
namespace {

constexpr int kBeatsPerTick = 3;
constexpr Nanos kJoinUnasked = kSecond;

// Whom a node asks for group 0's leader until it has news. No node gets news before the leader has found
// itself.
raft::Addresses first_to_ask(const Directory& directory, const LedgerRole::Options& options) {
  raft::Addresses members = directory.group_addresses(kControlGroup);
  if (members.empty()) members = options.ledgers;
  if (std::ranges::count(members, options.self.rpc_address()) == 0)
    members.push_back(options.self.rpc_address());
  return members;
}

}  // namespace

LedgerRole::LedgerRole(Runtime& runtime, raft::Store& store, Options options)
    : runtime_(runtime),
      groups_(runtime),
      client_(runtime, groups_),
      host_(runtime, store, host_options(options)),
      controller_(runtime, host_, roster_),
      certificate_clock_(runtime, host_, client_, options.identity.issued(), options.identity.life()),
      agent_(runtime, options.self, {options.ledgers}, agent_hooks(options)) {
  sync_server_.emplace(runtime, host_, client_, roster_, agent_.directory(), options.self.rpc_address());
  serve_status(runtime, host_, roster_, options.self.name());
  serve_unheard(host_, roster_);
  serve_audit(host_);
  serve_changes(host_);
  serve_push_offers(runtime, host_);
  serve_commands();
  agent_.start(options.cache, options.identity.incarnation());
  groups_.set_members(kControlGroup, first_to_ask(agent_.directory(), options));
  runtime.after(kJoinUnasked, [this] { offer_a_vote(); });
  tick();
}

raft::HostOptions LedgerRole::host_options(const Options& options) {
  Machine::Hooks hooks{.applied =
                           [this](const std::set<std::string>& touched) {
                             if (sync_server_) sync_server_->on_applied(touched);
                           },
                       .unreadable = options.stopped};
  auto make_machine = [this, hooks = std::move(hooks), others = options.make_machine](
                          raft::GroupId group,
                          const raft::View& saved) -> std::unique_ptr<raft::StateMachine> {
    if (group == kControlGroup) return std::make_unique<Machine>(saved, hooks, runtime_.editions());
    return others(group, saved);
  };
  return {.address = options.self.rpc_address(),
          .make_machine = std::move(make_machine),
          .stopped = options.stopped,
          .limits = options.limits};
}

AgentHooks LedgerRole::agent_hooks(const Options& options) {
  return {.on_group =
              [this](const pb::Group& group) {
                if (group.id() != kControlGroup) return;
                groups_.set_members(kControlGroup, agent_.directory().group_addresses(kControlGroup));
              },
          .on_trust = options.on_trust,
          .on_update = options.on_update,
          .report =
              [this, describe = options.describe, room = options.room](pb::NodeReport& report) {
                if (room) *report.mutable_room() = room();
                report_replicas(host_, agent_.directory(), report);
                for (pb::ReplicaReport& replica : *report.mutable_replicas()) {
                  if (describe && replica.leader() && replica.group() != kControlGroup)
                    describe(*host_.machine(replica.group()), replica);
                }
              },
          .save = options.save};
}

void LedgerRole::serve_commands() {
  raft::serve<pb::Turn, pb::Turn>(host_, kTurn, [this](raft::GroupId, pb::Turn turn, const auto& answer) {
    const ClusterState* state = state_on(host_);
    if (state == nullptr) return answer(no_state());
    turn.set_number(turns_.give());
    turn.set_answers(state->answers());
    answer(std::move(turn));
  });
  host_.serve(kCommand, [this](raft::GroupId, std::string command, Runtime::Reply reply) {
    take_command(std::move(command), runtime_.now(), std::move(reply));
  });
  raft::serve<pb::Mark, pb::Mark>(host_, kRevision,
                                  [this](raft::GroupId, const pb::Mark&, const auto& answer) {
                                    host_.read(kControlGroup, [this, answer](const Status& current) {
                                      if (!current) return answer(current.error());
                                      if (state_on(host_) == nullptr) return answer(no_state());
                                      pb::Mark mark;
                                      mark.set_revision(state_on(host_)->revision());
                                      answer(std::move(mark));
                                    });
                                  });
}

// Only the leader knows who is down, so it adds that to an expulsion. It first waits until each ledger node
// has been heard again, or counts as down.
void LedgerRole::take_command(std::string command, Nanos came_at, Runtime::Reply reply) {
  auto parsed = parse_message<pb::ControlCommand>(command);
  const ClusterState* state = state_on(host_);
  if (state == nullptr) return reply(no_state());
  if (!parsed) return reply(parsed.error());
  // Replicas of the earlier release would skip what they do not know, so that must not reach the log.
  if (Status known = check_fields(*parsed, edition_of(*state)); !known) return reply(known.error());
  stamp_edition(*parsed, edition_of(*state));
  if (parsed->has_expel_server() || parsed->has_expel_node()) {
    const NodeNames down = not_serving(*state, roster_, runtime_.now());
    const auto may_have_died = [&](const std::string& node) {
      return !down.contains(node) && roster_.find(node)->heard_at < came_at;
    };
    if (std::ranges::any_of(state->ledgers(), may_have_died))
      return runtime_.after(raft::kBeat, [=, this] { take_command(command, came_at, reply); });
    parsed->mutable_down()->Assign(down.begin(), down.end());
    if (const std::string& tap = parsed->expel_node();
        !state->work(tap).left.empty() && roster_.silence(tap, runtime_.now()) > kTapSyncHold + kSecond)
      parsed->add_down(tap);
  }
  command = parsed->SerializeAsString();
  if (parsed->has_author()) return turns_.propose(parsed->turn(), std::move(command), std::move(reply));
  host_.propose(kControlGroup, std::move(command), std::move(reply));
}

// Their disks are lost to the cluster, and after a restart the other replicas would wait for them.
void LedgerRole::write_off_the_expelled() {
  const Trust& trust = agent_.directory().trust();
  const ClusterState* state = state_on(host_);
  const std::pair revisions(trust.expulsions_revision(),
                            state == nullptr ? 0 : state->trust().expulsions_revision());
  if (std::exchange(written_off_at_, revisions) == revisions) return;
  for (const raft::Address& address : expelled_ledgers(trust, state)) host_.write_off(address);
}

// Group 0 may need this node's vote before it can say who its members are, and an empty or old disk does not
// say whether the node is one. If it is not, it leaves again. A full disk takes the blank replica
// away, so the offer stands until the node has heard from the group.
void LedgerRole::offer_a_vote() {
  if (agent_.directory().loaded()) return;
  if (!host_.status(kControlGroup)) (void)host_.join(kControlGroup);
  runtime_.after(kJoinUnasked, [this] { offer_a_vote(); });
}

void LedgerRole::tick() {
  raft::after_beats(runtime_, kBeatsPerTick, [this] { tick(); });
  restater_.tick();
  certificate_clock_.tick();
  trust_relay_.tick();
  write_off_the_expelled();
  keep_replicas(host_, agent_.directory(), agent_.self());
  leader_spread_.tick(host_, agent_.directory(), agent_.self().name(), runtime_.now());
  silence_watch_.tick();
}

std::optional<uint64_t> LedgerRole::unowned_chains() const {
  const ClusterState* state = state_on(host_);
  if (state == nullptr || !host_.leads(kControlGroup)) return std::nullopt;
  return make_status(*state, roster_, /*taps=*/{}, agent_.self().name(), runtime_.now(), runtime_.wall())
      .unowned_chains();
}

}  // namespace cw::control

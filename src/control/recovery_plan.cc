#include "control/recovery_plan.h"

#include "base/restore_stamp.h"
#include "control/memory.h"
#include "control/protocol.h"
#include "control/recovery.h"
#include "control/replica_plan.h"

namespace cw::control {

namespace {

constexpr int kMostAtOnce = 500;

// A report counts only if its verifier had the chain's present record.
void plan_lists(const ClusterState& state, const Roster& roster, pb::ControlCommand::Decisions& decisions) {
  for (const std::string& verifier : state.verifiers()) {
    const Roster::Entry* entry = roster.find(verifier);
    if (entry == nullptr || entry->revision > state.revision()) continue;
    for (const ChainId id : std::set(entry->gone_back.begin(), entry->gone_back.end())) {
      const pb::ChainRecord* record = state.chain(id);
      if (record == nullptr || record->verifier() != verifier || record->revision() > entry->revision)
        continue;
      if (decisions.gone_back_size() == kMostAtOnce) return;
      pb::ControlCommand::Move& list = *decisions.add_gone_back();
      list.set_chain(id);
      list.set_verifier(verifier);
    }
  }
}

// The leader must refuse an expelled ledger node before the new keys are in its log, and so must any next
// one.
void plan_owed_keys(const ClusterState& state, const Roster& roster, Nanos now,
                    pb::ControlCommand::Decisions& decisions) {
  for (const auto& [key, expulsion] : state.trust().expulsions()) {
    if (!expulsion.keys_owed()) continue;
    int heard = 0;
    int unaware = 0;
    for (const std::string& name : state.ledgers()) {
      if (state.node(name)->spec().host() == expulsion.name() || !roster.steady(name, now)) continue;
      ++(roster.find(name)->revision >= expulsion.revision() ? heard : unaware);
    }
    if (heard > 0 && unaware == 0) decisions.add_cut_off(expulsion.name());
  }
}

// Only a node that the cluster admits gets news of its own expulsion.
void plan_returns(const ClusterState& state, const Roster& roster, Nanos now,
                  pb::ControlCommand::Decisions& decisions) {
  for (const auto& [key, expulsion] : state.trust().expulsions()) {
    if (!expulsion.listed()) continue;
    for (const std::string& name : state.ledgers()) {
      if (std::ranges::count(expulsion.ledgers(), state.node(name)->spec().rpc_address()) > 0 &&
          roster.steady(name, now) && roster.find(name)->revision >= expulsion.revision())
        decisions.add_returned(name);
    }
  }
}

// A node takes no news of a restored cluster until it has told all.
void plan_caught_up(const ClusterState& state, const Roster& roster,
                    pb::ControlCommand::Decisions& decisions) {
  if (state.settings().restored_at() == 0) return;
  for (const auto& [name, node] : state.nodes()) {
    if (has_caught_up(state, node)) continue;
    const Roster::Entry* heard = roster.find(name);
    if (heard == nullptr || heard->has_old_chains) continue;
    if (heard->revision < stamp_at(state.settings().restored_at()) || heard->revision > state.revision())
      continue;
    decisions.add_caught_up(name);
    decisions.set_caught_up_with(state.settings().restored_at());
    if (decisions.caught_up_size() == kMostAtOnce) return;
  }
}

}  // namespace

void report_holdings(const raft::Host& host, const Directory& directory, const DescribeGroup& describe,
                     pb::NodeReport& report) {
  for (pb::ReplicaReport& replica : *report.mutable_replicas()) {
    if (!replica.leader() || replica.group() == kControlGroup) continue;
    const pb::Group& group = directory.groups().at(replica.group());
    pb::Holdings& holdings = *replica.mutable_holdings();
    if (describe) describe(*host.machine(group.id()), group, holdings);
    if (agrees_on_restore(group, holdings.restored())) continue;
    const raft::Addresses voters = host.status(group.id())->voters;
    holdings.mutable_voters()->Assign(voters.begin(), voters.end());
  }
}

// A restored group's leader need not be among the members that group 0 knows.
void plan_recovery(const ClusterState& state, const Roster& roster, Nanos now,
                   pb::ControlCommand::Decisions& decisions) {
  if (state.settings().went_back().empty()) plan_lists(state, roster, decisions);
  plan_owed_keys(state, roster, now, decisions);
  plan_returns(state, roster, now, decisions);
  plan_caught_up(state, roster, decisions);
  std::map<uint32_t, const pb::ReplicaReport*> leaders;
  for (const std::string& ledger : state.ledgers()) {
    if (!roster.steady(ledger, now)) continue;
    for (const pb::ReplicaReport& report : roster.find(ledger)->replicas) {
      if (!report.has_holdings()) continue;
      const pb::ReplicaReport*& latest = leaders[report.group()];
      if (latest == nullptr || report.term() > latest->term()) latest = &report;
    }
  }
  for (const auto& [group, report] : leaders) {
    pb::ControlCommand::Heard heard;
    heard.set_group(group);
    *heard.mutable_holdings() = report->holdings();
    const bool ahead = heard.holdings().last_chain() > state.chains().size() && !awaits_groups(state);
    if (ahead || group_once_heard(state, heard)) *decisions.add_heard() = std::move(heard);
  }
}

raft::Addresses expelled_ledgers(const Trust& heard, const ClusterState* state) {
  std::map<Trust::Key, pb::Expulsion> latest = heard.expulsions();
  raft::Addresses addresses;
  if (state != nullptr) {
    for (const auto& [key, expulsion] : state->trust().expulsions()) {
      if (as_of(latest[key]) < as_of(expulsion)) latest[key] = expulsion;
    }
    // An earlier release's expulsion has no time, and names no addresses.
    for (const std::string& name : state->ledgers()) {
      const pb::NodeSpec& node = state->node(name)->spec();
      const auto found = latest.find({true, node.host()});
      if (found != latest.end() && found->second.time() == 0 && !found->second.has_admitted_from())
        addresses.push_back(node.rpc_address());
    }
  }
  for (const auto& [key, expulsion] : latest)
    addresses.insert(addresses.end(), expulsion.ledgers().begin(), expulsion.ledgers().end());
  return addresses;
}

NodeNames not_serving(const ClusterState& state, const Roster& roster, Nanos now) {
  NodeNames down;
  for (const auto& [name, node] : state.nodes()) {
    if (!syncs_with_leader(node.spec().role())) continue;
    const Roster::Entry* entry = roster.find(name);
    if (entry == nullptr || now - entry->heard_at > kSilenceLimit) down.insert(name);
  }
  for (const auto& [id, group] : state.groups()) {
    const pb::ReplicaReport* leader = leader_of(group, roster, now).report;
    for (const pb::GroupMember& member : group.members()) {
      if (leader != nullptr && std::ranges::count(leader->unhealthy(), member.address()) > 0)
        down.insert(member.node());
    }
  }
  return down;
}

}  // namespace cw::control

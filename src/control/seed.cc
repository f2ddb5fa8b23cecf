#include "control/seed.h"

#include "base/wire.h"
#include "control/commands.h"
#include "control/groups.h"
#include "control/limits.h"
#include "control/protocol.h"
#include "control/token.h"
#include "raft/layout.h"
#include "raft/seed.h"

namespace cw::control {
namespace {

struct Founder {
  const pb::NodeSpec* node;
  int load = 0;
};

pb::Group lay_out_group(uint32_t id, uint32_t replicas, int weight, std::vector<Founder>& founders) {
  pb::Group group;
  group.set_id(id);
  std::vector<const pb::NodeSpec*> chosen;
  for (uint32_t i = 0; i < replicas; ++i) {
    Founder& best = *std::ranges::min_element(founders, {}, [&](const Founder& founder) {
      return std::tuple(is_member(group, founder.node->name()), crowding(*founder.node, chosen, replicas),
                        founder.load);
    });
    *group.add_members() = member_for(*best.node);
    chosen.push_back(best.node);
    best.load += weight;
  }
  return group;
}

// Groups are never split, and a leader fills at about 2,200 servers. This leaves a fleet room to grow, and
// makes a group's election stop few chains. Each group costs its replicas their own heartbeats and syncs, so
// a small fleet has only as many as give every ledger node a replica.
uint32_t groups_for(const pb::ApplySpecs& specs, size_t ledgers, size_t replicas) {
  constexpr size_t kServersInAGroup = 60;
  std::set<std::string_view> servers;
  for (const pb::NodeSpec& node : specs.nodes()) {
    if (is_tap(node.role())) servers.insert(node.host());
  }
  return std::min<size_t>(std::max((ledgers + replicas - 1) / replicas, servers.size() / kServersInAGroup),
                          kMaxVerdictGroups);
}

// A seed that is too large for one entry keeps only its ledger nodes. The other specs follow in their order.
std::vector<std::string> as_log_entries(const pb::ControlCommand& seed) {
  if (seed.ByteSizeLong() <= raft::kMaxCommandBytes) return {seed.SerializeAsString()};
  std::vector<pb::ControlCommand> commands{seed};
  commands[0].mutable_seed()->clear_specs();
  size_t room = 0;
  const auto with_room_for = [&](const google::protobuf::Message& spec) {
    if (room < spec.ByteSizeLong()) {
      // Every founder must write the same, so the stamp comes from the seed's secret.
      const std::string secret = seed.entropy() + std::to_string(commands.size());
      stamp(
          commands.emplace_back(), seed.time(),
          [&, drawn = 0]() mutable {
            return Reader(hash_token(fmt::format("{} {}", secret, ++drawn))).fixed(sizeof(uint64_t));
          },
          seed.edition());
      room = raft::kMaxCommandBytes / 8;
    }
    room -= std::min(room, spec.ByteSizeLong());
    return commands.back().mutable_apply();
  };
  const pb::ApplySpecs& specs = seed.seed().specs();
  for (const pb::NodeSpec& node : specs.nodes()) {
    const bool is_ledger = node.role() == pb::NodeSpec::LEDGER;
    *(is_ledger ? commands[0].mutable_seed()->mutable_specs() : with_room_for(node))->add_nodes() = node;
  }
  for (const pb::TenantSpec& tenant : specs.tenants()) *with_room_for(tenant)->add_tenants() = tenant;
  for (const pb::ChainSpec& chain : specs.chains()) *with_room_for(chain)->add_chains() = chain;
  std::vector<std::string> entries;
  entries.reserve(commands.size());
  for (const pb::ControlCommand& command : commands) entries.push_back(command.SerializeAsString());
  return entries;
}

}  // namespace

Result<pb::ClusterSeed> make_seed(pb::ApplySpecs specs, std::string_view operator_token, uint32_t replicas,
                                  uint32_t verdict_groups) {
  pb::ClusterSeed seed;
  *seed.mutable_specs() = std::move(specs);
  seed.set_operator_token_hash(hash_token(operator_token));
  seed.set_replicas(replicas);

  std::vector<Founder> founders;
  for (const pb::NodeSpec& node : seed.specs().nodes()) {
    if (node.role() == pb::NodeSpec::LEDGER) founders.push_back({&node});
  }
  if (replicas != 1 && replicas != 3 && replicas != 5) {
    return fail(Code::kInvalid, "replicas must be 5, 3 or 1, not {}", replicas);
  }
  if (founders.size() < replicas) {
    return fail(Code::kInvalid, "{0} replicas need {0} ledger nodes, and there are {1}", replicas,
                founders.size());
  }
  if (verdict_groups == 0) verdict_groups = groups_for(seed.specs(), founders.size(), replicas);
  if (verdict_groups > kMaxVerdictGroups)
    return fail(Code::kLimit, "there are at most {} groups", kMaxVerdictGroups);
  for (uint32_t id = 0; id <= verdict_groups; ++id)
    *seed.add_groups() = lay_out_group(id, replicas, replica_weight(id, seed.specs().nodes_size()), founders);

  ClusterState trial;
  const auto tried = outcome_of(execute(trial, seed_command(seed, 0, [] { return 0; })));
  if (!tried) return tried.error();
  return seed;
}

pb::ControlCommand seed_command(pb::ClusterSeed seed, Nanos wall, const std::function<uint64_t()>& random) {
  pb::ControlCommand command;
  *command.mutable_seed() = std::move(seed);
  stamp(command, wall, random, program_editions().own);
  return command;
}

Status found_groups(raft::Store& store, const std::string& node, const pb::ControlCommand& seed,
                    const std::function<Status(uint32_t group)>& import) {
  const bool restores = seed.seed().incarnation() != 0;
  for (const pb::Group& group : seed.seed().groups()) {
    if (!is_member(group, node)) continue;
    const auto known = raft::knows_history(store, group.id());
    if (!known) return known.error();
    if (*known) continue;
    (void)store.write(
        raft::layout::erase_group(group.id()));  // A start without the seed left a blank replica.
    std::vector<std::string> commands;
    if (!restores && group.id() == kControlGroup) commands = as_log_entries(seed);
    if (const auto& first = seed.seed().first_commands(); first.contains(group.id()))
      commands.assign(first.at(group.id()).commands().begin(), first.at(group.id()).commands().end());
    const Status founded = raft::seed_group(store, group.id(), wanted_addresses(group), commands,
                                            [&] { return restores ? import(group.id()) : Status(); });
    if (!founded) return founded;
  }
  return {};
}

}  // namespace cw::control

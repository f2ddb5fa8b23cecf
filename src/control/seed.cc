#include "control/seed.h"

#include "control/commands.h"
#include "control/groups.h"
#include "control/limits.h"
#include "control/protocol.h"
#include "control/token.h"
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
  std::map<std::string, int> on_host;
  for (uint32_t i = 0; i < replicas; ++i) {
    Founder& best = *std::ranges::min_element(founders, {}, [&](const Founder& founder) {
      return std::tuple(is_member(group, founder.node->name()), on_host[founder.node->host()], founder.load);
    });
    *group.add_members() = member_for(*best.node);
    ++on_host[best.node->host()];
    best.load += weight;
  }
  return group;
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
  if (verdict_groups == 0) verdict_groups = std::min<size_t>(founders.size(), kMaxVerdictGroups);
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
  stamp(command, wall, random);
  return command;
}

Status found_groups(raft::Store& store, const std::string& node, const pb::ControlCommand& seed) {
  if (seed.ByteSizeLong() > raft::kMaxCommandBytes) {
    return fail(Code::kLimit, "there are too many chains to set up at once; add them with `chain apply`");
  }
  for (const pb::Group& group : seed.seed().groups()) {
    if (!is_member(group, node)) continue;
    std::vector<std::string> commands;
    if (group.id() == kControlGroup) commands.push_back(seed.SerializeAsString());
    if (Status founded = raft::seed_group(store, group.id(), wanted_addresses(group), commands); !founded) {
      return founded;
    }
  }
  return {};
}

}  // namespace cw::control

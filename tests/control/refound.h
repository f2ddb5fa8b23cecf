#pragma once

#include <gtest/gtest.h>

#include "control/incarnation.h"
#include "control/seed.h"
#include "control/token.h"
#include "lab/fleet/fleet.h"
#include "raft/memory_store.h"
#include "raft/seed.h"

// `chainwitness restore`, and a node's change of bundle, in the simulator.
namespace cw::fleet {

using Backup = std::map<raft::GroupId, raft::MemoryStore>;  // Each group's state.

// Gives the ledger nodes' processes, which must be down, the new incarnation's first disks. `nodes` is the
// settings file. A token is its owner's name and then `tokens`.
inline pb::Restore refound(Backup backup, const std::vector<std::pair<pb::NodeSpec, sim::Process*>>& nodes,
                           const control::Past& past, Nanos wall, const std::string& tokens,
                           const std::function<std::string(uint64_t)>& first_command = {}) {
  sim::Process& any = *nodes.front().second;
  control::ClusterState state;
  EXPECT_TRUE(state.load(backup.at(0)));
  pb::ApplySpecs specs;
  for (const auto& [spec, process] : nodes) *specs.add_nodes() = spec;
  for (const auto& [name, tenant] : state.tenants()) {
    if (tenant.removed()) continue;
    specs.add_tenants()->set_name(name);
    specs.mutable_tenants()->rbegin()->set_token_hash(control::hash_token(name + tokens));
  }
  const auto seed =
      control::make_seed(specs, "operator" + tokens, state.settings().replicas(), state.groups().size() - 1);
  pb::ControlCommand founding = control::seed_command(*seed, wall, [&] { return any.random(); });
  const pb::Restore restore = *control::plan_restore(state, past, wall, founding.id());
  EXPECT_TRUE(control::reincarnate(state, restore, founding));
  raft::Batch changes;
  state.flush(changes);
  EXPECT_TRUE(backup.at(0).write(changes));

  founding.mutable_seed()->set_incarnation(restore.stamp());
  for (uint32_t group = 1; first_command && group < state.groups().size(); ++group)
    (*founding.mutable_seed()->mutable_first_commands())[group].add_commands(first_command(restore.stamp()));
  for (const auto& [spec, process] : nodes) {
    if (spec.role() != pb::NodeSpec::LEDGER) continue;
    raft::Store& disk = process->disk();
    process->disk().wipe();
    EXPECT_TRUE(control::found_groups(disk, spec.name(), founding, [&](uint32_t group) {
      raft::pb::Chunk chunk;
      const Status read = backup[group].scan("", "", [&](std::string_view key, std::string_view value) {
        chunk.add_rows()->set_key(std::string(key));
        chunk.mutable_rows()->rbegin()->set_value(std::string(value));
        return true;
      });
      return read ? raft::write_copy(disk, group, chunk) : read;
    }));
  }
  return restore;
}

// The simulator has no authorities, so keep a node of another incarnation down until this.
inline void change_over(sim::Process& process, const pb::Restore& restore) {
  process.kill();
  pb::Identity identity = process.identity();
  identity.set_incarnation(restore.stamp());
  process.certify(identity);
  process.start();
}

}  // namespace cw::fleet

#include "setup/recovery/restore.h"

#include "control/incarnation.h"
#include "control/protocol.h"
#include "ledger/restore.h"
#include "os/clock.h"
#include "os/files.h"
#include "setup/founding.h"
#include "setup/gateway_list.h"
#include "setup/incarnation_files.h"
#include "setup/setup.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

using Locks = std::vector<std::shared_ptr<void>>;

constexpr size_t kChunkBytes = 1 << 20;

Result<Locks> lock_folder(const Settings& settings) {
  const DataFolder& data = settings.data;
  auto own = io::lock_file(data.setup_lock());
  if (!own) return own.error();
  if (Status finished = finish_restore(data); !finished) return finished.error();
  if (exists(data.authority()) && !exists(data.founding())) {
    return fail(Code::kInvalid,
                "{} is one machine's bundle. Run `restore` once, where you ran `init`, or with --settings in "
                "a new folder if that one is lost",
                data.root.string());
  }
  Locks locks{std::move(*own)};
  for (const NodeSettings& node : settings.nodes) {
    if (node.role != Role::kLedger || !exists(data.lock(node.name))) continue;
    auto lock = io::lock_file(data.lock(node.name));
    if (!lock && lock.error().code == Code::kConflict)
      return fail(Code::kConflict, "{} is running; stop every ledger node first", node.name);
    if (!lock) return lock.error();
    locks.push_back(std::move(*lock));
  }
  return locks;
}

// A folder of release 0.4.0 or earlier, or a new one, does not name its cluster.
Status check_own_cluster(const Settings& settings, const control::ClusterState& state) {
  const auto own = io::read_trimmed(settings.data.cluster());
  const auto is_in_backup = [&](const NodeSettings& node) {
    const pb::NodeRecord* known = state.node(node.name);
    return known != nullptr && known->spec().rpc_address() == node.address(node.port);
  };
  if (own ? *own == cluster_name(state) : std::ranges::any_of(settings.nodes, is_in_backup)) return {};
  return fail(Code::kConflict, "the backup {}; to restore it here all the same, add --force",
              own ? fmt::format("is of another cluster than {}", settings.data.root.string())
                  : "has none of the settings' nodes at its address, and may be of another cluster");
}

// Whoever was out in the backup, or has been put out from this folder, gets no certificate and stays out.
Status leave_out_expelled(control::ClusterState& state, Restored& restored) {
  const auto bars = read_bars(restored.members.data);
  if (!bars) return bars.error();
  std::erase_if(restored.members.nodes, [&](const NodeSettings& node) {
    if (const std::optional<pb::Expulsion> expulsion = bar_on(*bars, node.spec())) state.put(*expulsion);
    if (!state.trust().is_out(node.spec())) return false;
    restored.expelled.push_back(node.name);
    return true;
  });
  return {};
}

// Gives the greatest stamp in them.
Result<uint64_t> write_verdict_groups(const Salvage& salvage, const DataFolder& draft) {
  uint64_t stamp = 0;
  std::map<raft::GroupId, BackupWriter> files;
  const Status read = salvage.read([&](raft::GroupId group, const raft::pb::Chunk& chunk) -> Status {
    for (const raft::pb::Row& row : chunk.rows())
      stamp = std::max(stamp, ledger::stamp_in(row.key(), row.value()));
    if (chunk.number() == 0) {
      files.erase(group);
      fs::remove(draft.import("", group));
      if (Status opened = files[group].open(draft.import("", group), 0); !opened) return opened;
    }
    if (Status added = files.at(group).add(group, chunk); !added || !chunk.last()) return added;
    const auto size = files.extract(group).mapped().finish();
    return size ? Status() : size.error();
  });
  return read ? Result<uint64_t>(stamp) : read.error();
}

Status write_rows(const raft::View& rows, raft::GroupId group, const DataFolder& draft) {
  BackupWriter file;
  Status status = file.open(draft.import("", group), 0);
  raft::pb::Chunk chunk;
  size_t bytes = 0;
  const Status scanned = rows.scan("", "", [&](std::string_view key, std::string_view value) {
    raft::pb::Row& row = *chunk.add_rows();
    row.set_key(key.data(), key.size());
    row.set_value(value.data(), value.size());
    bytes += key.size() + value.size();
    if (bytes < kChunkBytes) return true;
    if (status) status = file.add(group, chunk);
    chunk.clear_rows();
    chunk.set_number(chunk.number() + 1);
    bytes = 0;
    return true;
  });
  chunk.set_last(true);
  if (status) status = scanned ? file.add(group, chunk) : scanned;
  const auto size = status ? file.finish() : status.error();
  return size ? Status() : size.error();
}

// The founders need only the groups' members and first commands, and get no secret but the imports.
pb::ControlCommand founders_seed(const pb::ControlCommand& founding, const Salvage& salvage, uint64_t stamp) {
  pb::ControlCommand command;
  pb::ClusterSeed& seed = *command.mutable_seed();
  *seed.mutable_groups() = founding.seed().groups();
  seed.set_incarnation(stamp);
  for (const pb::Group& group : seed.groups()) {
    if (group.id() == control::kControlGroup) continue;
    auto& first = *(*seed.mutable_first_commands())[group.id()].mutable_commands();
    if (salvage.has(group.id()))
      first.Assign(salvage.commands(group.id()).begin(), salvage.commands(group.id()).end());
    first.Add(ledger::restore_command(stamp));
  }
  return command;
}

Status write_groups(const Salvage& salvage, const control::ClusterState& state, const DataFolder& draft,
                    bool force, control::Past& past) {
  for (const auto& [id, group] : state.groups()) {
    if (salvage.has(id)) continue;
    if (!force) {
      return fail(Code::kNotFound,
                  "there is no copy of group {} here; name a backup or more stores too, or give its verdicts "
                  "up with --force",
                  id);
    }
    if (Status written = write_rows(raft::MemoryStore(), id, draft); !written) return written;
  }
  const auto stamp = write_verdict_groups(salvage, draft);
  if (stamp) past.last_stamp = *stamp;
  return stamp ? Status() : stamp.error();
}

// Writes the whole new set-up into `draft`.
Status make_draft(const Salvage& salvage, const DataFolder& draft, bool force, Restored& restored) {
  const DataFolder& data = restored.members.data;
  control::ClusterState state;
  raft::MemoryStore rows;
  Status status = salvage.load_state(state, rows);
  if (status && !force) status = check_own_cluster(restored.members, state);
  if (status) status = leave_out_expelled(state, restored);
  const auto last = status ? read_last_restore(data) : status.error();
  if (!last) return last.error();

  Settings settings = restored.members;
  settings.data = draft;
  settings.groups = state.groups().size() - 1;
  settings.chains.clear();
  settings.tenants.clear();
  for (const auto& [name, tenant] : state.tenants()) {
    if (!tenant.removed()) settings.tenants.push_back(name);
  }
  const auto founding = write_secrets(settings);
  if (!founding) return founding.error();

  control::Past past{.backed_up_at = salvage.made_at(), .last_restore = *last};
  status = write_groups(salvage, state, draft, force, past);
  const auto restore =
      status ? control::plan_restore(state, past, io::wall_now(), founding->id()) : status.error();
  if (!restore) return restore.error();
  if (Status reborn = control::reincarnate(state, *restore, *founding); !reborn) return reborn;
  raft::Batch changes;
  state.flush(changes);
  status = rows.write(changes);
  if (status) status = write_rows(rows, control::kControlGroup, draft);
  if (status) status = sow(draft, founders_seed(*founding, salvage, restore->stamp()));
  if (status) status = write_last_restore(draft, *restore);
  if (status) status = io::write_file(draft.founding(), founding_hash(restored.members));
  if (status) status = io::write_file(draft.cluster(), cluster_name(state));
  if (status) status = issue_certificates(settings, Reissue::kLedgers);

  restored.restore = *restore;
  restored.tenants = settings.tenants.size();
  restored.chains = state.chains_by_name().size();
  std::set<std::string_view> listed;
  for (const NodeSettings& node : settings.nodes) listed.insert(node.name);
  for (const auto& [name, node] : state.nodes()) {
    if (!listed.contains(name)) restored.absent.push_back(name);
  }
  return status ? sync_disk(draft.root) : status;
}

Status restore_locked(const std::function<Status(Salvage&)>& gather, bool force, Restored& restored) {
  const DataFolder data = restored.members.data;
  const auto locks = lock_folder(restored.members);
  if (!locks) return locks.error();
  const DataFolder draft{data.restoring()};
  fs::remove_all(draft.root);
  Salvage salvage;
  Status status = gather(salvage);
  if (status) status = make_draft(salvage, draft, force, restored);
  if (!status) {
    fs::remove_all(draft.root);
    return status;
  }
  if (exists(data.authority())) restored.kept = data.before(restored.restore.stamp());
  forget_seeds(data);
  status = io::rename_synced(draft.root, data.restored());
  if (status) status = finish_restore(data);
  return status ? list_gateways(restored.members) : status;
}

}  // namespace

Result<Restored> restore(const Settings& settings, const std::function<Status(Salvage&)>& gather,
                         bool force) {
  if (Status sound = settings.check(); !sound) return sound.error();
  Restored restored{.members = settings};
  const Status status = catching_file_errors([&] { return restore_locked(gather, force, restored); });
  return status ? Result<Restored>(std::move(restored)) : status.error();
}

}  // namespace cw::node

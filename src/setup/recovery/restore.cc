#include "setup/recovery/restore.h"

#include <fmt/ranges.h>

#include "control/incarnation.h"
#include "control/protocol.h"
#include "ledger/restore.h"
#include "os/clock.h"
#include "os/files.h"
#include "setup/founding.h"
#include "setup/gateway_list.h"
#include "setup/incarnation_files.h"
#include "setup/owner.h"
#include "setup/setup.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

using Locks = std::vector<std::shared_ptr<void>>;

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

void doubt_if_foreign(const Settings& settings, const control::ClusterState& state, Salvage& salvage) {
  const std::string own = read_cluster_name(settings.data);
  const auto is_in_backup = [&](const NodeSettings& node) {
    const pb::NodeRecord* known = state.node(node.name);
    return known != nullptr && known->spec().rpc_address() == node.address(node.port);
  };
  if (!own.empty() && own != cluster_name(state))
    salvage.doubt(fmt::format("the backup is of another cluster than {}", settings.data.root.string()));
  if (own.empty() && std::ranges::none_of(settings.nodes, is_in_backup))
    salvage.doubt("the backup has none of the settings' nodes at its address, and may be of another cluster");
}

// They are told all at once, so that --force overrules nothing unseen.
Status check_doubts(const Salvage& salvage, bool force) {
  if (force || salvage.doubts().empty()) return {};
  return fail(Code::kConflict, "{}. To restore all the same, add --force",
              fmt::join(salvage.doubts(), ".\nAlso, "));
}

// A backup shows only the implied spares that have run. So if the folder, which shows the others, is lost,
// all are taken that were not removed. Their machines have every key anyway.
void keep_former_spares(const control::ClusterState& state, Settings& settings) {
  const bool is_lost = !exists(settings.data.authority());
  for (NodeSettings& spare : std::exchange(settings.possible_spares, {})) {
    if (state.verifiers().contains(spare.name) || (is_lost && !state.trust().is_out(spare.spec())))
      settings.nodes.push_back(std::move(spare));
  }
}

// Whoever was out in the backup, or has been put out from this folder, gets no certificate and stays out.
Status leave_out_expelled(control::ClusterState& state, const DataFolder& draft, Restored& restored) {
  keep_former_spares(state, restored.members);
  auto bars = read_bars(restored.members.data);
  if (!bars) return bars.error();
  for (const NodeSettings& node : restored.members.nodes) {
    if (const std::optional<pb::Expulsion> expulsion = bar_on(*bars, node.spec())) state.put(*expulsion);
    if (state.trust().is_out(node.spec())) add_bar(*bars, node.spec());
  }
  restored.expelled = leave_out_barred(*bars, restored.members);
  return write_bars(draft, *bars);
}

Status check_can_form(const Restored& restored) {
  const Settings& settings = restored.members;
  std::set<std::string> ledgers;
  for (const NodeSettings& node : settings.nodes) {
    if (node.role == Role::kLedger) ledgers.insert(node.address(node.port));
  }
  if (ledgers.size() < settings.replicas && !restored.expelled.empty()) {
    return fail(
        Code::kInvalid,
        "too few ledger nodes are left, since the backup or this folder has these as expelled: {}. To use "
        "a rebuilt machine, give it a new `server` and its nodes new names in the settings",
        fmt::join(restored.expelled, ", "));
  }
  const auto is_ledger = [&](const std::string& address) { return ledgers.contains(address); };
  if (settings.control.empty() || std::ranges::any_of(settings.control, is_ledger)) return {};
  return fail(Code::kInvalid,
              "`control` names none of the settings' ledger nodes; take it out of the settings");
}

// Writes the groups' files for the founders, and notes what their rows tell of the past.
class Imports {
 public:
  explicit Imports(DataFolder draft) : draft_(std::move(draft)) {}

  Status add(raft::GroupId group, const raft::pb::Chunk& chunk) {
    if (chunk.number() == 0) {
      if (Status opened = files_[group].open(draft_.import("", group), 0); !opened) return opened;
    }
    for (const raft::pb::Row& row : chunk.rows()) {
      if (group != control::kControlGroup) reaches_[group].note_row(row.key(), row.value());
    }
    if (Status added = files_.at(group).add(group, chunk); !added || !chunk.last()) return added;
    const auto file = files_.extract(group);
    const auto size = file.mapped().finish();
    sums_[group] = file.mapped().sum();
    return size ? Status() : size.error();
  }

  const std::map<raft::GroupId, std::string>& sums() const { return sums_; }

  // The ledgers' own dates count too, since the machine that took a backup may have had a fast clock.
  control::Past past(const Salvage& salvage, const pb::Restore& last_restore) const {
    control::Past past{.backed_up_at = salvage.made_at(), .last_restore = last_restore};
    for (auto [group, reach] : reaches_) {
      for (const std::string& command : salvage.commands(group)) reach.note_command(command);
      past.backed_up_at = std::min(past.backed_up_at, reach.date().value_or(kForever));
      past.last_stamp = std::max(past.last_stamp, reach.last_stamp());
      past.last_chain = std::max(past.last_chain, reach.last_chain());
    }
    return past;
  }

 private:
  DataFolder draft_;
  std::map<raft::GroupId, BackupWriter> files_;
  std::map<raft::GroupId, std::string> sums_;
  std::map<raft::GroupId, ledger::Reach> reaches_;
};

// The founders need only the groups' members and first commands, and get no secret but the imports.
pb::ControlCommand founders_seed(const pb::ControlCommand& founding, const Salvage& salvage,
                                 const control::ClusterState& state, const Imports& imports) {
  const uint64_t stamp = state.incarnation();
  pb::ControlCommand command;
  pb::ClusterSeed& seed = *command.mutable_seed();
  *seed.mutable_groups() = founding.seed().groups();
  seed.set_cluster(cluster_name(state));
  seed.set_incarnation(stamp);
  seed.mutable_import_sums()->insert(imports.sums().begin(), imports.sums().end());
  for (const pb::Group& group : seed.groups()) {
    if (group.id() == control::kControlGroup) continue;
    auto& first = *(*seed.mutable_first_commands())[group.id()].mutable_commands();
    if (salvage.has(group.id()))
      first.Assign(salvage.commands(group.id()).begin(), salvage.commands(group.id()).end());
    first.Add(ledger::restore_command(stamp));
  }
  return command;
}

// Writes the whole new set-up into `draft`.
Status make_draft(Salvage& salvage, const DataFolder& draft, bool force, Restored& restored) {
  const DataFolder& data = restored.members.data;
  control::ClusterState state;
  raft::MemoryStore rows;
  if (Status loaded = salvage.load_state(state, rows); !loaded) return loaded;
  doubt_if_foreign(restored.members, state, salvage);
  for (const auto& [id, group] : state.groups()) {
    if (salvage.has(id)) {
      restored.taken[salvage.source_of(id)].push_back(id);
    } else {
      salvage.doubt(
          fmt::format("there is no copy of group {} here, so its verdicts are lost unless you name a backup "
                      "or more stores",
                      id));
    }
  }
  Status status = check_doubts(salvage, force);
  if (status) status = leave_out_expelled(state, draft, restored);
  if (status) status = check_can_form(restored);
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

  Imports imports(draft);
  const ChunkVisitor import = std::bind_front(&Imports::add, &imports);
  status = salvage.read(import);
  for (const auto& [id, group] : state.groups()) {
    if (status && !salvage.has(id)) status = visit_rows(raft::MemoryStore(), id, import);
  }
  if (status) status = check_doubts(salvage, force);
  const auto restore =
      status ? control::plan_restore(state, imports.past(salvage, *last), io::wall_now(), founding->id())
             : status.error();
  if (!restore) return restore.error();
  if (Status reborn = control::reincarnate(state, *restore, *founding); !reborn) return reborn;
  raft::Batch changes;
  state.flush(changes);
  status = rows.write(changes);
  if (status) status = visit_rows(rows, control::kControlGroup, import);
  if (status) status = sow(draft, founders_seed(*founding, salvage, state, imports));
  if (status) status = write_last_restore(draft, *restore);
  if (status) status = io::write_file(draft.founding(), founding_hash(restored.members));
  if (status) status = io::write_file(draft.cluster(), cluster_name(state));
  std::set<std::string> elders = elders_of(data);
  if (owner_of(data) != cluster_name(state)) {
    for (const NodeSettings& node : settings.nodes) elders.insert(node.name);
    for (const auto& [name, node] : state.nodes()) elders.insert(name);
  }
  if (status) status = write_owner(draft, read_cluster_name(draft), std::move(elders));
  if (status) status = issue_certificates(settings, Reissue::kLedgers);

  restored.restore = *restore;
  restored.overruled = salvage.doubts();
  restored.holds_retention = !control::held_retentions(state).empty();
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
  if (status) status = salvage.choose();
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

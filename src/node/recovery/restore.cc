#include "node/recovery/restore.h"

#include <fmt/ranges.h>
#include <sodium.h>

#include <map>
#include <set>

#include "base/restore_stamp.h"
#include "base/text.h"
#include "control/commands.h"
#include "control/protocol.h"
#include "io/clock.h"
#include "io/files.h"
#include "io/rocks_store.h"
#include "ledger/restore.h"
#include "node/recovery/backup_file.h"
#include "raft/layout.h"
#include "raft/members.h"
#include "raft/seed.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

// Group 0 comes last, so that it can be told of every chain that the others hold.
using Groups = std::map<raft::GroupId, std::optional<raft::pb::Position>, std::greater<>>;

struct Ledger {
  const NodeSettings* node;
  std::shared_ptr<void> lock;
  std::unique_ptr<raft::Store> store;
  Groups groups;
};

fs::path staging_of(const Settings& settings, const Ledger& ledger) {
  return settings.data.store(ledger.node->name) += ".restoring";
}

Result<std::vector<Ledger>> open_ledgers(const Settings& settings, bool in_place) {
  std::vector<Ledger> ledgers;
  for (const NodeSettings& node : settings.nodes) {
    if (node.role != Role::kLedger || (in_place && !exists(settings.data.store(node.name)))) continue;
    auto lock = io::lock_file(settings.data.lock(node.name));
    if (!lock && lock.error().code == Code::kConflict)
      return fail(Code::kConflict, "{} is running; stop every ledger node first", node.name);
    if (!lock) return lock.error();
    ledgers.push_back({&node, std::move(*lock)});
  }
  if (ledgers.empty())
    return fail(Code::kNotFound, "{} has no ledger node to restore", settings.data.root.string());
  for (Ledger& ledger : ledgers) {
    fs::remove_all(staging_of(settings, ledger));
    auto store = io::open_rocks_store(in_place ? settings.data.store(ledger.node->name)
                                               : staging_of(settings, ledger));
    if (!store) return store.error();
    ledger.store = std::move(*store);
    const auto held = raft::layout::list_groups(*ledger.store);
    if (!held) return held.error();
    for (const raft::GroupId group : *held) ledger.groups.try_emplace(group);
  }
  return ledgers;
}

// A node gets the groups of which it was a member.
Status load(const fs::path& backup, std::vector<Ledger>& ledgers) {
  std::set<raft::Address> members;
  const auto read = read_backup(backup, [&](raft::GroupId group, const raft::pb::Chunk& chunk) -> Status {
    const raft::Addresses of_group = raft::all_members(chunk.position().members());
    members.insert(of_group.begin(), of_group.end());
    for (Ledger& ledger : ledgers) {
      if (std::ranges::count(of_group, ledger.node->address(ledger.node->port)) == 0) continue;
      ledger.groups[group] = chunk.position();
      if (Status written = raft::write_copy(*ledger.store, group, chunk); !written) return written;
    }
    return {};
  });
  if (!read) return read.error();
  if (std::ranges::any_of(ledgers, [](const Ledger& ledger) { return !ledger.groups.empty(); })) return {};
  return fail(Code::kInvalid, "no ledger node here has an address that the backup's had: {}",
              fmt::join(members, ", "));
}

// `command` is stamped once for all the nodes, so that equal logs hold equal entries.
Status restart(Ledger& ledger, raft::GroupId group, pb::ControlCommand& command) {
  const uint64_t stamp = stamp_at(command.time());
  const auto& copied = ledger.groups.at(group);
  if (group == control::kControlGroup) {
    return raft::restart_group(*ledger.store, group, stamp, copied, {command.SerializeAsString()},
                               [](const raft::View&, raft::Batch&) { return Status(); });
  }
  return raft::restart_group(
      *ledger.store, group, stamp, copied, {}, [&](const raft::View& state, raft::Batch& changes) -> Status {
        const auto last = ledger::disown_chains(state, stamp, changes);
        if (!last) return last.error();
        command.mutable_recovery()->set_last_chain(std::max(command.recovery().last_chain(), *last));
        return {};
      });
}

Status restart_all(std::vector<Ledger>& ledgers, Nanos now) {
  pb::ControlCommand command;
  command.mutable_recovery()->set_restored(true);
  control::stamp(command, now, [] { return uint64_t{randombytes_random()} << 32 | randombytes_random(); });
  Groups all;
  for (const Ledger& ledger : ledgers) all.insert(ledger.groups.begin(), ledger.groups.end());
  for (const auto& [group, position] : all) {
    for (Ledger& ledger : ledgers) {
      if (!ledger.groups.contains(group)) continue;
      if (Status done = restart(ledger, group, command); !done) return done;
    }
  }
  for (Ledger& ledger : ledgers) {
    if (Status synced = std::exchange(ledger.store, nullptr)->sync(); !synced) return synced;
  }
  return {};
}

Result<Restored> restore(const Settings& settings, const std::optional<fs::path>& backup) {
  Restored restored;
  const Nanos now = io::wall_now();
  if (backup) {
    const auto made_at = read_backup(*backup);
    if (!made_at) return made_at.error();
    if (*made_at > now) {
      return fail(Code::kInvalid,
                  "the backup was made at {}, which by this machine's clock is yet to come; set it first",
                  format_time(*made_at));
    }
    restored.backed_up_at = *made_at;
  }
  auto ledgers = open_ledgers(settings, !backup);
  if (!ledgers) return ledgers.error();
  Status status = backup ? load(*backup, *ledgers) : Status();
  if (status) status = restart_all(*ledgers, now);
  if (!status) return status.error();
  for (const Ledger& ledger : *ledgers) {
    restored.nodes.push_back(ledger.node->name);
    if (!backup) continue;
    const fs::path store = settings.data.store(ledger.node->name);
    if (exists(store))
      fs::rename(store, restored.set_aside.emplace_back(fs::path(store) +=
                                                        fmt::format(".before-{}", stamp_at(now))));
    if (Status moved = io::rename_synced(staging_of(settings, ledger), store); !moved) return moved.error();
  }
  return restored;
}

}  // namespace

Result<Restored> restore_ledgers(const Settings& settings, const std::optional<fs::path>& backup) {
  try {
    return restore(settings, backup);
  } catch (const fs::filesystem_error& error) {
    return Error{Code::kIo, error.what()};
  }
}

}  // namespace cw::node

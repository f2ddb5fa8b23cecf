#include "setup/recovery/restore.h"

#include <fmt/ranges.h>

#include "base/restore_stamp.h"
#include "control/memory.h"
#include "control/protocol.h"
#include "os/clock.h"
#include "os/files.h"
#include "raft/layout.h"
#include "raft/log.h"
#include "raft/seed.h"
#include "setup/cache_file.h"
#include "setup/recovery/backup_loader.h"
#include "setup/recovery/running_members.h"
#include "setup/recovery/write_offs.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

struct Ledger {
  const NodeSettings* node;
  fs::path folder;
  std::shared_ptr<void> lock;
  std::unique_ptr<raft::Store> store;

  fs::path staging() const { return fs::path(folder) += ".restoring"; }
};

Result<std::vector<Ledger>> lock_ledgers(const Settings& settings, bool in_place) {
  std::vector<Ledger> ledgers;
  for (const NodeSettings& node : settings.nodes) {
    if (node.role != Role::kLedger || (in_place && !exists(settings.data.store(node.name)))) continue;
    auto lock = io::lock_file(settings.data.lock(node.name));
    if (!lock && lock.error().code == Code::kConflict)
      return fail(Code::kConflict, "{} is running; stop every ledger node first", node.name);
    if (!lock) return lock.error();
    ledgers.push_back({&node, settings.data.store(node.name), std::move(*lock)});
  }
  if (ledgers.empty())
    return fail(Code::kNotFound, "{} has no ledger node to restore", settings.data.root.string());
  return ledgers;
}

Status open_at(const fs::path& folder, Ledger& ledger) {
  auto store = io::open_rocks_store(folder);
  if (!store) return store.error();
  ledger.store = std::move(*store);
  return {};
}

Result<std::vector<raft::GroupId>> note_restored(const Ledger& ledger, Restored& restored) {
  auto groups = raft::layout::list_groups(*ledger.store);
  restored.nodes.push_back(ledger.node->name);
  if (groups && groups->empty()) restored.empty.push_back(ledger.node->name);
  return groups;
}

// The cluster that a backup was taken of.
struct Origin {
  std::set<raft::Address> members;
  CopyEnds ends;
  pb::ClusterSettings settings;
};

Result<Origin> stage(BackupReader& backup, std::vector<Ledger>& ledgers, uint64_t stamp) {
  Origin origin;
  std::vector<BackupLoader> loaders;
  for (Ledger& ledger : ledgers) {
    fs::remove_all(ledger.staging());
    if (Status opened = open_at(ledger.staging(), ledger); !opened) return opened.error();
    loaders.emplace_back(*ledger.store, ledger.node->address(ledger.node->port));
  }
  const auto read = backup.read([&](raft::GroupId group, const raft::pb::Chunk& chunk) -> Status {
    for (const raft::pb::Row& row : chunk.rows()) {
      if (group == control::kControlGroup && row.key() == control::settings_key() &&
          !origin.settings.ParseFromString(row.value()))
        return fail(Code::kInvalid, "the backup's settings are damaged");
    }
    for (BackupLoader& loader : loaders) {
      if (Status added = loader.add(group, chunk); !added) return added;
    }
    return {};
  });
  if (!read) return read.error();
  for (BackupLoader& loader : loaders) {
    if (Status finished = loader.finish(stamp); !finished) return finished.error();
  }
  origin.members = loaders.front().members();
  origin.ends = loaders.front().ends();
  return origin;
}

// Empty if the node has none.
pb::SyncUpdate cache_of(const Settings& settings, const Ledger& ledger) {
  const auto cache = parse_message<pb::SyncUpdate>(CacheFile::read(settings.data.cache(ledger.node->name)));
  return cache ? *cache : pb::SyncUpdate();
}

// Those through which this machine finds group 0, and its members as this machine's ledger nodes last heard
// of them.
raft::Addresses known_members(const Settings& settings, const std::vector<Ledger>& ledgers) {
  raft::Addresses known = settings.control;
  if (const auto founders = io::read_words(settings.data.control()))
    known.insert(known.end(), founders->begin(), founders->end());
  for (const Ledger& ledger : ledgers) {
    const pb::SyncUpdate cache = cache_of(settings, ledger);
    if (cache.groups().empty()) continue;
    for (const pb::GroupMember& member : cache.groups(0).members()) known.push_back(member.address());
  }
  return known;
}

// The node that heard of group 0 last does the asking.
Status check_stopped(const Settings& settings, const std::vector<Ledger>& ledgers, const CopyEnds& copies) {
  const Ledger& asker = *std::ranges::max_element(ledgers, {}, [&](const Ledger& ledger) {
    const pb::SyncUpdate cache = cache_of(settings, ledger);
    return cache.groups().empty() ? 0 : cache.groups(0).revision();
  });
  return check_none_runs_on(copies,
                            {.credentials = settings.data.credentials(asker.node->name),
                             .cache = cache_of(settings, asker),
                             .known = known_members(settings, ledgers),
                             .written_off = waiting_write_offs(settings.data.write_offs(asker.node->name))});
}

Status add_ends(const Ledger& ledger, const std::vector<raft::GroupId>& groups, CopyEnds& ends) {
  for (const raft::GroupId group : groups) {
    raft::Log log(*ledger.store, group, {});
    if (Status loaded = log.load(); !loaded) return loaded;
    if (log.last() > 0) ends.emplace(group, log.position_at(log.last()));
  }
  return {};
}

Status mark_restored(raft::Store& store, uint64_t stamp) {
  const auto groups = raft::layout::list_groups(store);
  if (!groups) return groups.error();
  for (const raft::GroupId group : *groups) {
    if (Status put = raft::put_back(store, group, stamp, std::nullopt); !put) return put;
  }
  return store.sync();
}

Status restore_in_place(const Settings& settings, std::vector<Ledger>& ledgers, uint64_t stamp,
                        Restored& restored) {
  CopyEnds ends;
  for (Ledger& ledger : ledgers) {
    if (Status opened = open_at(ledger.folder, ledger); !opened) return opened;
    const auto groups = note_restored(ledger, restored);
    if (Status added = groups ? add_ends(ledger, *groups, ends) : groups.error(); !added) return added;
  }
  if (Status stopped = check_stopped(settings, ledgers, ends); !stopped) return stopped;
  for (const Ledger& ledger : ledgers) {
    if (Status marked = mark_restored(*ledger.store, stamp); !marked) return marked;
  }
  return {};
}

// A machine that had no replica then must still give up its store, or its later copy would win an election.
// But the backup must be its own cluster's.
bool is_later_member(const Settings& settings, const std::vector<Ledger>& ledgers, const Origin& origin) {
  const auto is_stranger = [&](const Ledger& ledger) {
    return control::is_of_another_cluster(origin.settings, cache_of(settings, ledger).memory().mark());
  };
  return std::ranges::none_of(ledgers, is_stranger) &&
         std::ranges::any_of(known_members(settings, ledgers),
                             [&](const raft::Address& known) { return origin.members.contains(known); });
}

Status restore_from(const Settings& settings, BackupReader& backup, std::vector<Ledger>& ledgers,
                    uint64_t stamp, Restored& restored) {
  const auto origin = stage(backup, ledgers, stamp);
  if (!origin) return origin.error();
  for (Ledger& ledger : ledgers) {
    if (const auto groups = note_restored(ledger, restored); !groups) return groups.error();
    ledger.store.reset();
  }
  if (restored.empty == restored.nodes && !is_later_member(settings, ledgers, *origin)) {
    return fail(Code::kInvalid, "no ledger node here has an address that the backup's had: {}",
                fmt::join(origin->members, ", "));
  }
  if (Status stopped = check_stopped(settings, ledgers, origin->ends); !stopped) return stopped;
  for (const Ledger& ledger : ledgers) {
    if (exists(ledger.folder)) {
      fs::rename(ledger.folder, restored.set_aside.emplace_back(fs::path(ledger.folder) +=
                                                                fmt::format(".before-{}", stamp)));
    }
    if (Status moved = io::rename_synced(ledger.staging(), ledger.folder); !moved) return moved;
  }
  return {};
}

Result<Restored> restore(const Settings& settings, BackupReader* backup) {
  Restored restored;
  if (backup != nullptr) {
    const auto made_at = backup->read();
    if (!made_at) return made_at.error();
    restored.backed_up_at = *made_at;
  }
  const uint64_t stamp = stamp_at(std::max(io::wall_now(), restored.backed_up_at.value_or(0)));
  auto ledgers = lock_ledgers(settings, backup == nullptr);
  if (!ledgers) return ledgers.error();
  const Status status = backup == nullptr ? restore_in_place(settings, *ledgers, stamp, restored)
                                          : restore_from(settings, *backup, *ledgers, stamp, restored);
  for (Ledger& ledger : *ledgers) {
    ledger.store.reset();
    fs::remove_all(ledger.staging());
  }
  return status ? Result<Restored>(restored) : status.error();
}

}  // namespace

Result<Restored> restore_ledgers(const Settings& settings, BackupReader* backup) {
  try {
    return restore(settings, backup);
  } catch (const fs::filesystem_error& error) {
    return Error{Code::kIo, error.what()};
  }
}

}  // namespace cw::node

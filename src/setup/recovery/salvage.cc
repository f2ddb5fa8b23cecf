#include "setup/recovery/salvage.h"

#include "control/machine.h"
#include "control/protocol.h"
#include "raft/layout.h"
#include "raft/snapshot.h"
#include "setup/founding.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

using control::kControlGroup;

// One replica in a store.
struct Replica {
  Replica(raft::Store& store, raft::GroupId id) : group(id), log(store, id, {}), state(store, id) {}

  Status load() {
    const Status loaded = log.load();
    return loaded ? state.load() : loaded;
  }

  Status read(const ChunkVisitor& visit) const {
    raft::SnapshotSender sender(1, state, log, raft::Limits().message_bytes);
    raft::pb::ChunkAck ack;
    ack.set_transfer(1);
    while (true) {
      raft::pb::Chunk chunk;
      Status status = sender.write_chunk(chunk);
      if (status) status = visit(group, chunk);
      if (!status || chunk.last()) return status;
      ack.set_number(chunk.number());
      sender.on_ack(ack);
    }
  }

  raft::GroupId group;
  raft::Log log;
  raft::SavedState state;
};

struct OpenStore {
  std::unique_ptr<raft::Store> store;
  std::deque<Replica> replicas;
};

}  // namespace

Status Salvage::add_backup(BackupReader& reader) {
  auto checked = Backup::check(reader);
  if (!checked) return checked.error();
  Backup& backup = backups_.emplace_back(std::move(*checked));
  Source source{.read =
                    [this, &backup](const ChunkVisitor& visit) {
                      const auto all = with_bases(backup);
                      return all ? read_with_bases(*all, visit) : all.error();
                    },
                .made_at = backup.label.made_at,
                .control = std::exchange(backup.control, {})};
  std::map<raft::GroupId, Copy> copies;
  for (const auto& [id, group] : backup.groups)
    copies[id].end = {0, group.position.term(), group.position.index()};
  return add(std::move(source), std::move(copies), reader.name(), std::nullopt);
}

Result<std::vector<const Backup*>> Salvage::with_bases(const Backup& backup) const {
  std::vector<const Backup*> all{&backup};
  while (!all.back()->label.base_sum.empty()) {
    const auto base = std::ranges::find_if(backups_, [&](const Backup& other) {
      return other.label.sum == all.back()->label.base_sum && other.groups.size() == backup.groups.size();
    });
    if (base == backups_.end()) {
      return fail(Code::kNotFound, "{} has only what was new; name the backup that it was taken --since too",
                  all.back()->reader->name());
    }
    all.push_back(&*base);
  }
  return all;
}

Status Salvage::add_store(const std::filesystem::path& folder) {
  std::error_code ignored;
  if (!exists(folder / "CURRENT", ignored))
    return fail(Code::kInvalid, "{} is not a ledger node's `store` folder", folder.string());
  auto opened = io::open_rocks_store(folder);
  if (!opened) return opened.error();
  const auto open = std::make_shared<OpenStore>(OpenStore{std::move(*opened)});
  const auto groups = raft::layout::list_groups(*open->store);
  const auto incarnation = groups ? incarnation_of(*open->store) : groups.error();
  if (!incarnation) return incarnation.error();

  Source source{.read = [open](const ChunkVisitor& visit) {
    Status status;
    for (const Replica& replica : open->replicas) status = status ? replica.read(visit) : status;
    return status;
  }};
  std::map<raft::GroupId, Copy> copies;
  for (const raft::GroupId group : *groups) {
    Replica& replica = open->replicas.emplace_back(*open->store, group);
    Status status = replica.load();
    if (status && replica.log.last() == 0) {
      open->replicas.pop_back();
      continue;
    }
    Copy& copy = copies[group] = {.end = {0, replica.log.end().first, replica.log.last()}};
    const auto note = [&](raft::Index, const raft::pb::Entry& entry) {
      if (!entry.command().empty()) copy.commands.push_back(entry.command());
    };
    if (status && replica.state.applied() < replica.log.last())
      status = replica.log.read(replica.state.applied() + 1, replica.log.last(), note);
    if (status && group == kControlGroup)
      status =
          replica.read([&](raft::GroupId, const auto& chunk) { return put_rows(chunk, source.control); });
    if (!status) return status;
  }
  return add(std::move(source), std::move(copies), folder.string(), *incarnation);
}

Status Salvage::add(Source source, std::map<raft::GroupId, Copy> copies, const std::string& name,
                    std::optional<uint64_t> incarnation) {
  control::ClusterState state;
  if (Status loaded = state.load(source.control); !loaded)
    return fail(Code::kInvalid, "{}: {}", name, loaded.error().message);
  const std::string& key = state.settings().export_key();
  if (export_key_.empty()) export_key_ = key;
  if (!key.empty() && key != export_key_)
    return fail(Code::kInvalid, "{} is of another cluster than those named before it", name);
  for (auto& [group, copy] : copies) {
    std::get<0>(copy.end) = incarnation.value_or(state.incarnation());
    copy.source = sources_.size();
    if (!has(group) || newest_.at(group).end < copy.end) newest_[group] = std::move(copy);
  }
  sources_.push_back(std::move(source));
  return {};
}

Status Salvage::load_state(control::ClusterState& state, raft::MemoryStore& rows) const {
  if (has(kControlGroup)) {
    rows = sources_[newest_.at(kControlGroup).source].control;
    control::Machine machine(rows, {.unreadable = [](const Error&) {}});  // add() has loaded it.
    for (const std::string& command : commands(kControlGroup)) {
      raft::Batch changes;
      (void)machine.apply(command, changes);
      (void)rows.write(changes);
    }
    if (Status loaded = state.load(rows); !loaded) return loaded;
  }
  if (state.seeded()) return {};
  return fail(Code::kNotFound, "there is no copy of group 0 here; name a backup or more stores too");
}

Status Salvage::read(const ChunkVisitor& visit) const {
  for (size_t source = 0; source < sources_.size(); ++source) {
    const auto is_wanted = [&](raft::GroupId group) {
      return group != kControlGroup && newest_.at(group).source == source;
    };
    if (std::ranges::none_of(newest_, [&](const auto& copy) { return is_wanted(copy.first); })) continue;
    Status read = sources_[source].read([&](raft::GroupId group, const raft::pb::Chunk& chunk) {
      return is_wanted(group) ? visit(group, chunk) : Status();
    });
    if (!read) return read;
  }
  return {};
}

Nanos Salvage::made_at() const {
  Nanos earliest = kForever;
  for (const auto& [group, copy] : newest_) earliest = std::min(earliest, sources_[copy.source].made_at);
  return earliest;
}

}  // namespace cw::node

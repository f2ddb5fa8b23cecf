#include "setup/recovery/salvage.h"

#include "control/incarnation.h"
#include "control/protocol.h"
#include "raft/layout.h"
#include "raft/saved_state.h"
#include "setup/founding.h"
#include "setup/incarnation_files.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

using control::kControlGroup;
using raft::pb::Chunk;

constexpr size_t kChunkBytes = 1 << 20;

}  // namespace

Status visit_rows(const raft::View& rows, raft::GroupId group, const ChunkVisitor& visit) {
  Status status;
  Chunk chunk;
  size_t bytes = 0;
  Status scanned = rows.scan("", "", [&](std::string_view key, std::string_view value) {
    raft::pb::Row& row = *chunk.add_rows();
    row.set_key(key.data(), key.size());
    row.set_value(value.data(), value.size());
    bytes += key.size() + value.size();
    if (bytes < kChunkBytes) return true;
    status = visit(group, chunk);
    chunk.clear_rows();
    chunk.set_number(chunk.number() + 1);
    bytes = 0;
    return static_cast<bool>(status);
  });
  if (!scanned) return scanned;
  chunk.set_last(true);
  return status ? visit(group, chunk) : status;
}

Status Salvage::add_backup(BackupReader& reader) {
  auto checked = Backup::check(reader);
  if (!checked) return checked.error();
  const Backup& backup = backups_.emplace_back(std::move(*checked));
  const auto incarnation = learn_from(backup.control, reader.name());
  if (!incarnation) return incarnation.error();
  Source& source = sources_.emplace_back(Source{.name = reader.name(), .backup = &backup});
  for (const auto& [id, group] : backup.groups) {
    copies_[id].push_back({.source = &source,
                           .rows = id == kControlGroup ? &backup.control : &source.kept[id],
                           .end = {*incarnation, group.position.term(), group.position.index()}});
  }
  return {};
}

Status Salvage::add_store(const std::filesystem::path& folder) {
  std::error_code ignored;
  if (!exists(folder / "CURRENT", ignored))
    return fail(Code::kInvalid, "{} is not a ledger node's `store` folder", folder.string());
  auto opened = io::read_rocks_store(folder);
  if (!opened && opened.error().code == Code::kIo)
    return fail(Code::kIo, "{}; copy it again, or name only the other sources", opened.error().message);
  if (!opened) return opened.error();
  if (!opened->damage.empty()) {
    doubt(fmt::format("the store in {} is damaged, and lacks what it saved after that: {}", folder.string(),
                      opened->damage));
  }
  Source& source = sources_.emplace_back(Source{.name = folder, .store = std::move(opened->store)});
  raft::Store& store = *source.store;
  const auto groups = raft::layout::list_groups(store);
  const auto incarnation = groups ? incarnation_of(store) : groups.error();
  const auto cluster = incarnation ? cluster_of(store) : incarnation.error();
  if (!cluster) return cluster.error();

  for (const raft::GroupId group : *groups) {
    raft::Log log(store, group, {});
    raft::SavedState state(store, group);
    Status status = log.load();
    if (status) status = state.load();
    if (!status) return status;
    if (log.last() == 0) continue;
    Copy copy{.source = &source,
              .rows = &source.states.try_emplace(group, store, state.prefix()).first->second,
              .end = {*incarnation, log.end().first, log.last()}};
    const auto note = [&](raft::Index index, const raft::pb::Entry& entry) {
      if (!entry.command().empty()) copy.commands.push_back(entry.command());
      if (group != kControlGroup && index <= log.committed_at_load()) copy.committed = copy.commands.size();
    };
    if (state.applied() < log.last()) status = log.read(state.applied() + 1, log.last(), note);
    if (!status) return status;
    if (group == kControlGroup) {
      if (const auto learnt = learn_from(*copy.rows, source.name); !learnt) return learnt.error();
    }
    copies_[group].push_back(std::move(copy));
  }
  return check_cluster(*cluster, source.name);
}

Result<uint64_t> Salvage::learn_from(const raft::View& control, const std::string& name) {
  control::ClusterState state;
  if (Status loaded = state.load(control); !loaded)
    return fail(Code::kInvalid, "{}: {}", name, loaded.error().message);
  const bool is_named = !state.settings().export_key().empty();
  if (Status same = check_cluster(is_named ? cluster_name(state) : "", name); !same) return same.error();
  for (const std::string& ledger : state.ledgers()) {
    const pb::NodeSpec& spec = state.node(ledger)->spec();
    if (!state.trust().is_out(spec)) ledger_addresses_.insert(spec.rpc_address());
  }
  return state.incarnation();
}

Status Salvage::check_cluster(const std::string& cluster, const std::string& name) {
  if (cluster_.empty()) cluster_ = cluster;
  if (cluster.empty() || cluster == cluster_) return {};
  return fail(Code::kInvalid, "{} is of another cluster than those named before it", name);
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

Status Salvage::choose() {
  // A base is named for its rows, and is no rival.
  const auto is_base = [&](const Copy& copy) {
    return copy.source->backup != nullptr && std::ranges::any_of(backups_, [&](const Backup& later) {
             return later.label.base_sum == copy.source->backup->label.sum;
           });
  };
  for (auto& [group, copies] : copies_) {
    std::erase_if(copies, is_base);
    std::ranges::stable_sort(copies, std::greater(), &Copy::end);
  }
  std::erase_if(copies_, [](const auto& group) { return group.second.empty(); });
  if (Status found = find_list_ends(); !found) return found;
  control::ClusterState state;
  for (auto& [group, copies] : copies_) {
    if (Status made = copies.size() == 1 ? Status() : choose_among(group, copies, state); !made) return made;
    if (raft::MemoryStore rows; group == kControlGroup) (void)load_state(state, rows);
  }
  return {};
}

Status Salvage::find_list_ends() {
  std::set<const Source*> read;
  for (auto& [group, copies] : copies_) {
    if (copies.size() == 1) continue;
    for (Copy& copy : copies) {
      Source& source = *copy.source;
      if (source.backup != nullptr && read.insert(&source).second) {
        const auto kept = read_with_bases({&source.backup, 1}, [&](raft::GroupId id, const Chunk& chunk) {
          if (id != kControlGroup) keep_ends(chunk, source.kept[id]);
          return Status();
        });
        if (!kept) return kept.error();
      }
      auto ends = list_ends(group, *copy.rows, std::span(copy.commands).first(copy.committed));
      if (!ends) return ends.error();
      copy.applied = std::move(*ends);
    }
  }
  return {};
}

Status Salvage::fetch_pages(Source& source) {
  if (source.backup == nullptr || std::exchange(source.has_pages, true)) return {};
  std::map<raft::GroupId, std::set<std::pair<ChainId, uint64_t>>> wanted;
  for (const auto& [group, copies] : copies_) {
    for (const Copy& copy : copies) {
      for (const ListEnd& end : copy.applied) wanted[group].emplace(end.chain, end.number);
    }
  }
  const auto keep = [&](raft::GroupId group, const Chunk& chunk) {
    if (group != kControlGroup) keep_pages(chunk, wanted[group], source.kept[group]);
    return Status();
  };
  const auto all = with_bases(*source.backup);
  const auto read = all ? read_with_bases(*all, keep) : all.error();
  return read ? Status() : read.error();
}

// Moves the chosen one to the front. What a copy does not know to be committed may never have been confirmed,
// so that need not be in any other.
Status Salvage::choose_among(raft::GroupId group, std::vector<Copy>& copies,
                             const control::ClusterState& state) {
  ListEnds all;
  for (const Copy& copy : copies) {
    std::ranges::copy_if(copy.applied, std::back_inserter(all), [&](const ListEnd& end) {
      return state.chain(end.chain) == nullptr || !state.chain(end.chain)->freed();
    });
  }
  std::map<const Source*, ListEnd> first_lacking;
  for (Copy& copy : copies) {
    const Status fetched = fetch_pages(*copy.source);
    const auto lacks = fetched ? lacking(group, *copy.rows, copy.commands, all) : fetched.error();
    if (!lacks) return lacks.error();
    if (lacks->empty()) {
      std::swap(copy, copies.front());
      return {};
    }
    first_lacking[copy.source] = lacks->front();
  }

  const auto size_of = [](const Copy& copy) {
    __uint128_t items = 0;
    for (const ListEnd& end : copy.applied) items += end.number + 1;
    return std::pair(std::get<0>(copy.end), items);
  };
  std::ranges::stable_sort(copies, std::greater(), size_of);
  const ListEnd& lost = first_lacking.at(copies.front().source);
  const Copy& rival = *std::ranges::find_if(
      copies, [&](const Copy& copy) { return std::ranges::count(copy.applied, lost) > 0; });
  doubt(
      fmt::format("the copies of group {} conflict, since none holds all that the others do: {} would be "
                  "taken, and lacks {}, which {} has",
                  group, source_of(group), lost.describe(), rival.source->name));
  return {};
}

Status Salvage::load_state(control::ClusterState& state, raft::MemoryStore& rows) const {
  if (has(kControlGroup)) {
    Status status = visit_rows(*chosen(kControlGroup).rows, kControlGroup,
                               [&](raft::GroupId, const Chunk& chunk) { return put_rows(chunk, rows); });
    apply_control_commands(commands(kControlGroup), rows);
    if (status) status = state.load(rows);
    if (!status) return status;
  }
  if (state.seeded()) return {};
  return fail(Code::kNotFound, "there is no copy of group 0 here; name a backup or more stores too");
}

Status Salvage::read(const ChunkVisitor& visit) {
  for (const Source& source : sources_) {
    const auto is_wanted = [&](raft::GroupId group) {
      return group != kControlGroup && has(group) && chosen(group).source == &source;
    };
    for (const auto& [group, rows] : source.states) {
      if (Status read = is_wanted(group) ? visit_rows(rows, group, visit) : Status(); !read) return read;
    }
    if (std::ranges::none_of(source.kept, [&](const auto& group) { return is_wanted(group.first); }))
      continue;
    const auto pass_on = [&](raft::GroupId group, const Chunk& chunk) {
      return is_wanted(group) ? visit(group, chunk) : Status();
    };
    const auto all = with_bases(*source.backup);
    const auto holes = all ? read_with_bases(*all, pass_on) : all.error();
    if (!holes) return holes.error();
    if (*holes > 0)
      doubt(fmt::format("{} left out old verdicts that the backups which it builds on lack", source.name));
  }
  return {};
}

Nanos Salvage::made_at() const {
  Nanos earliest = kForever;
  for (const auto& [group, copies] : copies_) {
    const Backup* backup = chosen(group).source->backup;
    earliest = std::min(earliest, backup == nullptr ? 0 : backup->label.made_at);
  }
  return earliest;
}

}  // namespace cw::node

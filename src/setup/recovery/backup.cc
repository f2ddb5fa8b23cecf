#include "setup/recovery/backup.h"

#include <algorithm>
#include <set>

#include "control/protocol.h"
#include "ledger/rows.h"
#include "raft/snapshot.h"

namespace cw::node {
namespace {

using raft::pb::Chunk;
using raft::pb::Range;

// A list's last row is never left out, so a backup's own rows show where each list ends. A range begins
// at the list's first row, since a restore may give the cluster earlier ones again.
void extend_held(const Chunk& chunk, Backup::Group& group) {
  for (int i = 0; i < chunk.rows_size(); ++i) {
    const raft::pb::Row& row = chunk.rows(i);
    const std::string_view list = ledger::list_of(row.key());
    if (list.empty()) continue;
    if (group.held.empty() || !group.held.back().begin().starts_with(list)) {
      const auto before = std::ranges::lower_bound(group.left_out, row.key(), {}, &Range::end);
      const bool follows = before != group.left_out.end() && before->end() == row.key();
      group.held.emplace_back().set_begin(follows ? before->begin() : row.key());
    }
    if (i + 1 < chunk.rows_size() && chunk.rows(i + 1).key().starts_with(list)) continue;
    group.held.back().set_end(row.key());
    group.held.back().set_end_sum(raft::row_sum(row.value()));
  }
  if (chunk.last())
    std::erase_if(group.held, [](const Range& range) { return range.begin() == range.end(); });
}

bool is_in(const std::vector<Range>& ranges, const std::string& key) {
  const auto range = std::ranges::upper_bound(ranges, key, {}, &Range::end);
  return range != ranges.end() && range->begin() <= key;
}

}  // namespace

Status put_rows(const Chunk& chunk, raft::MemoryStore& rows) {
  if (chunk.number() == 0) rows = raft::MemoryStore();
  raft::Batch batch;
  for (const raft::pb::Row& row : chunk.rows()) batch.put(row.key(), row.value());
  return rows.write(batch);
}

Result<Backup> Backup::check(BackupReader& reader) {
  const auto label = reader.read();
  if (!label) return label.error();
  Backup backup{&reader, *label};
  const auto not_whole = [&](raft::GroupId group) {
    return fail(Code::kInvalid, "{} has no whole copy of group {}", reader.name(), group);
  };
  std::map<raft::GroupId, std::pair<uint64_t, uint64_t>> awaited;  // The next chunk's transfer and number.
  uint64_t pieces = 0;
  const auto read = reader.read([&](raft::GroupId id, const Chunk& chunk) -> Status {
    Group& group = backup.groups[id];
    if (chunk.number() == 0) {
      group = {chunk.position(), pieces};
    } else if (awaited[id] != std::pair(chunk.transfer(), chunk.number()) ||
               chunk.position().index() != group.position.index()) {
      return not_whole(id);
    }
    ++pieces;
    awaited[id] = {chunk.transfer(), chunk.number() + 1};
    if (chunk.last()) awaited.erase(id);
    group.left_out.insert(group.left_out.end(), chunk.left_out().begin(), chunk.left_out().end());
    if (id == control::kControlGroup) return put_rows(chunk, backup.control);
    extend_held(chunk, group);
    return {};
  });
  if (!read) return read.error();
  for (raft::GroupId id = 0; id < std::max<size_t>(backup.groups.size(), 1); ++id) {
    if (!backup.groups.contains(id) || awaited.contains(id)) return not_whole(id);
  }
  return backup;
}

Result<size_t> read_with_bases(std::span<const Backup* const> backups, const ChunkVisitor& visit) {
  std::set<std::pair<raft::GroupId, std::string_view>> owed;  // The first row of each range.
  for (const auto& [id, group] : backups[0]->groups) {
    for (const Range& range : group.left_out) owed.emplace(id, range.begin());
  }
  std::map<raft::GroupId, uint64_t> numbers;
  for (size_t depth = 0; depth < backups.size(); ++depth) {
    uint64_t pieces = 0;
    const auto read = backups[depth]->reader->read([&](raft::GroupId id, const Chunk& saved) -> Status {
      if (pieces++ < backups[depth]->groups.at(id).first_piece) return {};
      Chunk chunk;
      chunk.set_number(numbers[id]++);
      *chunk.mutable_position() = backups[0]->groups.at(id).position;
      chunk.set_last(saved.last() && depth + 1 == backups.size());
      for (const raft::pb::Row& row : saved.rows()) {
        const auto left_it_out = [&](const Backup* later) {
          return is_in(later->groups.at(id).left_out, row.key());
        };
        if (!std::ranges::all_of(backups.first(depth), left_it_out)) continue;
        *chunk.add_rows() = row;
        owed.erase({id, row.key()});
      }
      return visit(id, chunk);
    });
    if (!read) return read.error();
  }
  return owed.size();
}

}  // namespace cw::node

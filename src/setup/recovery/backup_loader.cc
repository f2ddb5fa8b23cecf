#include "setup/recovery/backup_loader.h"

#include "raft/layout.h"
#include "raft/members.h"
#include "raft/seed.h"

namespace cw::node {
namespace {

Error not_whole(raft::GroupId group) {
  return fail(Code::kInvalid, "the backup has no whole copy of group {}", group);
}

}  // namespace

Status BackupLoader::add(raft::GroupId group, const raft::pb::Chunk& chunk) {
  Copy& copy = copies_[group];
  if (chunk.number() == 0) {
    if (copy.own) (void)store_.write(raft::layout::erase_group(group));
    copy = {.position = chunk.position(),
            .transfer = chunk.transfer(),
            .own = std::ranges::count(raft::all_members(chunk.position().members()), self_) > 0};
  }
  const bool follows = !copy.whole && chunk.number() == copy.pieces && chunk.transfer() == copy.transfer &&
                       chunk.position().index() == copy.position.index();
  if (!follows) return not_whole(group);
  ++copy.pieces;
  copy.whole = chunk.last();
  return copy.own ? raft::write_copy(store_, group, chunk) : Status();
}

Status BackupLoader::finish(uint64_t stamp) {
  for (raft::GroupId group = 0; group < std::max<size_t>(copies_.size(), 1); ++group) {
    const Copy& copy = copies_[group];
    if (!copy.whole) return not_whole(group);
    if (!copy.own) continue;
    if (Status put = raft::put_back(store_, group, stamp, copy.position); !put) return put;
  }
  return store_.sync();
}

std::set<raft::Address> BackupLoader::members() const {
  std::set<raft::Address> members;
  for (const auto& [group, copy] : copies_) {
    for (raft::Address& member : raft::all_members(copy.position.members()))
      members.insert(std::move(member));
  }
  return members;
}

CopyEnds BackupLoader::ends() const {
  CopyEnds ends;
  for (const auto& [group, copy] : copies_) ends.emplace(group, copy.position);
  return ends;
}

}  // namespace cw::node

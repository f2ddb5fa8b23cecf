#pragma once

#include <set>
#include <span>

#include "base/verdict.h"
#include "raft.pb.h"
#include "raft/memory_store.h"
#include "raft/types.h"

// Whether one copy of a group holds all that another does. Raft's terms and indexes cannot tell, since a
// store that was put back and started has a history of its own. So copies are compared by their lists, which
// grow only at their ends: each chain's verdicts, each group's acknowledgements, and in group 0 the audit
// trails. A copy that has another's last item at the same number has those before it too.
namespace cw::node {

struct ListEnd {
  ChainId chain = 0;   // Whose verdicts they are,
  std::string tenant;  // or else whose trail. The provider's has no name.
  uint64_t number = 0;
  std::string sum;  // Of the item.
  bool is_acknowledgement = false;

  bool operator==(const ListEnd&) const = default;
  std::string describe() const;
};
using ListEnds = std::vector<ListEnd>;

// Once the commands are applied. Group 0 saves its state at each command, so it takes none.
Result<ListEnds> list_ends(raft::GroupId group, const raft::View& saved,
                           std::span<const std::string> commands);

// Those of `ends` that the rows lack once the commands are applied. An item that has expired is not lacking.
Result<ListEnds> lacking(raft::GroupId group, const raft::View& saved, std::span<const std::string> commands,
                         const ListEnds& ends);

void apply_control_commands(std::span<const std::string> commands, raft::MemoryStore& rows);

// A backup cannot be searched, so these keep the few rows of a verdict group that the two above read. The
// first serves list_ends(), and needs the chunks in order. Both together serve lacking().
void keep_ends(const raft::pb::Chunk& chunk, raft::MemoryStore& rows);
void keep_pages(const raft::pb::Chunk& chunk, const std::set<std::pair<ChainId, uint64_t>>& verdicts,
                raft::MemoryStore& rows);

}  // namespace cw::node

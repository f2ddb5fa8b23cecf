#pragma once

#include <map>

#include "control.pb.h"
#include "net/credentials.h"
#include "raft.pb.h"
#include "raft/types.h"

namespace cw::node {

// Where each copy that is to be restored ends, by its group.
using CopyEnds = std::multimap<raft::GroupId, raft::pb::Position>;

// A stopped ledger node, and what it knows of the others.
struct Asker {
  io::Credentials credentials;
  pb::SyncUpdate cache;
  raft::Addresses known;
  raft::Addresses written_off;
};

// No election can tell a restore that is wanted from one that would overrule a group which lives on with
// other members. So this asks the ledger nodes that the asker knows or the copies list, and all whom those
// name. It is kConflict, and says why, if:
//
// - one knows a leader of a group that has not been restored since its copy;
// - one lists voters of which half or more are not in the copy, and so need none of those that are;
// - one refuses the asker;
// - or one of them, or the cache, lists that many such members which may be running: they are silent, their
//   ports are not known to be closed, and they are not written off.
Status check_none_runs_on(const CopyEnds& copies, const Asker& asker);

}  // namespace cw::node

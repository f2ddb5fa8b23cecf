#pragma once

#include "control.pb.h"
#include "raft/store.h"
#include "setup/settings.h"

// How a cluster's first ledger nodes get their stores. Set-up and bundles carry only a seed, from which a
// node founds the groups that it has never held. So no copy of either can land on a live store.
namespace cw::node {

// Leaves the seed for each ledger node that it gives a replica. For a restore, each also gets its groups'
// files, which must be at data.import("", group). Sync the disk afterward.
Status sow(const DataFolder& data, const pb::ControlCommand& seed);

// Makes the node's seed in `to` what it is in `from`, which may be none.
Status copy_seed(const DataFolder& from, const DataFolder& to, const std::string& node);

// For a ledger node that is starting with a certificate of that incarnation. A store of an earlier one is set
// aside, and one of a later or of another cluster is refused. The node uses its seed if that is its own, and
// then removes it. On a full disk it gives a failed store, which does these when it reopens.
Result<std::unique_ptr<raft::Store>> open_store(const DataFolder& data, const std::string& node,
                                                uint64_t incarnation);

// A store's label. Earlier releases named no cluster.
Result<std::string> cluster_of(const raft::View& store);
Result<uint64_t> incarnation_of(const raft::View& store);

// Fails if the settings have moved a founder that still has its seed, since its bundle would found nothing.
Status check_founders(const Settings& settings);

// Call it once every group has had a leader. Later bundles then found nothing.
void forget_seeds(const DataFolder& data);

}  // namespace cw::node

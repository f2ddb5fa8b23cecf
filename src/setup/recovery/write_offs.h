#pragma once

#include "raft/host.h"
#include "setup/settings.h"

// How the operator tells ledger nodes that a member's disk is lost (raft::Host::write_off). It goes by a
// file, since the cluster can take no command at that time.
namespace cw::node {

// Leaves word for each ledger node that has its data on this machine, and gives their names.
Result<std::vector<std::string>> leave_write_offs(const Settings& settings, const raft::Addresses& lost);

// The addresses in the folder, which its node has yet to take.
raft::Addresses waiting_write_offs(const std::filesystem::path& folder);

// Looks for files in the folder every second, and removes each once it is read.
void take_write_offs(Runtime& runtime, raft::Host& host, const std::filesystem::path& folder);

}  // namespace cw::node

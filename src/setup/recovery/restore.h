#pragma once

#include "setup/recovery/backup_file.h"
#include "setup/settings.h"

namespace cw::node {

struct Restored {
  std::vector<std::string> nodes;
  std::vector<std::string> empty;                // Those of them that have no replica.
  std::vector<std::filesystem::path> set_aside;  // Their former stores.
  std::optional<Nanos> backed_up_at;
};

// Makes each ledger node in the settings a restored one (raft::put_back) that holds the backup, or with no
// backup what its own store holds. They must be stopped, and so must the rest (running_members.h). A bad
// backup changes nothing, and a run that is cut short can be repeated.
Result<Restored> restore_ledgers(const Settings& settings, BackupReader* backup);

}  // namespace cw::node

#pragma once

#include "node/settings.h"

namespace cw::node {

struct Restored {
  std::vector<std::string> nodes;
  std::vector<std::filesystem::path> set_aside;  // Their former stores.
  std::optional<Nanos> backed_up_at;
};

// Makes each ledger node in the settings begin afresh from the backup,
// or with no backup from what its own store holds. They must be stopped. A bad backup changes nothing.
Result<Restored> restore_ledgers(const Settings& settings,
                                 const std::optional<std::filesystem::path>& backup);

}  // namespace cw::node

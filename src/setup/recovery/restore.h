#pragma once

#include "setup/recovery/salvage.h"
#include "setup/settings.h"

// Makes the set-up folder that of a new incarnation (control/incarnation.h). It touches no node's store or
// cache: a node changes over when it starts with its new certificate.
namespace cw::node {

struct Restored {
  pb::Restore restore;
  Settings members;                   // The settings without the nodes that stay out.
  std::vector<std::string> expelled;  // Those nodes.
  std::vector<std::string> absent;    // The taps that chains name and the settings lack.
  std::map<std::string, std::vector<raft::GroupId>> taken;  // By source.
  std::vector<std::string> overruled;                       // Salvage's doubts.
  bool holds_retention = false;
  size_t tenants = 0;
  size_t chains = 0;
  std::optional<std::filesystem::path> kept;  // Where the folder's former authority and tokens are.
};

// `gather` runs once the folder's own ledger nodes are known to be stopped. It refuses if there is any
// doubt, unless `force` is set. A group of which there is no copy is then founded as an empty one.
//
// A run that fails changes nothing. One that is killed has either changed nothing, or is finished by the next
// restore or set-up.
Result<Restored> restore(const Settings& settings, const std::function<Status(Salvage&)>& gather, bool force);

}  // namespace cw::node

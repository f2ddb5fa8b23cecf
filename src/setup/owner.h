#pragma once

#include "setup/data_folder.h"

// Whose a node's files are. A bundle is copied over whatever its machine held before, which may be the state
// of another cluster's node of the same name. Revisions, terms and pulses mean nothing across clusters.
//
// So the data folder names its cluster (incarnation_files.h) with that cluster's present authority, and each
// node notes both beside its state. A cluster keeps its name when a restore or the operator replaces its
// authority. State that an earlier release left has no note, and is taken to be the folder's.
namespace cw::node {

// In the set-up folder, once its authority is in place. It writes only a change.
Status write_owner(const DataFolder& data);

// The name of the cluster whose authority the folder has now. Empty if it does not say.
std::string owner_of(const DataFolder& data);

// For a node that is starting, and holds its lock. Renames what another cluster has left to "*.of-NAME".
Status claim_state(const DataFolder& data, const std::string& node);

// Adds the suffix to its name, and a number if that is taken. Gives the new name.
Result<std::filesystem::path> set_aside(const std::filesystem::path& path, const std::string& suffix);

}  // namespace cw::node

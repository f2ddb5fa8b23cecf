#pragma once

#include <set>

#include "setup/data_folder.h"

// Whose a node's files are. A bundle is copied over whatever its machine held before, which may be the state
// of another cluster's node of the same name. Revisions, terms and pulses mean nothing across clusters.
//
// So the data folder names its cluster (incarnation_files.h) with that cluster's present authority, and each
// node notes both beside its state. A cluster keeps its name when a restore or the operator replaces its
// authority. A cache and a new store name their cluster too, which counts for more than the note.
//
// What an earlier release left names none. It is the folder's only if the node is an elder: one that such a
// release may have set up.
namespace cw::node {

// Once the folder's authority is in place. It writes only a change.
Status write_owner(const DataFolder& data, std::string cluster, std::set<std::string> elders);

// Those that a set-up folder lists. If an earlier release wrote it last, all that it has certificates for.
std::set<std::string> elders_of(const DataFolder& data);

// The name of the cluster whose authority the folder has now. Empty if it does not say.
std::string owner_of(const DataFolder& data);

// For a node that is starting, and holds its lock. Renames what another cluster has left to "*.of-NAME".
Status claim_state(const DataFolder& data, const std::string& node);

// Adds the suffix to its name, and a number if that is taken. Gives the new name.
Result<std::filesystem::path> set_aside(const std::filesystem::path& path, const std::string& suffix);

}  // namespace cw::node

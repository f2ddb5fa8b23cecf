#pragma once

#include "control/cluster_state.h"
#include "setup/data_folder.h"

// What a set-up folder keeps of its cluster's incarnations (control/incarnation.h).
namespace cw::node {

// Empty in a new folder, and in one of a release whose clusters had no names.
std::string read_cluster_name(const DataFolder& data);

// It is empty if there has been none.
Result<pb::Restore> read_last_restore(const DataFolder& data);
Status write_last_restore(const DataFolder& data, const pb::Restore& restore);

// If a restore has left a whole new set-up in the folder, moves the former one aside and that into its place.
// A call that is cut short is mended by the next. Hold the set-up lock. It throws std::filesystem's errors.
Status finish_restore(const DataFolder& data);

}  // namespace cw::node

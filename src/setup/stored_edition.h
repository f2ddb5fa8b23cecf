#pragma once

#include "base/edition.h"
#include "setup/data_folder.h"

// The edition in which nodes have saved their state. These only read, so the nodes may be running.
namespace cw::node {

// For a node that is starting. What it has of an earlier edition, it can fetch again.
Status check_no_later_edition(const DataFolder& data, const std::string& node, const Editions& editions);

// Whether a program can take the place of the one that runs the folder's nodes.
Status check_stored_editions(const DataFolder& data, const Editions& editions);

}  // namespace cw::node

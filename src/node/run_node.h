#pragma once

#include "node/linked_function.h"
#include "node/settings.h"

namespace cw::node {

struct RunOptions {
  NodeSettings node;
  DataFolder data;
  std::vector<std::string> control;  // Empty: those that the data folder lists.
  LinkedFunction* linked = nullptr;  // For a witness whose function is in this process.
};

// Runs one node with real sockets and disks, until SIGINT, SIGTERM or a failure that it cannot outlive.
Status run_node(const RunOptions& options);

}  // namespace cw::node

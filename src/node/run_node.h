#pragma once

#include "net/net_runtime.h"
#include "setup/settings.h"
#include "tapd/linked_function.h"

namespace cw::node {

struct RunOptions {
  NodeSettings node;
  DataFolder data;
  std::vector<std::string> control;  // Empty: those that the data folder lists.
  LinkedFunction* linked = nullptr;  // For a witness whose function is in this process.
};

// Runs one node with real sockets and disks, until SIGINT, SIGTERM or a failure that it cannot outlive.
Status run_node(const RunOptions& options);

// The parts of that which a stand-in for a node needs too.
void raise_descriptor_limit();
io::NetRuntime::Options link_options(const NodeSettings& node, const DataFolder& data);

}  // namespace cw::node

#pragma once

#include <span>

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

// Runs one node, or several taps, with real sockets and disks, until SIGINT, SIGTERM or a failure that none
// outlives. While one tap runs, another that cannot start is tried again. SIGUSR2 has taps step down.
Status run_nodes(std::span<const RunOptions> nodes);

// The parts of that which a stand-in for a node needs too.
void raise_descriptor_limit();
io::NetRuntime::Options link_options(const NodeSettings& node, const DataFolder& data);

}  // namespace cw::node

#pragma once

#include "node/settings.h"

namespace cw::node {

// Makes what the data folder lacks. The first call makes the certificate authority, the tokens and the
// first replicas' disks; no later call makes those again, so a lost disk is never mistaken for a new
// cluster. Every call makes certificates for the nodes that have none.
Status set_up(const Settings& settings);

}  // namespace cw::node

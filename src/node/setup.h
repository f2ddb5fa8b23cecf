#pragma once

#include "node/settings.h"

namespace cw::node {

// Makes what the data folder lacks. The first call makes the certificate authority, the tokens and the
// first replicas' disks; no later call makes those again, so a lost disk is never mistaken for a new
// cluster. Every call makes certificates for the nodes that have none.
Status set_up(const Settings& settings);

// Whether the tenants, chains, groups, replicas or retention differ from those that the cluster was made
// with. Such a change has no effect.
bool founding_changed(const Settings& settings);

// Writes `folder`/HOST for each host: a data folder with only that machine's nodes and keys, and neither the
// authority's key nor any token. A first replica's disk is moved there if it has never run. Call set_up()
// first.
Status write_bundles(const Settings& settings, const std::filesystem::path& folder);

}  // namespace cw::node

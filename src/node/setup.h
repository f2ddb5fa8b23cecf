#pragma once

#include "node/settings.h"

namespace cw::node {

enum class NewAuthority : bool { kNo, kYes };

// Makes what the data folder lacks. The first call makes the certificate authority, the tokens and the
// first replicas' disks; no later call makes those again, so a lost disk is never mistaken for a new
// cluster. Every call brings the certificates up to date, from a new authority if asked.
Status set_up(const Settings& settings, NewAuthority new_authority = NewAuthority::kNo);

// Whether the tenants, chains, groups, replicas or retention differ from those that the cluster was made
// with. Such a change has no effect.
bool founding_changed(const Settings& settings);

// Writes `folder`/HOST for each host: a data folder with only that machine's nodes and keys, and no token.
// Only a ledger node gets the authority's key. A first replica's disk is moved there if it has never run.
// Call set_up() first.
Status write_bundles(const Settings& settings, const std::filesystem::path& folder);

}  // namespace cw::node

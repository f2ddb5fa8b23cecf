#pragma once

#include "setup/certificates.h"

namespace cw::node {

// Makes what the data folder lacks. The first call makes the certificate authority, the tokens and the
// founders' seeds (founding.h); no later call makes those again, so a lost disk is never mistaken for a new
// cluster. Every call brings the certificates up to date. One that is cut short is mended by the next.
Status set_up(const Settings& settings, Reissue reissue = Reissue::kStale);

// Whether every node in the settings has what it needs to start, even if set_up() has failed.
bool can_start(const Settings& settings);

// The parts of that which a restore needs too. The first writes a new authority and tokens, and gives the
// seed command that has them. Follow it with the last.
Result<pb::ControlCommand> write_secrets(const Settings& settings);
std::string founding_hash(const Settings& settings);
Status catching_file_errors(const std::function<Status()>& work);
Status sync_disk(const std::filesystem::path& folder);

// Whether the tenants, chains, groups, replicas or retention differ from those that the cluster was made
// with. Such a change has no effect.
bool founding_changed(const Settings& settings);

// Writes `folder`/HOST for each host: a data folder with only that machine's nodes and keys, and no token.
// Only a ledger node gets the authority's key, and its seed while the set-up folder has that. No bundle has a
// store, or a node that is barred (gateway_list.h). Call set_up() first.
Status write_bundles(const Settings& settings, const std::filesystem::path& folder);

}  // namespace cw::node

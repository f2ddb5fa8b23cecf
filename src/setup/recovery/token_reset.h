#pragma once

#include "control/client.h"
#include "setup/settings.h"

// The way back in for an operator whose token the cluster does not know. It goes by a file on a ledger
// machine, whose owner has the authority's key anyway.
namespace cw::node {

// Has a running ledger node of this machine make `token` the operator's, and waits until it has.
Status reset_operator_token(const Settings& settings, std::string_view token);

// Looks for the file every second, and removes it once the cluster has taken it. It passes over one whose
// command no longer waits.
void take_token_resets(Runtime& runtime, control::Client& client, const std::filesystem::path& file);

}  // namespace cw::node

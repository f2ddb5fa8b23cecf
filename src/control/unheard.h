#pragma once

#include "control/roster.h"
#include "raft/host.h"

namespace cw::control {

// Whether the tap says that it has not taken that chain: changeover.h.
bool has_declined(const ClusterState& state, const std::string& tap, ChainId chain);

// Those of the audience that are not known to have the change in effect, and to have saved what they would
// need of it after a restart. A verdict group is named as "group 3".
//
// A chain is in effect once each of its taps runs its settings, and each former tap has given its points up.
// A removed one is, once each tagger has stopped. A node that the cluster refuses is named only if a chain
// needs it.
NodeNames unheard(const ClusterState& state, const Roster& roster, const pb::Audience& audience);

// Serves kUnheard.
void serve_unheard(raft::Host& host, const Roster& roster);

}  // namespace cw::control

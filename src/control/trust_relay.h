#pragma once

#include "control/agent.h"
#include "raft/host.h"

// A ledger node syncs only with group 0's leader. If just that link is cut, it may go on leading a verdict
// group, which would stop once the node's kTrustLease ran out. So it asks that group's other members who is
// expelled.
namespace cw::control {

// Serves kTrust.
void serve_trust(Runtime& runtime, const Directory& directory);

// To be called often. It does nothing while the agent is in touch.
void ask_peers_for_trust(Runtime& runtime, const raft::Host& host, Agent& agent);

}  // namespace cw::control

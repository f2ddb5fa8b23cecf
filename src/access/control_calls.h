#pragma once

#include "access/node_gate.h"
#include "control/certificate_clock.h"
#include "raft/host.h"

namespace cw::node {

// On a ledger node: holds a sync and a renewal to what the caller's certificate says, and a gateway's command
// to what an operator can ask for.
void inspect_control_calls(NodeGate& gate, const raft::Host& host, control::CertificateClock& clock);

}  // namespace cw::node

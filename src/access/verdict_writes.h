#pragma once

#include "access/node_gate.h"
#include "control/silence_watch.h"
#include "raft/host.h"

namespace cw::node {

// On a ledger node: lets only a chain's assigned verifier claim it, which is also the only way to read its
// checkpoint, and only the server that made the last claim append to it or vouch for it. What it writes must
// pass ledger::WriteCheck.
//
// The second rule needs nothing from group 0, so verdicts are saved while that is down. Each write is refused
// by itself, so that a verifier which has yet to hear of one move can go on with its other chains.
void inspect_verdict_writes(NodeGate& gate, Runtime& runtime, const raft::Host& host,
                            const control::Directory& directory, control::SilenceWatch& silence);

}  // namespace cw::node

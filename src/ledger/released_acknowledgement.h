#pragma once

#include "ledger/protocol.h"

namespace cw::ledger {

// How a command of edition 5 adds an acknowledgement, so that replicas of release 0.7.0 agree with ours. It
// may extend its author's last one. Returns whether it was news.
Result<bool> add_released_entry(const pb::Acknowledge& asked, pb::Incident& incident);

}  // namespace cw::ledger

#pragma once

#include "ledger/expiry.h"

namespace cw::ledger {

// Ticks that earlier releases logged say what each tagger's clock showed, and told blackouts by that. A
// replica that applies one now must give the same positions as one that applied it then.
void apply_released_tick(const pb::LedgerCommand::Tick& tick, Chains& chains, Transaction& transaction);

}  // namespace cw::ledger

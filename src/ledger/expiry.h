#pragma once

#include "base/indexed_map.h"
#include "ledger/chain_list.h"

namespace cw::ledger {

using Chains = IndexedMap<ChainId, ChainList>;

// Erases the windows that closed longer ago on the ledger's clock than their chain's retention time, with
// their index rows, and the history that is older than both that and the tick's time for it. It closes the
// windows that have been open too long. It does a bounded amount of work, and returns whether more is due.
bool expire(Chains& chains, const pb::LedgerCommand::Tick& tick, Transaction& transaction);

// A removed chain is freed in four steps. A tick tells its group that it is retired. expire() marks it as
// erased once nothing of it is left, and its leader reports that. Group 0 then forgets it, and a last tick
// drops its head.
// Returns whether it did anything, since more may then be waiting.
bool end_lists(Chains& chains, const pb::LedgerCommand::Tick& tick, Transaction& transaction);

// Replicas differ in their step rows, so these go last in a tick, where they cost its budget nothing.
void erase_freed_steps(const Chains& chains, const pb::LedgerCommand::Tick& tick, Transaction& transaction);

}  // namespace cw::ledger

#pragma once

#include <map>

#include "ledger/chain_list.h"

namespace cw::ledger {

using Chains = std::map<ChainId, ChainList>;

// Erases the windows that closed more than `retention` ago on the ledger's clock, with their index rows and
// incidents, and closes those that have been open too long. It does a bounded amount of work, and returns
// whether more is due.
bool expire(Chains& chains, Nanos retention, Transaction& transaction);

}  // namespace cw::ledger

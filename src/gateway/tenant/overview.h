#pragma once

#include "gateway/tenant/answers.h"

namespace cw::node::tenant {

// Gives the answer to GET /v1/chains. A chain whose group does not answer is listed as behind, with no
// figures.
void read_overview(LedgerAccess& ledger, const Share& share,
                   const std::vector<const pb::ChainRecord*>& chains, Nanos synced_at,
                   std::function<void(Result<Json>)> done);

}  // namespace cw::node::tenant

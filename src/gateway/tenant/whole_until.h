#pragma once

#include "gateway/tenant/verdict_read.h"

namespace cw::node::tenant {

// How far a signed file may call itself whole: every block that began before this date had its verdict when
// `range` was read, by this gateway's wall clock and by the leader's. Nothing if no such date is known.
// `query` has the file's chain and period.
void read_whole_until(LedgerAccess& ledger, const Share& share, uint32_t group, const pb::VerdictQuery& query,
                      const VerdictRange& range, std::function<void(Result<std::optional<Nanos>>)> done);

}  // namespace cw::node::tenant

#pragma once

#include "ledger/chain_list.h"

// A list knows whose verdicts it holds. So even if its chain's id were given again, by a cluster that had
// lost all memory of it, no other tenant would add to the list or read it.
namespace cw::ledger {

// Whether the list is known to be of another tenant than this one, which may be unknown too.
inline bool is_foreign(const pb::ChainHead& head, std::string_view tenant) {
  return !head.tenant().empty() && !tenant.empty() && head.tenant() != tenant;
}

// For a claim. Takes the tenant that its command names.
Status bind_to_tenant(ChainList& chain, const pb::LedgerCommand& command);

// Each refuses a query of one foreign chain, and makes one of several chains find nothing of those.
using IsForeign = std::function<bool(ChainId)>;
Status hide_foreign(pb::VerdictQuery& query, const IsForeign& foreign);
Status hide_foreign(pb::FlowQuery& query, const IsForeign& foreign);
Status hide_foreign(pb::PollQuery& query, const IsForeign& foreign);
Status hide_foreign(pb::SummaryQuery& query, const IsForeign& foreign);
Status hide_foreign(pb::IncidentQuery& query, const IsForeign& foreign);

}  // namespace cw::ledger

#include "ledger/tenancy.h"

namespace cw::ledger {
namespace {

constexpr ChainId kNoChain = 0;

Status refuse_if(bool foreign, ChainId chain) {
  return foreign ? fail(Code::kConflict, "the verdicts of chain {} are another tenant's", chain) : Status();
}

Status blank_out(google::protobuf::RepeatedField<uint32_t>& chains, const IsForeign& foreign) {
  std::ranges::replace_if(chains, foreign, kNoChain);
  return {};
}

}  // namespace

Status bind_to_tenant(ChainList& chain, const pb::LedgerCommand& command) {
  const auto named = command.tenants().find(chain.id());
  if (named == command.tenants().end()) return {};
  Status own = refuse_if(is_foreign(chain.head(), named->second), chain.id());
  if (own) chain.head().set_tenant(named->second);
  return own;
}

Status hide_foreign(pb::VerdictQuery& query, const IsForeign& foreign) {
  return refuse_if(foreign(query.chain()), query.chain());
}

Status hide_foreign(pb::FlowQuery& query, const IsForeign& foreign) {
  return refuse_if(foreign(query.chain()), query.chain());
}

Status hide_foreign(pb::PollQuery& query, const IsForeign& foreign) {
  for (int i = 0; i < std::min(query.chains_size(), query.from_size()); ++i) {
    if (!foreign(query.chains(i))) continue;
    query.mutable_chains()->ExtractSubrange(i, 1, nullptr);
    query.mutable_from()->ExtractSubrange(i--, 1, nullptr);
  }
  return {};
}

Status hide_foreign(pb::SummaryQuery& query, const IsForeign& foreign) {
  return blank_out(*query.mutable_chains(), foreign);
}

Status hide_foreign(pb::IncidentQuery& query, const IsForeign& foreign) {
  return blank_out(*query.mutable_chains(), foreign);
}

}  // namespace cw::ledger

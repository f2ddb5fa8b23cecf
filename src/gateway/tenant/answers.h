#pragma once

#include <nlohmann/json.hpp>

#include "gateway/tenant/ledger_access.h"
#include "ledger/protocol.h"
#include "net/http.h"

// The JSON of the tenant API. docs/openapi.json describes it.
namespace cw::node::tenant {

using Json = nlohmann::ordered_json;

// Text that is not UTF-8 is mended, not refused.
std::string dump(const Json& json);

void respond(http::Responder& responder, const Json& answer);
void respond(http::Responder& responder, const Error& error);

// Both moments are on the gateway's clock. kLongAgo means unknown.
std::string freshness_text(Nanos complete_at, Nanos now);
inline Json freshness_json(Nanos complete_at, Nanos now) {
  return Json::parse(freshness_text(complete_at, now));
}

// The newest chain of this one's name, unless that is itself.
std::optional<ChainId> replacement_of(const control::Directory& directory, ChainId id);

// As Directory::find_chain. A tenant's own reads pass over staged chains.
const pb::ChainRecord* newest_chain(const control::Directory& directory, const std::string& tenant,
                                    const std::string& name, bool may_be_staged);

struct NumberedVerdict {
  uint64_t sequence = 0;
  Verdict verdict;
};

Result<std::vector<NumberedVerdict>> verdicts_of(const pb::VerdictSlice& slice);

void append_verdict(std::string& out, const ChainRef& chain, const NumberedVerdict& numbered);

// Adds an array of verdicts to the text of a JSON object that has members.
void add_verdicts(std::string& object, std::string_view member, const ChainRef& chain,
                  const std::vector<NumberedVerdict>& verdicts);

// Adds src_ip to proto.
void add_connection(Json& object, const Connection& connection);

// Adds the member "flows" to the text of an object that has others.
void add_flows(std::string& object, const pb::FlowList& list);

Json coverage_json(const pb::Coverage& coverage);
Json hour_json(const pb::Hour& hour);

}  // namespace cw::node::tenant

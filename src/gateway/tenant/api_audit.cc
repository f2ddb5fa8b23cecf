// The endpoint for the audit trail. It serves the provider too, if that names no tenant.

#include "control/protocol.h"
#include "gateway/tenant/api.h"

namespace cw::node {

using namespace tenant;

Status TenantApi::show_trail(Call& call) {
  pb::AuditQuery query;
  query.set_tenant(call.tenant);
  query.set_after(call.params.count("after", 0, INT64_MAX).value_or(0));
  if (Status valid = call.params.status(); !valid) return valid;

  const auto answer = [responder = call.responder](const Result<pb::AuditPage>& page, Nanos) {
    if (!page) return respond(*responder, page.error());
    Json json{{"entries", Json::array()}, {"more", page->more()}};
    for (const pb::AuditEntry& entry : page->entries()) {
      json["entries"].push_back({{"number", entry.number()},
                                 {"time", entry.time()},
                                 {"by", entry.by()},
                                 {"action", entry.action()},
                                 {"details", entry.details()}});
    }
    respond(*responder, json);
  };
  ledger_.read<pb::AuditPage>(call.share(), control::kControlGroup, control::kAudit, query, answer);
  return {};
}

}  // namespace cw::node

// The endpoint for a chain's hourly counts.

#include "gateway/tenant/api.h"
#include "ledger/history.h"

namespace cw::node {

using namespace tenant;

Status TenantApi::list_hours(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  pb::VerdictFilter period;
  call.params.period(period);
  pb::HourQuery query;
  query.set_chain(chain->id);
  query.set_from(
      std::max(ledger::hour_of(period.since()), call.params.cursor("cursor", chain->id).value_or(0)));
  query.set_to(ledger::hour_of(period.has_until() ? period.until() - 1 : kForever) + 1);
  if (Status valid = call.params.status(); !valid) return valid;

  const auto answer = [this, query, responder = call.responder](const Result<pb::HourList>& list,
                                                                Nanos asked_at) {
    if (!list) return respond(*responder, list.error());
    const uint64_t next = list->hours().empty() ? query.from() : list->hours().rbegin()->number() + 1;
    Json json{{"hours", Json::array()},
              {"cursor", format_cursor(query.chain(), next)},
              {"more", list->more()},
              {"expired", list->expired()},
              {"freshness",
               freshness_json(ledger_.complete_at(query.chain(), list->age(), asked_at), runtime_.now())}};
    for (const pb::Hour& hour : list->hours()) json["hours"].push_back(hour_json(hour));
    respond(*responder, json);
  };
  ledger_.read<pb::HourList>(call.share(), chain->group, ledger::kReadHours, query, answer);
  return {};
}

}  // namespace cw::node

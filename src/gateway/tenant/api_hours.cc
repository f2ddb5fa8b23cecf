// The endpoint for a chain's hourly counts.

#include "gateway/tenant/api.h"
#include "ledger/history.h"

namespace cw::node {

using namespace tenant;

namespace {

// Hours outlive the verdicts, and so the record of a loss. And a chain that a restore lost whole has none.
bool reaches_restore(const control::Directory& directory, const pb::VerdictQuery& query,
                     const VerdictRange& standing) {
  if (directory.restores().empty()) return standing.lost && query.from() == 0;
  const pb::VerdictFilter& period = query.filter();
  const Nanos since =
      period.durations().has_since() ? period.durations().since() + standing.least_offset : period.since();
  const uint64_t first = std::max(query.from(), standing.lost ? 0 : ledger::hour_of(since));
  return std::ranges::any_of(directory.restores(), [&](const pb::Restore& restore) {
    return first <= ledger::hour_of(restore.lost_until());
  });
}

}  // namespace

Status TenantApi::list_hours(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  pb::VerdictQuery query;
  query.set_chain(chain->id);
  call.params.period(*query.mutable_filter());
  query.set_from(call.params.cursor("cursor", chain->id).value_or(0));
  if (Status valid = call.params.status(); !valid) return valid;

  const auto answer = [this, query, responder = call.responder](const Result<HourRange>& hours) {
    if (!hours) return respond(*responder, hours.error());
    const pb::HourList& list = hours->list;
    // The last hour of all may still grow, so the cursor stays before it.
    const uint64_t next =
        list.hours().empty() ? query.from() : list.hours().rbegin()->number() + (list.more() ? 1 : 0);
    Json json{{"hours", Json::array()},
              {"cursor", format_cursor(query.chain(), next)},
              {"more", list.more()},
              {"expired", list.expired()},
              {"freshness", freshness_json(hours->standing.complete_at, runtime_.now())}};
    if (reaches_restore(directory_, query, hours->standing)) json["lost"] = true;
    if (const auto newest = replacement_of(directory_, query.chain())) json["replaced_by"] = *newest;
    for (const pb::Hour& hour : list.hours()) json["hours"].push_back(hour_json(hour));
    respond(*responder, json);
  };
  read_hours(ledger_, call.share(), chain->group, query, answer);
  return {};
}

}  // namespace cw::node

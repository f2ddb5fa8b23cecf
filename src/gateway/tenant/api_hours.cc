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

// A cursor has the hour to go on from, and where the chain's verdicts ended. One of release 0.5.0 has only
// the first.
Result<pb::VerdictQuery> parse_hours_cursor(QualifiedId chain, std::string_view text) {
  const size_t end = std::ranges::count(text, '.') == 2 ? text.rfind('.') : text.size();
  const auto hour = parse_cursor(chain, text.substr(0, end));
  if (!hour) return hour.error();
  pb::VerdictQuery query;
  query.set_from(*hour);
  if (end == text.size()) return query;
  const auto sequence = parse_count(text.substr(end + 1), 0, INT64_MAX);
  if (!sequence) return sequence.error();
  query.set_grown_from(*sequence);
  return query;
}

}  // namespace

Status TenantApi::list_hours(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  auto query =
      call.params.get("cursor", std::bind_front(parse_hours_cursor, *chain)).value_or(pb::VerdictQuery());
  query.set_chain(chain->id);
  call.params.period(*query.mutable_filter());
  if (Status valid = call.params.status(); !valid) return valid;

  const auto answer = [this, query, id = QualifiedId(*chain),
                       responder = call.responder](const Result<HourRange>& hours) {
    if (!hours) return respond(*responder, hours.error());
    const pb::HourList& list = hours->list;
    // The last hour of all may still grow, so the cursor stays before it.
    const uint64_t next =
        list.hours().empty() ? query.from() : list.hours().rbegin()->number() + (list.more() ? 1 : 0);
    Json json{{"hours", Json::array()},
              {"cursor", fmt::format("{}.{}", format_cursor(id, next), list.next_sequence())},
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

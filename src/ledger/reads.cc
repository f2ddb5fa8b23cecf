#include "ledger/reads.h"

#include <set>

#include "ledger/coverage.h"
#include "ledger/filter.h"
#include "ledger/incident_writer.h"

namespace cw::ledger {
namespace {

constexpr size_t kMaxFlowRowsScanned = 20'000;

void set_name(FlowId id, pb::FlowName& name) {
  name.set_log(id.log);
  name.set_flow(id.flow);
}

// The last position before any incident of a chain that the asker has not heard of.
uint64_t horizon_of(const Machine& machine, const pb::IncidentQuery& query, Rows& rows) {
  uint64_t horizon = machine.meta().incidents();
  if (!query.has_known_through()) return horizon;
  std::set<ChainId> asked;
  std::ranges::copy_if(query.chains(), std::inserter(asked, asked.end()),
                       [&](ChainId id) { return id > query.known_through(); });
  for (auto at = machine.chains().upper_bound(query.known_through()); at != machine.chains().end(); ++at) {
    const auto& [id, chain] = *at;
    if (chain.head().last_incident() <= query.after() || asked.contains(id)) continue;
    rows.scan(incident_key(id, query.after() + 1), incident_key(id, horizon + 1),
              [&](std::string_view key, std::string_view) {
                horizon = last_number(key) - 1;
                return false;
              });
  }
  return horizon;
}

}  // namespace

Result<pb::FlowList> read_flows(const Machine& machine, const pb::FlowQuery& query, Nanos now) {
  const FlowId after{query.after().log(), query.after().flow()};
  const int limit = static_cast<int>(std::clamp<uint32_t>(query.limit(), 1, kMaxReadFlows));
  pb::FlowList list;
  *list.mutable_last_seen() = query.after();
  size_t scanned = 0;
  Rows rows(machine.state());
  scan_flows(rows, query.chain(), after, {UINT64_MAX, UINT64_MAX}, [&](const FlowEntry& row) {
    if (query.has_after() && row.id == after) return true;
    list.set_more(list.flows_size() == limit || ++scanned > kMaxFlowRowsScanned);
    if (list.more()) return false;
    set_name(row.id, *list.mutable_last_seen());

    if (query.has_address() && !(row.connection && matches(query.address(), *row.connection))) return true;
    pb::FlowList::Flow& flow = *list.add_flows();
    *flow.mutable_name() = list.last_seen();
    flow.set_first_time(row.first_time);
    if (row.connection) flow.set_connection(pack(*row.connection));
    return true;
  });
  if (!rows.status()) return rows.status().error();
  list.set_age(machine.age(query.chain(), now));
  return list;
}

Result<pb::PollAnswer> read_news(const Machine& machine, const pb::PollQuery& query, Nanos now) {
  return machine.polls().answer(machine, query, now);
}

Result<pb::SummaryList> read_summaries(const Machine& machine, const pb::SummaryQuery& query, Nanos now) {
  pb::SummaryList list;
  for (const ChainId id : query.chains()) {
    const ChainList& chain = machine.chain(id);
    pb::SummaryList::Summary& summary = *list.add_chains();
    summary.set_verdicts(chain.next_sequence() - chain.head().skipped());
    *summary.mutable_total() = chain.head().total();
    *summary.mutable_recent() = recent_coverage(chain.head());
    summary.set_last_time(chain.head().last_time());
    summary.set_age(machine.age(id, now));
  }
  return list;
}

Result<pb::IncidentList> read_incidents(const Machine& machine, const pb::IncidentQuery& query, Nanos now) {
  const size_t limit = std::clamp<uint32_t>(query.limit(), 1, kMaxReadIncidents);
  if (query.after() > machine.meta().incidents())
    return fail(Code::kInvalid, "the cursor is past the last incident");
  pb::IncidentList list;
  uint64_t newest = query.after();
  std::map<uint64_t, std::string> chosen;  // By position.
  Rows rows(machine.state());
  const uint64_t horizon = horizon_of(machine, query, rows);
  for (const ChainId id : query.chains()) {
    const pb::ChainHead& head = machine.chain(id).head();
    list.add_ages(machine.age(id, now));
    if (head.expired_incident() > query.after()) list.set_expired(true);
    if (head.last_incident() > horizon) list.set_held_back(true);
    const uint64_t last = std::min(head.last_incident(), horizon);
    if (last <= query.after()) continue;
    newest = std::max(newest, last);
    rows.scan(incident_key(id, query.after() + 1), incident_key(id, last + 1), query.newest(),
              [&](std::string_view key, std::string_view value) {
                const auto added = chosen.emplace(last_number(key), value).first;
                if (chosen.size() <= limit) return true;
                const auto surplus = query.newest() ? chosen.begin() : std::prev(chosen.end());
                const bool kept = surplus != added;
                chosen.erase(surplus);
                list.set_more(!query.newest());
                return kept;
              });
  }
  for (const auto& [position, value] : chosen)
    rows.expect(list.add_incidents()->ParseFromString(value), "incident");
  if (!rows.status()) return rows.status().error();
  list.set_position(list.more() ? chosen.rbegin()->first : newest);
  return list;
}

}  // namespace cw::ledger

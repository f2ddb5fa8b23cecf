#include "ledger/reads.h"

#include "ledger/coverage.h"
#include "ledger/filter.h"
#include "ledger/incidents.h"
#include "ledger/period.h"

namespace cw::ledger {
namespace {

constexpr size_t kMaxFlowRowsScanned = 20'000;

void set_name(FlowId id, pb::FlowName& name) {
  name.set_log(id.log);
  name.set_flow(id.flow);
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
  const pb::ChainHead& head = machine.chain(query.chain()).head();
  list.set_expired(has_expired(head, pb::VerdictFilter()));
  list.set_lost(has_lost(head, pb::VerdictFilter(), list.age()));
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
    summary.set_skew(skew_of(machine.taggers_clock(chain, now), query.wall()));
    *summary.mutable_recent() = recent_coverage(chain.head(), query.wall() + summary.skew());
    *summary.mutable_latest() = latest_incidents(chain.head());
    summary.set_last_time(chain.head().last_time());
    summary.set_age(machine.age(id, now));
  }
  return list;
}

}  // namespace cw::ledger

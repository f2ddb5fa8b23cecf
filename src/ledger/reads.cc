#include "ledger/reads.h"

#include "ledger/coverage.h"
#include "ledger/incidents.h"
#include "ledger/period.h"

namespace cw::ledger {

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
    const Skew skew = machine.present_skew(chain, now, query.wall());
    if (skew.until - skew.since < kLeastSkew) summary.set_skew(skew.since);
    *summary.mutable_recent() = recent_coverage(chain.head(), query.wall() + skew.since);
    *summary.mutable_latest() = latest_incidents(chain.head());
    summary.set_last_time(chain.head().last_time());
    summary.set_age(machine.age(id, now));
  }
  return list;
}

}  // namespace cw::ledger

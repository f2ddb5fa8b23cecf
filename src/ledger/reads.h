#pragma once

#include "ledger/machine.h"

// The answers to reads. Each does a bounded amount of work, since it shares a thread with the group's
// writes. `now` is on the leader's clock.
namespace cw::ledger {

Result<pb::VerdictSlice> read_verdicts(const Machine& machine, const pb::VerdictQuery& query, Nanos now);
Result<pb::FlowList> read_flows(const Machine& machine, const pb::FlowQuery& query, Nanos now);
Result<pb::HourList> read_hours(const Machine& machine, const pb::VerdictQuery& query, Nanos now);
Result<pb::PollAnswer> read_news(const Machine& machine, const pb::PollQuery& query, Nanos now);
Result<pb::SummaryList> read_summaries(const Machine& machine, const pb::SummaryQuery& query, Nanos now);

// A read of incidents must learn where each chain's next one lies before it can give the first. For thousands
// of chains that takes many turns. What it learns stays true, since incidents only move to the end of the
// feed.
class IncidentSearch {
 public:
  IncidentSearch(pb::IncidentQuery query, Nanos asked_at);

  const pb::IncidentQuery& query() const { return query_; }
  Nanos asked_at() const { return asked_at_; }

  // The chains that it has yet to look into. Call step() until there are none.
  int left() const { return query_.chains_size() - static_cast<int>(bounds_.size()); }
  void step(const Machine& machine);

  Result<pb::IncidentList> answer(const Machine& machine, Nanos now) const;

 private:
  uint64_t no_bound() const { return query_.newest() ? UINT64_MAX : 0; }

  pb::IncidentQuery query_;
  Nanos asked_at_;
  std::vector<uint64_t>
      bounds_;  // For each chain: the read meets none of its incidents before this position.
};

// All of a search at once.
Result<pb::IncidentList> read_incidents(const Machine& machine, const pb::IncidentQuery& query, Nanos now);

}  // namespace cw::ledger

#pragma once

#include "ledger/machine.h"

// The answers to reads. Each does a bounded amount of work, since it shares a thread with the group's
// writes. `now` is on the leader's clock.
namespace cw::ledger {

Result<pb::VerdictSlice> read_verdicts(const Machine& machine, const pb::VerdictQuery& query, Nanos now);
Result<pb::FlowList> read_flows(const Machine& machine, const pb::FlowQuery& query, Nanos now);
Result<pb::PollAnswer> read_news(const Machine& machine, const pb::PollQuery& query, Nanos now);
Result<pb::SummaryList> read_summaries(const Machine& machine, const pb::SummaryQuery& query, Nanos now);
Result<pb::IncidentList> read_incidents(const Machine& machine, const pb::IncidentQuery& query, Nanos now);

}  // namespace cw::ledger

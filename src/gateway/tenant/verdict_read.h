#pragma once

#include "gateway/tenant/answers.h"

namespace cw::node::tenant {

// Every match in [from, to), in order.
struct VerdictRange {
  std::vector<NumberedVerdict> verdicts;
  uint64_t from = 0;
  uint64_t to = 0;
  bool more = false;     // Some of the range that was asked for has not been searched.
  bool expired = false;  // The search ran into verdicts that retention has erased.
  bool lost = false;     // A restore has lost some of that time.
  bool lost_within = false;
  bool cut_short = false;  // The chain is retired, and its list has lost its end.
  Nanos complete_at = kLongAgo;

  // A wall clock less this gateway's steady one: the lesser and the greater of its own and the leader's.
  // Either clock may be wrong, so whatever is vouched for by a date must hold on both.
  Nanos least_offset = 0;
  Nanos most_offset = 0;
};

using VerdictsDone = std::function<void(Result<VerdictRange>)>;

// Joins the ledger's slices until it has the query's limit, has searched the whole range, or has taken about
// a second.
void read_verdicts(LedgerAccess& ledger, const Share& share, uint32_t group, pb::VerdictQuery query,
                   VerdictsDone done);

// A period's hourly counts, and where the list that they were counted from stood just before.
struct HourRange {
  pb::HourList list;
  VerdictRange standing;  // It has no verdicts.
};

// `query` has a period, and may have the first hour that is wanted in `from`.
void read_hours(LedgerAccess& ledger, const Share& share, uint32_t group, pb::VerdictQuery query,
                std::function<void(Result<HourRange>)> done);

// What the ledger knows of one connection.
struct ConnectionRecord {
  bool pooled = false;  // It had no flow of its own in the query's time, so `verdicts` are the pool's.
  VerdictRange verdicts;
  VerdictRange findings;  // The newest verdicts of that time, in any flow, with a finding that may be of it.
};

// `query` has no scope.
void look_up(LedgerAccess& ledger, const Share& share, uint32_t group, const Connection& connection,
             pb::VerdictQuery query, std::function<void(Result<ConnectionRecord>)> done);

}  // namespace cw::node::tenant

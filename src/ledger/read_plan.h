#pragma once

#include <set>

#include "ledger/period.h"

namespace cw::ledger {

// Uses the indexes to say where in a chain's list the matches of a query can be. It looks at a bounded number
// of rows, and narrows the range to the part that those cover.
class ReadPlan {
 public:
  ReadPlan(const ChainList& chain, const pb::VerdictQuery& query, const ListPeriod& period, Rows& rows);

  uint64_t from() const { return from_; }
  uint64_t to() const { return to_; }

  // For each window that may hold a match, one or more of its sequence numbers.
  const std::set<uint64_t>& windows() const { return windows_; }

  // The window that holds a sequence number, with the tail if it is the open one.
  Zone window_at(uint64_t sequence) const;

  bool may_match(const Zone& page) const;

  // Checks all but the addresses.
  bool selects(const Verdict& verdict, uint64_t sequence) const;

 private:
  void find_by_zones();
  void find_flow(FlowId id);
  void find_flows_of(const Connection& connection);
  void find_findings_of(const Connection& connection);
  void stop_at(uint64_t sequence);

  const ChainList& chain_;
  const pb::VerdictFilter& filter_;
  const ListPeriod& period_;
  const bool backward_;
  Rows& rows_;
  uint64_t from_;
  uint64_t to_;
  std::set<uint64_t> windows_;
  std::set<FlowId> flows_;
  std::set<uint64_t> findings_;  // Sequence numbers.
};

}  // namespace cw::ledger

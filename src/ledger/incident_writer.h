#pragma once

#include "ledger/protocol.h"
#include "ledger/rows.h"

namespace cw::ledger {

inline constexpr int kMaxOpenFlowIncidents = 32;  // For each chain.
inline constexpr int kMaxIncidentFindings = 8;    // That name a connection.

// A verdict this long after an incident's last one begins a new incident.
inline constexpr Nanos kIncidentGap = 30 * kSecond;

inline RowKey incident_key(ChainId chain, uint64_t position) {
  return RowKey(Table::kIncident, chain) / position;
}

// Folds one append's verdicts into the chain's incidents. The open ones live in the head. An incident has one
// row, which moves to the end of the group's feed whenever it grows, so a reader that resumes misses nothing
// and a reader that starts late sees each incident once.
class IncidentWriter {
 public:
  IncidentWriter(ChainId chain, pb::ChainHead& head, pb::LedgerMeta& meta, raft::Batch& changes)
      : chain_(chain), head_(head), meta_(meta), changes_(changes) {}

  void add(const Verdict& verdict, uint64_t sequence);
  void finish();

 private:
  pb::Incident& incident_for(const Verdict& verdict, uint64_t sequence);
  pb::Incident* find_open(pb::Incident::Type type, const Verdict& verdict);
  void close(int index);
  void publish(pb::Incident& incident);

  ChainId chain_;
  pb::ChainHead& head_;
  pb::LedgerMeta& meta_;
  raft::Batch& changes_;
};

}  // namespace cw::ledger

#pragma once

#include "ledger/protocol.h"
#include "ledger/rows.h"
#include "ledger/time_index.h"

namespace cw::ledger {

inline constexpr int kMaxOpenFlowIncidents = 32;  // For each chain.
inline constexpr int kMaxIncidentFindings = 8;    // That name a connection.

// A chain has so many open incidents of findings at places of their own, and as many of lost coverage. As
// many more are each for a stage, whatever the instance. All further places share those of kElsewhere.
inline constexpr int kMaxOpenPlaces = 64;

// Once an incident's findings take this much, those at further places are summed under one name.
inline constexpr size_t kMaxIncidentBytes = 8 << 10;
inline constexpr std::string_view kElsewhere = "other places";

// A verdict this long after an incident's last one begins a new incident. A chain is idle when it has had no
// packets for as long.
inline constexpr Nanos kIncidentGap = 30 * kSecond;

// A function that lets nothing through is an incident once it has dropped this much, for this long.
inline constexpr uint64_t kLeastBlackoutPackets = 20;
inline constexpr Nanos kShortestBlackout = 2 * kSecond;

// A verdict's times may be any numbers at all.
inline bool is_gap(Nanos earlier, Nanos later, uint64_t longest = kIncidentGap) {
  return later > earlier && static_cast<uint64_t>(later) - static_cast<uint64_t>(earlier) > longest;
}

inline bool is_near(const pb::Incident& incident, Nanos time) {
  return std::abs(time / kSecond - incident.last_time() / kSecond) <= kIncidentGap / kSecond;
}

inline RowKey incident_key(ChainId chain, uint64_t position) {
  return RowKey(Table::kIncident, chain) / position;
}

// Whether a blackout waits for nothing but word that the chain is complete past it.
bool withholds_blackout(const pb::ChainHead& head);

// Folds one append's verdicts into the chain's incidents. The open ones live in the head. An incident has one
// row, which moves to the end of the group's feed whenever it grows, so a reader that resumes misses nothing
// and a reader that starts late sees each incident once.
//
// A stored append must give the same positions whenever it is applied again. So verdicts from a page of
// version 1 make incidents as they did then: one for all kinds of finding, and one for every restart. Those
// of version 2 keep the rules of their day for rates, blackouts and idle chains. So do appends with no
// `arrival` for blackouts, and they make an incident for each flow.
class IncidentWriter {
 public:
  IncidentWriter(ChainId chain, pb::ChainHead& head, pb::LedgerMeta& meta, raft::Batch& changes,
                 uint8_t page_version, std::optional<Arrival> arrival);

  // One that `is_late` comes long after other taggers' verdicts of its time, and shows no step of the clock.
  void add(const Verdict& verdict, uint64_t sequence, bool is_late = false);
  void finish();

  // The chain has been behind for the arrival's age, at that date, and its list ends at `sequence`.
  void add_stall(uint64_t sequence, Nanos date);

  // Tells the blackouts that were waiting only for later verdicts. `listed` is a time on the tagger's clock
  // by which every closed block has its verdict. Returns whether the head has changed.
  bool settle_blackouts(Nanos listed);
  bool settle_blackouts();  // By how far the chain was complete at the arrival, which is a tick's.

 private:
  void begin_keeping_times(const Verdict& first);
  void note_packets(const Verdict& verdict);
  void add_tampered(const Verdict& verdict, uint64_t sequence);
  void add_by_cause(const Verdict& verdict, uint64_t sequence);
  void add_by_flow(const Verdict& verdict, uint64_t sequence);
  void add_unverifiable(const Verdict& verdict, uint64_t sequence);
  void release_lost_ends(const Verdict& verdict, pb::Incident& incident);

  // In blackouts.cc.
  void watch_for_blackout(const Verdict& verdict, uint64_t sequence, bool is_late);
  void watch_silence(const Verdict& verdict, bool has_passed);
  bool is_probe(const Verdict& blocked) const;
  void note_pause(const Verdict& next, bool blocked);
  void forget_bursts(const Verdict& record);
  void hand_over_blackout(const Verdict& blocked);
  void join_bursts(Nanos listed);
  void note_parts(const Verdict& verdict, uint64_t sequence);
  void note_passage(const Verdict& verdict, bool proven);
  void note_blocked(const Verdict& verdict, uint64_t sequence, bool shows_service = true);
  void end_blackout(Nanos by);
  void close_ended_blackout();
  void watch_in_list_order(const Verdict& verdict, uint64_t sequence);

  // The place that a new cause's incident gets, if that is not its own. `is_open` is asked of each.
  std::optional<std::string> folded_place(const std::string& where, bool of_coverage, Nanos time,
                                          const std::function<bool(const std::string&)>& is_open);
  pb::Incident& incident_of_doubt(const Verdict& verdict, uint64_t sequence);
  pb::Incident& incident_of_cause(const Finding& finding, const Verdict& verdict, uint64_t sequence);
  pb::Incident& incident_for(const Verdict& verdict, uint64_t sequence, std::optional<Kind> kind);
  pb::Incident* find_open(pb::Incident::Type type, const Verdict& verdict, std::optional<Kind> kind);
  void begin(pb::Incident& incident, pb::Incident::Type type, const Verdict& verdict, uint64_t sequence);
  void grow(pb::Incident& incident, const Verdict& verdict, uint64_t sequence);
  void close(int index);
  void publish(pb::Incident& incident);
  void unpublish(pb::Incident& incident);  // Before it changes.

  ChainId chain_;
  pb::ChainHead& head_;
  pb::LedgerMeta& meta_;
  raft::Batch& changes_;
  const std::optional<Arrival> arrival_;
  const bool first_rules_;
  const bool third_rules_;
  const bool
      newest_rules_;  // The stamp's are 3. Under earlier ones, the limit on open incidents closes the oldest.
  bool any_withheld_;
  uint32_t parts_ = 0;  // Incidents that have begun with the present verdict.
};

}  // namespace cw::ledger

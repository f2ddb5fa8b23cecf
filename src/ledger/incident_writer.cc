#include "ledger/incident_writer.h"

#include <set>

#include "ledger/coverage.h"
#include "ledger/incidents.h"
#include "ledger/unknown_time.h"

namespace cw::ledger {
namespace {

// The position of an incident that has grown since its row was written.
constexpr uint64_t kUnpublished = 0;

// No verdict begins so many incidents.
constexpr uint32_t kFirstPartOfStalls = 1'000'000;

// Whether the verdict is of the incident's flow, or lost coverage for its cause.
bool concerns(const pb::Incident& incident, const Verdict& verdict) {
  if (incident.type() == pb::Incident::FLOW_TAMPERED) {
    return incident.flow() == verdict.flow && incident.log() == verdict.log;
  }
  return incident.type() == pb::Incident::MANY_FLOWS_TAMPERED ||
         (incident.reason() == static_cast<uint32_t>(verdict.reason) && incident.where() == verdict.where);
}

// What a tap's new log leaves in every chain's list, with traffic or without.
bool is_empty_gap(const Verdict& verdict) {
  return verdict.packets == 0 &&
         (verdict.reason == Reason::kTaggerRestarted || verdict.reason == Reason::kSettingsChanged ||
          verdict.reason == Reason::kTapBlind);
}

// The ends of a chain show that it was idle, but not what was injected and dropped between them. And a lost
// log leaves one record, which follows on from no other.
bool is_of_unwatched_point(const Verdict& verdict, const pb::Incident& incident) {
  const bool follows_on =
      verdict.first_time > incident.first_time() && verdict.first_time <= incident.last_time();
  return verdict.flow == kStrayFlow && verdict.reason == Reason::kTapBlind &&
         (verdict.where != "exit" || follows_on);
}

// "tagger[a]>fw[b]" is of "tagger>fw".
std::string stages_of(std::string where) {
  for (size_t open = 0; (open = where.find('[', open)) != std::string::npos;)
    where.erase(open, std::min(where.find(']', open), where.size()) - open + 1);
  return where;
}

using Entries = google::protobuf::RepeatedPtrField<pb::Incident::Finding>;

Entries::iterator find_entry(Kind kind, std::string_view where, std::string_view connection,
                             Entries& entries) {
  return std::find_if(entries.begin(), entries.end(), [&](const pb::Incident::Finding& known) {
    return known.kind() == static_cast<uint32_t>(kind) && known.where() == where &&
           known.connection() == connection;
  });
}

// Whether the incident can name one more place.
bool has_room(const pb::Incident& incident) {
  constexpr size_t kEntryBytes = 64;
  size_t bytes = 0;
  for (const pb::Incident::Finding& finding : incident.findings()) {
    bytes += kEntryBytes + finding.where().size();
    for (const pb::Incident::Finding& other : finding.others()) bytes += kEntryBytes + other.where().size();
  }
  return bytes < kMaxIncidentBytes;
}

// The entry of a list for a kind, place and connection. If the incident is full, it is one for the kind
// alone.
pb::Incident::Finding& entry_for(Kind kind, std::string_view where, std::string_view connection,
                                 Entries& entries, const pb::Incident& incident) {
  const auto known = find_entry(kind, where, connection, entries);
  if (known != entries.end()) return *known;
  if ((where != kElsewhere || !connection.empty()) && !has_room(incident))
    return entry_for(kind, kElsewhere, {}, entries, incident);
  pb::Incident::Finding& added = *entries.Add();
  added.set_kind(static_cast<uint32_t>(kind));
  added.set_where(std::string(where));
  added.set_connection(std::string(connection));
  return added;
}

// Past the limit, findings are summed by kind and place alone. A sum may be of any kind and place that one of
// its findings may be.
void add_finding(const Finding& finding, pb::Incident& incident) {
  Entries& all = *incident.mutable_findings();
  std::string connection = finding.connection ? pack(*finding.connection) : "";
  if (all.size() >= kMaxIncidentFindings &&
      find_entry(finding.kind, finding.where, connection, all) == all.end())
    connection.clear();
  pb::Incident::Finding& sum = entry_for(finding.kind, finding.where, connection, all, incident);
  sum.set_packets(sum.packets() + finding.packets + finding.sequels);
  for (const Alternative& other : finding.others)
    entry_for(other.kind, other.where, {}, *sum.mutable_others(), incident);
}

}  // namespace

IncidentWriter::IncidentWriter(ChainId chain, pb::ChainHead& head, pb::LedgerMeta& meta, raft::Batch& changes,
                               uint8_t page_version, std::optional<Arrival> arrival)
    : chain_(chain),
      head_(head),
      meta_(meta),
      changes_(changes),
      arrival_(arrival),
      first_rules_(page_version == 1),
      third_rules_(page_version >= 3),
      newest_rules_(arrival && arrival->rules >= 3),
      any_withheld_(std::ranges::any_of(head.open_incidents(), &pb::Incident::withheld)) {}

void IncidentWriter::add(const Verdict& verdict, uint64_t sequence, bool is_late) {
  if (!head_.has_latest()) begin_keeping_times(verdict);
  if (verdict.packets > 0 && !is_late) note_packets(verdict);
  parts_ = 0;
  if (verdict.outcome == Outcome::kTampered) add_tampered(verdict, sequence);
  if (verdict.outcome == Outcome::kUnverifiable) add_unverifiable(verdict, sequence);
  if (verdict.packets == 0 && verdict.outcome == Outcome::kUnverifiable && !verdict.intact)
    forget_bursts(verdict);
  if (verdict.packets == 0 || first_rules_) return;
  third_rules_ ? watch_for_blackout(verdict, sequence, is_late) : watch_in_list_order(verdict, sequence);
}

void IncidentWriter::add_stall(uint64_t sequence, Nanos date) {
  pb::Incident incident;
  incident.set_type(pb::Incident::STALLED);
  incident.set_chain(chain_);
  incident.set_first_sequence(sequence);
  incident.set_last_sequence(sequence - 1);  // It has no verdict. This may wrap.
  incident.set_part(kFirstPartOfStalls + head_.stalls());
  incident.set_first_time(date - arrival_->age * kMillisecond);
  incident.set_last_time(date);
  incident.set_complete_at(std::max<Nanos>(arrival_->complete_at(), 1));
  head_.set_stalls(head_.stalls() + 1);
  head_.set_stalled_at(arrival_->clock);
  if (!head_.has_latest()) begin_keeping_times({});
  publish(incident);
}

void IncidentWriter::begin_keeping_times(const Verdict& first) {
  const Nanos unsorted = std::max(head_.last_time(), first.last_time);
  head_.mutable_latest()->set_unsorted(head_.last_incident() > 0 ? unsorted : 0);
  if (packets_of(head_.total()) > 0) head_.set_last_packet_time(head_.last_time());
}

// A gap that seemed to be in an idle time is told after all if packets follow it closely.
void IncidentWriter::note_packets(const Verdict& verdict) {
  head_.set_last_packet_time(verdict.last_time);
  if (!std::exchange(any_withheld_, false)) return;
  for (int i = head_.open_incidents_size() - 1; i >= 0; --i) {
    pb::Incident& incident = *head_.mutable_open_incidents(i);
    if (!is_gap(incident.last_time(), verdict.first_time)) incident.set_withheld(false);
    if (incident.withheld()) close(i);
  }
}

void IncidentWriter::add_by_cause(const Verdict& verdict, uint64_t sequence) {
  for (const Finding& finding : verdict.findings) {
    pb::Incident& incident = incident_of_cause(finding, verdict, sequence);
    if (incident.blocks() == 0 || incident.last_sequence() != sequence) grow(incident, verdict, sequence);
    if (!concerns(incident, verdict)) incident.set_type(pb::Incident::MANY_FLOWS_TAMPERED);
    add_finding(finding, incident);
    note_heavy_drop(incident, recent_coverage(head_, head_.last_time()), *head_.mutable_latest());
  }
}

std::optional<std::string> IncidentWriter::folded_place(
    const std::string& where, bool of_coverage, Nanos time,
    const std::function<bool(const std::string&)>& is_open) {
  if (!newest_rules_ || head_.open_incidents_size() < kMaxOpenPlaces) return std::nullopt;
  int taken = 0;
  for (int i = head_.open_incidents_size() - 1; i >= 0; --i) {
    if (!is_near(head_.open_incidents(i), time)) {
      close(i);
    } else if ((head_.open_incidents(i).type() == pb::Incident::COVERAGE_LOST) == of_coverage) {
      ++taken;
    }
  }
  if (taken < kMaxOpenPlaces) return std::nullopt;
  std::string place = stages_of(where);
  if (!is_open(place) && taken >= 2 * kMaxOpenPlaces) is_open(place = kElsewhere);
  return place;
}

pb::Incident& IncidentWriter::incident_of_doubt(const Verdict& verdict, uint64_t sequence) {
  if (pb::Incident* own = find_open(pb::Incident::COVERAGE_LOST, verdict, {})) return *own;
  Verdict folded = verdict;
  const auto is_open = [&](const std::string& where) {
    folded.where = where;
    return find_open(pb::Incident::COVERAGE_LOST, folded, {}) != nullptr;
  };
  folded.where = folded_place(verdict.where, true, verdict.last_time, is_open).value_or(verdict.where);
  return incident_for(folded, sequence, {});
}

// A cause is one kind of deed at one place, whatever the flows. So a bypass cannot hide in a long run of
// losses, nor losses at one hop in those at another. Ordinary loss does not prolong an incident of heavy
// loss.
pb::Incident& IncidentWriter::incident_of_cause(const Finding& finding, const Verdict& verdict,
                                                uint64_t sequence) {
  const bool ordinary =
      finding.kind == Kind::kDrop && drop_rate(recent_coverage(head_, head_.last_time())) < kHeavyDropRate;
  auto& open = *head_.mutable_open_incidents();
  pb::Incident* found = nullptr;
  const auto is_open = [&](const std::string& where) {
    const auto match = std::ranges::find_if(open, [&](const pb::Incident& incident) {
      return incident.has_kind() && static_cast<Kind>(incident.kind()) == finding.kind &&
             incident.where() == where && incident.congestion() == finding.congestion &&
             incident.switched() == finding.switched && is_near(incident, verdict.last_time) &&
             !(ordinary && chain_drop_rate(incident) >= kHeavyDropRate);
    });
    if (match != open.end()) found = &*match;
    return found != nullptr;
  };
  if (is_open(finding.where)) return *found;
  const auto folded = folded_place(finding.where, false, verdict.last_time, is_open);
  if (found != nullptr) return *found;
  if (!newest_rules_ && open.size() >= kMaxOpenPlaces) close(0);

  pb::Incident& incident = *open.Add();
  begin(incident, pb::Incident::FLOW_TAMPERED, verdict, sequence);
  incident.set_kind(static_cast<uint32_t>(finding.kind));
  incident.set_where(folded.value_or(finding.where));
  incident.set_congestion(finding.congestion);
  incident.set_switched(finding.switched);
  return incident;
}

void IncidentWriter::add_by_flow(const Verdict& verdict, uint64_t sequence) {
  const auto kind_of = [&](const Finding& finding) {
    return first_rules_ ? std::nullopt : std::optional(finding.kind);
  };
  std::set<std::optional<Kind>> kinds;
  for (const Finding& finding : verdict.findings) kinds.insert(kind_of(finding));
  if (kinds.empty()) kinds.emplace();
  for (const std::optional<Kind> kind : kinds) {
    pb::Incident& incident = incident_for(verdict, sequence, kind);
    grow(incident, verdict, sequence);
    for (const Finding& finding : verdict.findings) {
      if (kind_of(finding) == kind) add_finding(finding, incident);
    }
    if (third_rules_)
      note_heavy_drop(incident, recent_coverage(head_, head_.last_time()), *head_.mutable_latest());
  }
}

void IncidentWriter::add_tampered(const Verdict& verdict, uint64_t sequence) {
  arrival_&& third_rules_ && !verdict.findings.empty() ? add_by_cause(verdict, sequence)
                                                       : add_by_flow(verdict, sequence);
  for (const Finding& finding : verdict.findings) {
    if (newest_rules_ && is_labelled(finding)) continue;
    const auto kind = static_cast<int>(finding.kind);
    while (meta_.found_at_size() <= kind) meta_.add_found_at(-1);
    meta_.set_found_at(kind, meta_.clock());
  }
}

void IncidentWriter::add_unverifiable(const Verdict& verdict, uint64_t sequence) {
  pb::Incident& incident = incident_of_doubt(verdict, sequence);
  const Nanos was_unknown_for = unknown_time_of(incident);
  const bool idle = head_.last_packet_time() == 0 || is_gap(head_.last_packet_time(), verdict.last_time);
  incident.set_withheld((incident.blocks() == 0 || incident.withheld()) && idle && is_empty_gap(verdict) &&
                        !first_rules_);
  // Traffic may have gone on into the gap, or have come and gone within a long one.
  const bool may_hide_traffic =
      is_gap(verdict.first_time, verdict.last_time) ||
      (head_.last_packet_time() != 0 && !is_gap(head_.last_packet_time(), verdict.first_time));
  if (third_rules_ && (may_hide_traffic || is_of_unwatched_point(verdict, incident)))
    incident.set_withheld(false);
  if (incident.withheld() && third_rules_) release_lost_ends(verdict, incident);
  any_withheld_ |= incident.withheld();
  grow(incident, verdict, sequence);
  if (!verdict.intact) incident.set_contents_unknown(true);
  if (verdict.open_ended) incident.set_open_ended(true);
  if (!newest_rules_ || verdict.intact) return;
  incident.set_unknown_for(std::max(was_unknown_for, add_unknown_time(verdict, incident.where(), head_)));
  if (verdict.suspect) {
    incident.set_suspect(true);
    incident.set_withheld(false);
  }
}

// The log of either end shows that a chain was idle. With both lost, nothing does.
void IncidentWriter::release_lost_ends(const Verdict& verdict, pb::Incident& incident) {
  const auto end_of = [](const pb::Incident& gap) {
    const auto reason = static_cast<Reason>(gap.reason());
    return reason == Reason::kTaggerRestarted                     ? -1
           : reason == Reason::kTapBlind && gap.where() == "exit" ? 1
                                                                  : 0;
  };
  for (pb::Incident& other : *head_.mutable_open_incidents()) {
    if (other.type() != pb::Incident::COVERAGE_LOST || end_of(incident) * end_of(other) >= 0) continue;
    if (is_gap(other.last_time(), verdict.first_time) || is_gap(verdict.last_time, other.first_time()))
      continue;
    other.set_withheld(false);
    incident.set_withheld(false);
  }
}

pb::Incident& IncidentWriter::incident_for(const Verdict& verdict, uint64_t sequence,
                                           std::optional<Kind> kind) {
  auto type =
      verdict.outcome == Outcome::kTampered ? pb::Incident::FLOW_TAMPERED : pb::Incident::COVERAGE_LOST;
  if (pb::Incident* open = find_open(type, verdict, kind)) return *open;

  // The pool and the strays always have room, so that a flood of flows cannot blur them.
  if (type == pb::Incident::FLOW_TAMPERED && (verdict.flow >= kFirstOwnFlow || newest_rules_) &&
      head_.open_incidents_size() >= kMaxOpenFlowIncidents) {
    type = pb::Incident::MANY_FLOWS_TAMPERED;
    if (pb::Incident* open = find_open(type, verdict, kind)) return *open;
  }
  if (!newest_rules_ && head_.open_incidents_size() >= kMaxOpenPlaces) close(0);

  pb::Incident& incident = *head_.add_open_incidents();
  begin(incident, type, verdict, sequence);
  if (kind) incident.set_kind(static_cast<uint32_t>(*kind));
  return incident;
}

// Closes the incident that the verdict concerns if the verdict does not continue it.
pb::Incident* IncidentWriter::find_open(pb::Incident::Type type, const Verdict& verdict,
                                        std::optional<Kind> kind) {
  for (int i = 0; i < head_.open_incidents_size(); ++i) {
    pb::Incident& incident = *head_.mutable_open_incidents(i);
    const auto its_kind =
        incident.has_kind() ? std::optional(static_cast<Kind>(incident.kind())) : std::nullopt;
    if (incident.type() != type || its_kind != kind || !concerns(incident, verdict)) continue;
    const bool consecutive =
        type != pb::Incident::FLOW_TAMPERED || verdict.block == incident.last_block() + 1;
    if (consecutive && is_near(incident, verdict.last_time)) return &incident;
    close(i);
    break;
  }
  return nullptr;
}

void IncidentWriter::begin(pb::Incident& incident, pb::Incident::Type type, const Verdict& verdict,
                           uint64_t sequence) {
  incident.set_type(type);
  incident.set_chain(chain_);
  incident.set_first_sequence(sequence);
  incident.set_part(parts_++);
  incident.set_log(verdict.log);
  incident.set_flow(verdict.flow);
  incident.set_first_block(verdict.block);
  incident.set_first_time(verdict.first_time);
  incident.set_last_time(verdict.last_time);
  incident.set_reason(static_cast<uint32_t>(verdict.reason));
  incident.set_where(verdict.where);
  if (arrival_) incident.set_complete_at(std::max(arrival_->complete_at(), head_.complete_at()));
}

void IncidentWriter::unpublish(pb::Incident& incident) {
  if (incident.position() != kUnpublished) changes_.erase(incident_key(chain_, incident.position()));
  incident.set_position(kUnpublished);
}

void IncidentWriter::grow(pb::Incident& incident, const Verdict& verdict, uint64_t sequence) {
  unpublish(incident);
  incident.set_last_sequence(sequence);
  incident.set_last_block(verdict.block);
  // A blackout's times are the function's, and not those at which packets came to a stalled tagger.
  const uint64_t waited = incident.type() == pb::Incident::BLACKOUT ? 0 : verdict.waits.first * kMicrosecond;
  incident.set_first_time(std::min(incident.first_time(), static_cast<Nanos>(verdict.first_time - waited)));
  incident.set_last_time(std::max(incident.last_time(), verdict.last_time));
  incident.set_blocks(incident.blocks() + 1);
  incident.set_packets(incident.packets() + verdict.packets);

  if (!third_rules_) return;
  // The chain is rated as of this verdict, however much later the rest of its append is. Tampering keeps the
  // worst rate that it has had.
  const pb::Coverage recent = recent_coverage(head_, head_.last_time());
  if (verdict.outcome != Outcome::kTampered || drop_rate(recent) >= chain_drop_rate(incident))
    *incident.mutable_chain_recent() = recent;
}

void IncidentWriter::finish() {
  for (pb::Incident& incident : *head_.mutable_open_incidents()) publish(incident);
  if (head_.has_ended_blackout()) publish(*head_.mutable_ended_blackout());
  if (head_.has_blackout()) publish(*head_.mutable_blackout());
  for (int i = head_.open_incidents_size() - 1; i >= 0; --i) {
    const pb::Incident& incident = head_.open_incidents(i);
    if (!incident.withheld() && !is_near(incident, head_.last_time())) close(i);
  }
}

void IncidentWriter::close(int index) {
  publish(*head_.mutable_open_incidents(index));
  head_.mutable_open_incidents()->DeleteSubrange(index, 1);
}

void IncidentWriter::publish(pb::Incident& incident) {
  if (incident.position() != kUnpublished || incident.withheld()) return;
  meta_.set_incidents(meta_.incidents() + 1);
  head_.set_last_incident(meta_.incidents());
  incident.set_position(meta_.incidents());
  if (arrival_) {
    incident.set_grew_at(arrival_->clock);
    head_.set_incident_at(arrival_->clock);
  }
  if (!third_rules_) {
    *incident.mutable_chain_recent() = recent_coverage(head_, head_.last_time());
    note_heavy_drop(incident, incident.chain_recent(), *head_.mutable_latest());
  }
  note_latest(incident, *head_.mutable_latest());
  incident.set_chain_latest(latest_of(head_.latest()));
  changes_.put(incident_key(chain_, incident.position()), incident.SerializeAsString());
}

}  // namespace cw::ledger

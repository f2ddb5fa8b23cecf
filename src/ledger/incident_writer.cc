#include "ledger/incident_writer.h"

#include "ledger/coverage.h"
#include "ledger/incidents.h"

namespace cw::ledger {
namespace {

// The position of an incident that has grown since its row was written.
constexpr uint64_t kUnpublished = 0;

bool is_near(const pb::Incident& incident, Nanos time) {
  return std::abs(time / kSecond - incident.last_time() / kSecond) <= kIncidentGap / kSecond;
}

// Whether the verdict is of the incident's flow, or lost coverage for its cause.
bool concerns(const pb::Incident& incident, const Verdict& verdict) {
  if (incident.type() == pb::Incident::FLOW_TAMPERED) {
    return incident.flow() == verdict.flow && incident.log() == verdict.log;
  }
  return incident.reason() == static_cast<uint32_t>(verdict.reason) && incident.where() == verdict.where;
}

// Past the limit, findings are summed by kind and place alone.
void add_finding(const Finding& finding, pb::Incident& incident) {
  auto& all = *incident.mutable_findings();
  const auto find = [&](const std::string& connection) {
    return std::ranges::find_if(all, [&](const pb::Incident::Finding& known) {
      return known.kind() == static_cast<uint32_t>(finding.kind) && known.connection() == connection &&
             known.where() == finding.where;
    });
  };
  std::string connection = finding.connection ? pack(*finding.connection) : "";
  if (all.size() >= kMaxIncidentFindings && find(connection) == all.end()) connection.clear();
  const auto known = find(connection);
  pb::Incident::Finding& sum = known == all.end() ? *all.Add() : *known;
  sum.set_kind(static_cast<uint32_t>(finding.kind));
  sum.set_where(finding.where);
  sum.set_connection(connection);
  sum.set_packets(sum.packets() + finding.packets);
}

}  // namespace

void IncidentWriter::add(const Verdict& verdict, uint64_t sequence) {
  if (!head_.has_latest()) {
    const Nanos unsorted = std::max(head_.last_time(), verdict.last_time);
    head_.mutable_latest()->set_unsorted(head_.last_incident() > 0 ? unsorted : 0);
  }
  if (verdict.outcome == Outcome::kClean) return;
  pb::Incident& incident = incident_for(verdict, sequence);
  if (incident.position() != kUnpublished) changes_.erase(incident_key(chain_, incident.position()));
  incident.set_position(kUnpublished);
  incident.set_last_sequence(sequence);
  incident.set_last_block(verdict.block);
  incident.set_first_time(std::min(incident.first_time(), verdict.first_time));
  incident.set_last_time(std::max(incident.last_time(), verdict.last_time));
  incident.set_blocks(incident.blocks() + 1);
  incident.set_packets(incident.packets() + verdict.packets);
  if (verdict.outcome == Outcome::kUnverifiable && !verdict.intact) incident.set_contents_unknown(true);
  if (verdict.open_ended) incident.set_open_ended(true);
  for (const Finding& finding : verdict.findings) add_finding(finding, incident);
}

pb::Incident& IncidentWriter::incident_for(const Verdict& verdict, uint64_t sequence) {
  auto type =
      verdict.outcome == Outcome::kTampered ? pb::Incident::FLOW_TAMPERED : pb::Incident::COVERAGE_LOST;
  if (pb::Incident* open = find_open(type, verdict)) return *open;

  // The pool and the strays always have room, so that a flood of flows cannot blur them.
  if (type == pb::Incident::FLOW_TAMPERED && verdict.flow >= kFirstOwnFlow &&
      head_.open_incidents_size() >= kMaxOpenFlowIncidents) {
    type = pb::Incident::MANY_FLOWS_TAMPERED;
    if (pb::Incident* open = find_open(type, verdict)) return *open;
  }
  if (head_.open_incidents_size() >= 2 * kMaxOpenFlowIncidents) close(0);

  pb::Incident& incident = *head_.add_open_incidents();
  incident.set_type(type);
  incident.set_chain(chain_);
  incident.set_first_sequence(sequence);
  incident.set_log(verdict.log);
  incident.set_flow(verdict.flow);
  incident.set_first_block(verdict.block);
  incident.set_first_time(verdict.first_time);
  incident.set_last_time(verdict.last_time);
  incident.set_reason(static_cast<uint32_t>(verdict.reason));
  incident.set_where(verdict.where);
  return incident;
}

// Closes the incident that the verdict concerns if the verdict does not continue it.
pb::Incident* IncidentWriter::find_open(pb::Incident::Type type, const Verdict& verdict) {
  for (int i = 0; i < head_.open_incidents_size(); ++i) {
    pb::Incident& incident = *head_.mutable_open_incidents(i);
    if (incident.type() != type || !concerns(incident, verdict)) continue;
    const bool consecutive =
        type != pb::Incident::FLOW_TAMPERED || verdict.block == incident.last_block() + 1;
    if (consecutive && is_near(incident, verdict.last_time)) return &incident;
    close(i);
    break;
  }
  return nullptr;
}

void IncidentWriter::finish() {
  for (pb::Incident& incident : *head_.mutable_open_incidents()) publish(incident);
  for (int i = head_.open_incidents_size() - 1; i >= 0; --i) {
    if (!is_near(head_.open_incidents(i), head_.last_time())) close(i);
  }
}

void IncidentWriter::close(int index) {
  publish(*head_.mutable_open_incidents(index));
  head_.mutable_open_incidents()->DeleteSubrange(index, 1);
}

void IncidentWriter::publish(pb::Incident& incident) {
  if (incident.position() != kUnpublished) return;
  meta_.set_incidents(meta_.incidents() + 1);
  head_.set_last_incident(meta_.incidents());
  incident.set_position(meta_.incidents());
  *incident.mutable_chain_recent() = recent_coverage(head_, head_.last_time());
  note_latest(incident, *head_.mutable_latest());
  incident.set_chain_latest(latest_of(head_.latest()));
  changes_.put(incident_key(chain_, incident.position()), incident.SerializeAsString());
}

}  // namespace cw::ledger

#include "ledger/incidents.h"

#include "ledger/acknowledgement.h"
#include "ledger/coverage.h"
#include "ledger/severity.h"

namespace cw::ledger {
namespace {

bool among(uint32_t types, IncidentType type) { return types == 0 || (types & bit_of(type)) != 0; }

}  // namespace

IncidentType type_of(const pb::Incident& incident) {
  if (incident.type() == pb::Incident::COVERAGE_LOST) return IncidentType::kCoverageLost;
  if (incident.type() == pb::Incident::BLACKOUT)
    return incident.only_probes() ? IncidentType::kAllBlocked : IncidentType::kBlackout;
  if (incident.type() == pb::Incident::STALLED) return IncidentType::kStalled;
  if (incident.congestion()) return IncidentType::kCongestion;
  if (incident.switched()) return IncidentType::kSwitched;
  const auto is_drop = [](const auto& finding) { return static_cast<Kind>(finding.kind()) == Kind::kDrop; };
  const bool only_drops = !incident.findings().empty() && std::ranges::all_of(incident.findings(), is_drop);
  return only_drops ? IncidentType::kDrop : IncidentType::kTampering;
}

double chain_drop_rate(const pb::Incident& incident) { return drop_rate(incident.chain_recent()); }

Nanos length_of(const pb::Incident& incident) {
  // Halved, since a verdict's times may be any numbers at all.
  return 2 * bounded(incident.last_time() / 2 - incident.first_time() / 2);
}

Nanos unknown_time_of(const pb::Incident& incident) {
  return incident.has_unknown_for()    ? incident.unknown_for()
         : incident.contents_unknown() ? length_of(incident)
                                       : 0;
}

bool matches(const pb::IncidentFilter& filter, IncidentType type) { return among(filter.types(), type); }

bool matches(const pb::IncidentFilter& filter, const pb::Incident& incident) {
  const IncidentType type = type_of(incident);
  if (type == IncidentType::kDrop && chain_drop_rate(incident) < filter.min_drop_rate()) return false;
  if (static_cast<uint32_t>(severity_of(incident)) < filter.least_severity()) return false;
  if (filter.unacknowledged() && acknowledgement_of(incident, filter.for_provider()) != nullptr) return false;
  if (filter.has_first_sequence() &&
      (incident.first_sequence() != filter.first_sequence() || incident.part() != filter.part())) {
    return false;
  }
  return matches(filter, type);
}

pb::LatestIncidents latest_incidents(const pb::ChainHead& head) {
  pb::LatestIncidents latest = head.latest();
  if (!head.has_latest() && head.last_incident() > 0) latest.set_unsorted(head.last_time());
  return latest;
}

void note_latest(const pb::Incident& incident, pb::LatestIncidents& latest) {
  const auto later = [&](Nanos known) { return std::max<Nanos>({known, incident.last_time(), 1}); };
  switch (type_of(incident)) {
    case IncidentType::kTampering:
      return latest.set_tampering(later(latest.tampering()));
    case IncidentType::kDrop:
      return latest.set_drop(later(latest.drop()));
    case IncidentType::kCoverageLost:
      if (incident.contents_unknown()) latest.set_contents_unknown(later(latest.contents_unknown()));
      return latest.set_coverage_lost(later(latest.coverage_lost()));
    case IncidentType::kBlackout:
      return latest.set_blackout(later(latest.blackout()));
    case IncidentType::kAllBlocked:
      return latest.set_all_blocked(later(latest.all_blocked()));
    case IncidentType::kCongestion:
      return latest.set_congestion(later(latest.congestion()));
    case IncidentType::kSwitched:
      return latest.set_switched(later(latest.switched()));
    case IncidentType::kStalled:
      return latest.set_stalled(later(latest.stalled()));
    case IncidentType::kSettingsChanged:
      return;
  }
}

void note_heavy_drop(const pb::Incident& incident, const pb::Coverage& recent, pb::LatestIncidents& latest) {
  if (type_of(incident) == IncidentType::kDrop && drop_rate(recent) >= kHeavyDropRate)
    latest.set_heavy_drop(std::max<Nanos>({latest.heavy_drop(), incident.last_time(), 1}));
}

void follow_clock_back(Nanos block_end, pb::LatestIncidents& latest) {
  constexpr Nanos kFar = 60 * kSecond;
  const auto within = [&](Nanos time) {
    if (block_end <= 0 || time <= block_end || time - block_end <= kFar) return time;
    latest.set_set_back_from(std::max(latest.set_back_from(), time));
    return block_end;
  };
  latest.set_tampering(within(latest.tampering()));
  latest.set_drop(within(latest.drop()));
  latest.set_heavy_drop(within(latest.heavy_drop()));
  latest.set_coverage_lost(within(latest.coverage_lost()));
  latest.set_contents_unknown(within(latest.contents_unknown()));
  latest.set_blackout(within(latest.blackout()));
  latest.set_all_blocked(within(latest.all_blocked()));
  latest.set_congestion(within(latest.congestion()));
  latest.set_switched(within(latest.switched()));
  latest.set_unsorted(within(latest.unsorted()));
}

Nanos latest_of(const pb::LatestIncidents& latest, uint32_t types) {
  const auto of = [&](IncidentType type, Nanos time) {
    return among(types, type) && time != 0 ? time : kLongAgo;
  };
  return std::max(
      {latest.unsorted() != 0 ? latest.unsorted() : kLongAgo,
       latest.set_back_from() != 0 ? latest.set_back_from() : kLongAgo,
       of(IncidentType::kTampering, latest.tampering()), of(IncidentType::kDrop, latest.drop()),
       of(IncidentType::kCoverageLost, latest.coverage_lost()),
       of(IncidentType::kBlackout, latest.blackout()), of(IncidentType::kAllBlocked, latest.all_blocked()),
       of(IncidentType::kCongestion, latest.congestion()), of(IncidentType::kStalled, latest.stalled()),
       of(IncidentType::kSwitched, latest.switched())});
}

}  // namespace cw::ledger

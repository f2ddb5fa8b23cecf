#include "node/tenant/incident_json.h"

#include "base/text.h"
#include "base/verdict_text.h"
#include "ledger/coverage.h"
#include "node/tenant/params.h"

namespace cw::node::tenant {
namespace {

bool is_drop(const pb::Incident::Finding& finding) {
  return static_cast<Kind>(finding.kind()) == Kind::kDrop;
}

void add_tampering(Json& json, const pb::Incident& incident) {
  if (incident.type() == pb::Incident::FLOW_TAMPERED) {
    json["flow"] = format_flow({incident.log(), incident.flow()});
    json["range"] = {incident.first_block(), incident.last_block()};
  }
  uint64_t dropped = 0;
  Json& findings = json["findings"] = Json::array();
  for (const pb::Incident::Finding& finding : incident.findings()) {
    findings.push_back({{"kind", name_of(static_cast<Kind>(finding.kind()))},
                        {"packets", finding.packets()},
                        {"where", finding.where()}});
    if (!finding.connection().empty())
      add_connection(findings.back(), ledger::unpack_connection(finding.connection()));
    if (is_drop(finding)) dropped += finding.packets();
  }
  json["dropped"] = dropped;
  json["drop_rate"] =
      static_cast<double>(dropped) / static_cast<double>(std::max({incident.packets(), dropped, 1UL}));
  json["chain_drop_rate"] = chain_drop_rate(incident);
}

void add_lost_coverage(Json& json, const pb::Incident& incident) {
  json["reason"] = name_of(static_cast<Reason>(incident.reason()));
  if (!incident.where().empty()) json["where"] = incident.where();
  json["contents"] = incident.contents_unknown() ? "unknown" : "intact";
  json["open_ended"] = incident.open_ended();
  json["chain_coverage"] = coverage_json(incident.chain_recent())["coverage"];
}

}  // namespace

std::string_view type_of(const pb::Incident& incident) {
  if (incident.type() == pb::Incident::COVERAGE_LOST) return "coverage_lost";
  return !incident.findings().empty() && std::ranges::all_of(incident.findings(), is_drop) ? "drop"
                                                                                           : "tampering";
}

double chain_drop_rate(const pb::Incident& incident) {
  const pb::Coverage& recent = incident.chain_recent();
  return static_cast<double>(recent.dropped()) /
         static_cast<double>(std::max({ledger::packets_of(recent), recent.dropped(), 1UL}));
}

Json incident_json(const pb::Chain& chain, const pb::Incident& incident) {
  Json json{{"id", format_cursor(chain.id(), incident.first_sequence())},
            {"type", type_of(incident)},
            {"chain", chain.name()},
            {"first_time", format_time(incident.first_time())},
            {"last_time", format_time(incident.last_time())},
            {"blocks", incident.blocks()},
            {"packets", incident.packets()}};
  incident.type() == pb::Incident::COVERAGE_LOST ? add_lost_coverage(json, incident)
                                                 : add_tampering(json, incident);
  return json;
}

Json incident_json(const pb::Chain& chain, const pb::SettingsChange& change) {
  return {{"id", fmt::format("{}.settings.{}", chain.id(), change.revision())},
          {"type", "settings_changed"},
          {"chain", chain.name()},
          {"first_time", format_time(change.time())},
          {"last_time", format_time(change.time())},
          {"settings_version", change.version()},
          {"change", change.what()}};
}

}  // namespace cw::node::tenant

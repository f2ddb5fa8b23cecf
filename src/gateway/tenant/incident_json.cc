#include "gateway/tenant/incident_json.h"

#include "base/text.h"
#include "base/verdict_text.h"
#include "gateway/tenant/incident_query.h"
#include "ledger/coverage.h"
#include "ledger/severity.h"

namespace cw::node::tenant {
namespace {

using ledger::chain_drop_rate;
using ledger::share;

bool is_drop(const pb::Incident::Finding& finding) {
  return static_cast<Kind>(finding.kind()) == Kind::kDrop;
}

std::string summarize_tampering(const pb::Incident& incident) {
  std::vector<Finding> findings;
  for (const pb::Incident::Finding& finding : incident.findings()) {
    const auto packets = static_cast<uint32_t>(std::min<uint64_t>(finding.packets(), UINT32_MAX));
    findings.push_back({static_cast<Kind>(finding.kind()), packets, finding.where()});
    if (!finding.connection().empty())
      findings.back().connection = ledger::unpack_connection(finding.connection());
    for (const pb::Incident::Finding& other : finding.others())
      findings.back().others.push_back({static_cast<Kind>(other.kind()), other.where()});
  }
  const std::string flow = format_flow({incident.log(), incident.flow()});
  std::string blocks = fmt::format("blocks {}-{} of {}", incident.first_block(), incident.last_block(), flow);
  if (incident.blocks() == 1) blocks = fmt::format("block {} of {}", incident.first_block(), flow);
  if (incident.type() != pb::Incident::FLOW_TAMPERED)
    blocks = fmt::format("{} blocks of many flows", incident.blocks());
  std::string text = fmt::format("{}, in {}", format_findings(findings), blocks);
  if (std::ranges::none_of(incident.findings(), is_drop)) return text;
  return fmt::format("{}; the chain lately lost {:.3g}% of its packets", text,
                     100 * chain_drop_rate(incident));
}

void add_tampering(Json& json, const pb::Incident& incident) {
  json["summary"] = summarize_tampering(incident);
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
    for (const pb::Incident::Finding& other : finding.others())
      findings.back()["or"].push_back(
          {{"kind", name_of(static_cast<Kind>(other.kind()))}, {"where", other.where()}});
    if (is_drop(finding)) dropped += finding.packets();
  }
  json["dropped"] = dropped;
  json["drop_rate"] = share(dropped, incident.packets());
  json["chain_drop_rate"] = chain_drop_rate(incident);
}

void add_lost_coverage(Json& json, const pb::Incident& incident) {
  const std::string_view reason = name_of(static_cast<Reason>(incident.reason()));
  const char* contents = incident.contents_unknown() ? "unknown" : "intact";
  const std::string extent = incident.open_ended()
                                 ? "the rest of a tagger's run"
                                 : fmt::format("{} packets in {} block{}", incident.packets(),
                                               incident.blocks(), incident.blocks() == 1 ? "" : "s");
  json["summary"] = fmt::format("{} unverifiable: {}{}{}, contents {}", extent, reason,
                                incident.where().empty() ? "" : " at ", incident.where(), contents);
  json["reason"] = reason;
  if (!incident.where().empty()) json["where"] = incident.where();
  json["contents"] = contents;
  json["open_ended"] = incident.open_ended();
  json["chain_coverage"] = coverage_json(incident.chain_recent())["coverage"];
}

void add_blackout(Json& json, const pb::Incident& incident) {
  json["summary"] =
      fmt::format("{} was passing traffic, then let none of {} packets through in {}", incident.where(),
                  incident.packets(),
                  format_duration((incident.last_time() - incident.first_time()) / kSecond * kSecond));
  json["where"] = incident.where();
}

}  // namespace

Json incident_json(const pb::Chain& chain, const pb::Incident& incident) {
  Json json{{"id", incident_id(incident)},
            {"type", kIncidentTypes.at(static_cast<size_t>(ledger::type_of(incident)))},
            {"severity", severity_name(ledger::severity_of(incident))},
            {"chain", chain.name()},
            {"chain_id", chain.id()},
            {"first_time", format_time(incident.first_time())},
            {"last_time", format_time(incident.last_time())},
            {"start", format_cursor(chain.id(), incident.first_sequence())},
            {"end", format_cursor(chain.id(), incident.last_sequence() + 1)},
            {"blocks", incident.blocks()},
            {"packets", incident.packets()}};
  if (incident.type() == pb::Incident::COVERAGE_LOST) {
    add_lost_coverage(json, incident);
  } else if (incident.type() == pb::Incident::BLACKOUT) {
    add_blackout(json, incident);
  } else {
    add_tampering(json, incident);
  }
  return json;
}

Json incident_json(const pb::Chain& chain, const pb::SettingsChange& change) {
  return {{"id", fmt::format("{}.settings.{}", chain.id(), change.revision())},
          {"type", "settings_changed"},
          {"severity", severity_name(ledger::Severity::kInfo)},
          {"chain", chain.name()},
          {"chain_id", chain.id()},
          {"first_time", format_time(change.time())},
          {"last_time", format_time(change.time())},
          {"summary", fmt::format("version {}: {}", change.version(), change.what())},
          {"settings_version", change.version()},
          {"change", change.what()}};
}

}  // namespace cw::node::tenant

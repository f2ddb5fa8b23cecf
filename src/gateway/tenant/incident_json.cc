#include "gateway/tenant/incident_json.h"

#include <fmt/ranges.h>

#include "base/text.h"
#include "base/verdict_text.h"
#include "gateway/tenant/incident_query.h"
#include "gateway/tenant/incident_taps.h"
#include "ledger/acknowledgement.h"
#include "ledger/coverage.h"
#include "ledger/severity.h"

namespace cw::node::tenant {
namespace {

using ledger::chain_drop_rate;
using ledger::share;

bool is_drop(const pb::Incident::Finding& finding) {
  return static_cast<Kind>(finding.kind()) == Kind::kDrop;
}

// Taps take a change within this time, by their own clocks.
constexpr Nanos kTimeToTakeSettings = 5 * kSecond;

bool is_under_present_settings(const pb::Chain& chain, const pb::Incident& incident) {
  return (chain.version() == 1 && chain.instances_version() == 0) ||
         (chain.changed_at() != 0 && incident.first_time() > chain.changed_at() + kTimeToTakeSettings);
}

// `settings` is null if they may have changed since.
bool may_select(const pb::Chain* settings, std::string_view name) {
  return settings == nullptr || std::ranges::any_of(settings->functions(), [&](const pb::Function& function) {
           return function.name() == name && !function.select().empty();
         });
}

// "altered between ids and the exit"
std::string deed_of(const pb::Incident::Finding& finding, const pb::Chain* settings) {
  const auto kind = static_cast<Kind>(finding.kind());
  if (kind == Kind::kReroute) {
    return fmt::format("sent around {}{}", fmt::join(split(finding.where(), ','), " and "),
                       may_select(settings, finding.where()) ? ", or to it against a selector" : "");
  }
  const char* done = kind == Kind::kDrop ? "dropped" : kind == Kind::kModify ? "altered" : "injected";
  std::vector<std::string_view> ends = split(finding.where(), '>');
  if (ends.size() != 2) return fmt::format("{} inside {}", done, finding.where());
  return fmt::format("{} between {} and {}", done, ends[0] == "tagger" ? "the entry" : ends[0],
                     ends[1] == "exit" ? "the exit" : ends[1]);
}

// The likeliest reading comes first.
std::string summarize_tampering(const pb::Incident& incident, const pb::Chain* settings) {
  std::map<std::string, uint64_t> deeds;
  std::set<std::string> connections;
  std::set<std::string> others;
  for (const pb::Incident::Finding& finding : incident.findings()) {
    deeds[deed_of(finding, settings)] += finding.packets();
    connections.insert(finding.connection());
    for (const pb::Incident::Finding& other : finding.others()) others.insert(deed_of(other, settings));
  }
  std::string text;
  for (const auto& [deed, packets] : deeds)
    text += fmt::format("{}{} packet{} {}", text.empty() ? "" : ", ", packets, packets == 1 ? "" : "s", deed);
  const bool one = connections.size() == 1 && !connections.begin()->empty();
  text += fmt::format(" ({})", one ? format_connection(ledger::unpack_connection(*connections.begin()))
                               : connections.size() > 1 ? "several connections"
                                                        : "connection unknown");
  if (!others.empty()) text += fmt::format("; or perhaps {}", fmt::join(others, ", or "));
  if (incident.congestion()) return text + "; a full queue there counted them";
  if (incident.switched()) return text + "; the switch there does that in its own job";
  if (std::ranges::none_of(incident.findings(), is_drop)) return text;
  return fmt::format("{}; the chain lately lost {:.3g}% of its packets", text,
                     100 * chain_drop_rate(incident));
}

void add_tampering(Json& json, const pb::Incident& incident, const pb::Chain* settings) {
  json["summary"] = summarize_tampering(incident, settings);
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
    if (incident.congestion()) findings.back()["congestion"] = true;
    if (incident.switched()) findings.back()["switched"] = true;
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

// A record of no packets stands for a time in which nobody counted them.
std::string extent_of(const pb::Incident& incident) {
  if (incident.open_ended() || incident.packets() == 0) return "an unknown number of packets";
  return fmt::format("{} packet{} in {} block{}", incident.packets(), incident.packets() == 1 ? "" : "s",
                     incident.blocks(), incident.blocks() == 1 ? "" : "s");
}

void add_lost_coverage(Json& json, const pb::Incident& incident) {
  const std::string_view reason = name_of(static_cast<Reason>(incident.reason()));
  const char* contents = incident.contents_unknown() ? "unknown" : "intact";
  json["summary"] =
      fmt::format("{} unverifiable: {}{}{}, contents {}{}", extent_of(incident), reason,
                  incident.where().empty() ? "" : " at ", incident.where(), contents,
                  incident.suspect() ? "; packets were missing or extra, beyond what that explains" : "");
  if (incident.suspect()) json["suspect"] = true;
  json["reason"] = reason;
  if (!incident.where().empty()) json["where"] = incident.where();
  json["contents"] = contents;
  json["open_ended"] = incident.open_ended();
  json["chain_coverage"] = coverage_json(incident.chain_recent())["coverage"];
}

void add_blackout(Json& json, const pb::Incident& incident) {
  const std::string what =
      fmt::format("let none of {} packets through in {}", incident.packets(),
                  format_duration((incident.last_time() - incident.first_time()) / kSecond * kSecond));
  json["summary"] = incident.only_probes()
                        ? fmt::format("{} {}: a scan, or a fault of the function", incident.where(), what)
                        : fmt::format("{} was passing traffic, then {}", incident.where(), what);
  json["where"] = incident.where();
}

void add_notes(Json& json, const pb::Incident& incident, bool for_provider) {
  std::vector all{&incident.acknowledgement(), &incident.provider_acknowledgement()};
  for (const pb::Incident::Acknowledgement& earlier : incident.earlier_notes()) all.push_back(&earlier);
  std::ranges::stable_sort(all, {}, &pb::Incident::Acknowledgement::time);
  const pb::Incident::Acknowledgement* holding = ledger::acknowledgement_of(incident, for_provider);
  for (const pb::Incident::Acknowledgement* each : all) {
    if (each != holding && each->by().empty() && each->note().empty()) continue;
    Json& place = each == holding ? json["acknowledged"] : json["other_notes"].emplace_back();
    place = {{"time", format_time(each->time())}, {"by", each->by()}, {"note", each->note()}};
    if (each->note_only() || !each->has_harm()) continue;
    place["seen_packets"] = each->harm();
    place["packets_since"] = std::max(ledger::harm_of(incident), each->harm()) - each->harm();
  }
}

}  // namespace

Json incident_json(const pb::Chain& chain, const pb::Incident& incident, bool for_provider) {
  Json json{{"id", incident_id(QualifiedId::of(chain), incident)},
            {"type", kIncidentTypes.at(static_cast<size_t>(ledger::type_of(incident)))},
            {"severity", severity_name(ledger::severity_of(incident))},
            {"chain", chain.name()},
            {"chain_id", chain.id()},
            {"first_time", format_time(incident.first_time())},
            {"last_time", format_time(incident.last_time())},
            {"start", format_cursor(QualifiedId::of(chain), incident.first_sequence())},
            {"end", format_cursor(QualifiedId::of(chain), incident.last_sequence() + 1)},
            {"blocks", incident.blocks()},
            {"packets", incident.packets()}};
  const pb::Chain* settings = is_under_present_settings(chain, incident) ? &chain : nullptr;
  if (settings != nullptr) json["settings_version"] = chain.version();
  if (incident.type() == pb::Incident::COVERAGE_LOST) {
    add_lost_coverage(json, incident);
  } else if (incident.type() == pb::Incident::BLACKOUT) {
    add_blackout(json, incident);
  } else if (incident.type() == pb::Incident::STALLED) {
    json["summary"] =
        fmt::format("the chain's verdicts fell behind, and had not caught up after {}",
                    format_duration((incident.last_time() - incident.first_time()) / kSecond * kSecond));
  } else {
    add_tampering(json, incident, settings);
  }
  if (for_provider && settings != nullptr) json["taps"] = taps_json(chain, incident);
  add_notes(json, incident, for_provider);
  return json;
}

Json incident_json(const pb::Chain& chain, const pb::SettingsChange& change) {
  Json json{{"id", fmt::format("{}.settings.{}", QualifiedId::of(chain).format(), change.revision())},
            {"type", "settings_changed"},
            {"severity", severity_name(ledger::Severity::kInfo)},
            {"chain", chain.name()},
            {"chain_id", chain.id()},
            {"first_time", format_time(change.time())},
            {"last_time", format_time(change.time())},
            {"summary", fmt::format("version {}: {}", change.version(), change.what())},
            {"settings_version", change.version()},
            {"change", change.what()}};
  if (!change.by().empty()) json["by"] = change.by();
  return json;
}

}  // namespace cw::node::tenant

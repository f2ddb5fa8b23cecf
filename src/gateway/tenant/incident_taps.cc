#include "gateway/tenant/incident_taps.h"

#include "base/stages.h"
#include "base/text.h"

namespace cw::node::tenant {
namespace {

// "a>b" is a link. A reroute's "a,b" is two functions, or one with a comma in its name.
std::set<std::string_view> stops_named(const pb::Incident& incident) {
  std::set<std::string_view> stops;
  const auto add = [&](std::string_view where, char separator) {
    stops.insert(where);
    for (const std::string_view stop : split(where, separator)) stops.insert(stop);
  };
  add(incident.where(), '>');
  for (const pb::Incident::Finding& finding : incident.findings())
    add(finding.where(), static_cast<Kind>(finding.kind()) == Kind::kReroute ? ',' : '>');
  return stops;
}

}  // namespace

Json taps_json(const pb::Chain& settings, const pb::Incident& incident) {
  const std::set<std::string_view> stops = stops_named(incident);
  Json taps = Json::array();
  for (int stage = 0; stage <= exit_stage(settings); ++stage) {
    const std::string stop = stage == 0                      ? "tagger"
                             : stage == exit_stage(settings) ? "exit"
                                                             : settings.functions(stage - 1).name();
    for (const pb::Tap* tap : taps_at(settings, stage)) {
      const std::string instance = tap->name().empty() ? stop : fmt::format("{}[{}]", stop, tap->name());
      if (!stops.contains(stop) && !stops.contains(instance)) continue;
      Json& json = taps.emplace_back(Json{{"at", instance}, {"node", tap->node()}});
      if (const auto address = parse_host_port(tap->rpc_address())) json["server"] = address->host;
      for (const std::string& point : tap->points()) json["points"].push_back(point);
      for (const std::string& point : tap->return_points()) json["return_points"].push_back(point);
    }
  }
  return taps;
}

}  // namespace cw::node::tenant

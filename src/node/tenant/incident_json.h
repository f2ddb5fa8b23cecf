#pragma once

#include "node/tenant/answers.h"

namespace cw::node::tenant {

inline constexpr auto kIncidentTypes =
    std::to_array<std::string_view>({"tampering", "drop", "coverage_lost", "settings_changed"});

// "drop" is tampering in which nothing else was found.
std::string_view type_of(const pb::Incident& incident);

// The share of the chain's recent packets that were dropped, when the incident last grew.
double chain_drop_rate(const pb::Incident& incident);

Json incident_json(const pb::Chain& chain, const pb::Incident& incident);
Json incident_json(const pb::Chain& chain, const pb::SettingsChange& change);

}  // namespace cw::node::tenant

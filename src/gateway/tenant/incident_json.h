#pragma once

#include "gateway/tenant/answers.h"

namespace cw::node::tenant {

Json incident_json(const pb::Chain& chain, const pb::Incident& incident, bool for_provider);
Json incident_json(const pb::Chain& chain, const pb::SettingsChange& change);

}  // namespace cw::node::tenant

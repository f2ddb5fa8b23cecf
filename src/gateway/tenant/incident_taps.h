#pragma once

#include "gateway/tenant/answers.h"

namespace cw::node::tenant {

// The nodes, servers and points of the taps that an incident's places name: both ends of a link, or a
// function's witness. A place that names no instance has all of its stage's. For the provider's eyes only.
Json taps_json(const pb::Chain& settings, const pb::Incident& incident);

}  // namespace cw::node::tenant

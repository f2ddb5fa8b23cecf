#pragma once

#include "gateway/tenant/answers.h"

namespace cw::node::tenant {

// An answer of GET /v1/chains in Prometheus's text format. A figure that the answer lacks has no sample.
std::string chain_metrics(const Json& answer);

}  // namespace cw::node::tenant

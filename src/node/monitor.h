#pragma once

#include "io/http.h"
#include "io/net_runtime.h"
#include "node/roles/service.h"
#include "node/settings.h"

namespace cw::node {

// A node's /metrics and /healthz. They name no tenant or chain, so they need no token. The arguments must
// outlive the router.
http::Router monitor_routes(const NodeSettings& node, const io::NetRuntime& runtime, Service& service);

}  // namespace cw::node

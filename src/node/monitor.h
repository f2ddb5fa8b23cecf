#pragma once

#include "net/http.h"
#include "net/net_runtime.h"
#include "node/roles/service.h"
#include "setup/settings.h"

namespace cw::node {

// A node's /metrics and /healthz. They name no tenant or chain, so they need no token. The arguments must
// outlive the router.
http::Router monitor_routes(const NodeSettings& node, const io::NetRuntime& runtime, Service& service);

}  // namespace cw::node

#pragma once

#include "gateway/operator/api.h"
#include "gateway/tenant/api.h"

namespace cw::node {

// The endpoints under /v1/destinations, with which a tenant says where its incidents are pushed, and those
// under /v1/operator/destinations, with which the provider says where everyone's are.
void add_push_routes(http::Router& router, const control::Directory& directory, TenantApi& reads,
                     OperatorApi& changes);

}  // namespace cw::node

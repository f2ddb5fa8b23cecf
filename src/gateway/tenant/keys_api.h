#pragma once

#include "gateway/operator/api.h"
#include "gateway/tenant/api.h"

namespace cw::node {

// The endpoints for named keys. They serve the provider too, if it names no tenant.
void add_key_routes(http::Router& router, Runtime& runtime, const control::Directory& directory,
                    TenantApi& reads, OperatorApi& changes);

}  // namespace cw::node

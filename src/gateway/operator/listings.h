#pragma once

#include "base/result.h"
#include "control/directory.h"
#include "operator.pb.h"

namespace cw::node {

// One page of the chains whose ids follow `after`: those of `tenant`, or all if that is empty.
pb::ChainList list_chains(const control::Directory& directory, const std::string& tenant, ChainId after,
                          bool with_removed);

pb::TenantList list_tenants(const control::Directory& directory);

std::string format_retention(Nanos retention);
Result<Nanos> parse_retention(std::string_view text);

}  // namespace cw::node

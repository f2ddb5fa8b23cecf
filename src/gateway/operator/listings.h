#pragma once

#include "base/result.h"
#include "control/directory.h"
#include "operator.pb.h"

namespace cw::node {

// One page of the chains whose ids follow `after`: those of `tenant`, or all if that is empty.
pb::ChainList list_chains(const control::Directory& directory, const std::string& tenant, ChainId after,
                          bool with_removed);

Result<const pb::ChainRecord*> find_live_chain(const control::Directory& directory,
                                               const pb::ChainName& name);

pb::TenantList list_tenants(const control::Directory& directory);

std::string format_retention(Nanos retention);
Result<Nanos> parse_retention(std::string_view text);

// What holds for that tenant, or for the cluster if it is empty.
Result<pb::Retention> show_retention(const control::Directory& directory, const std::string& tenant);

// `change` has its tenant already.
Status read_retention(const pb::Retention& body, pb::RetentionChange& change);

}  // namespace cw::node

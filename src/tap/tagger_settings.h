#pragma once

#include <string_view>

#include "base/key.h"
#include "base/verdict.h"
#include "chain.pb.h"

// Settings for a chain that no controller made, as for a capture file or a simulation.
namespace cw::tap {

// All that a tagger needs, at the defaults.
pb::Chain default_chain(ChainId id, const Key& key);

// "auto", "connection" or "chain".
Result<pb::FlowPolicy> parse_flow_policy(std::string_view name);

}  // namespace cw::tap

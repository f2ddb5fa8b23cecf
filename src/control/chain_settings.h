#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"

// Between a chain as the operator writes it and as taps get it.
namespace cw::control {

// Gives null for an unknown name.
using FindNode = std::function<const pb::NodeSpec*(const std::string& name)>;

// Fills in defaults and the taps' addresses, but no id, version or key. `spec` must have passed check_chain.
Result<pb::Chain> resolve(const pb::ChainSpec& spec, const FindNode& find_node);

// The chain without its key, and with the present addresses of the taps that are found.
pb::Chain readdressed(pb::Chain chain, const FindNode& find_node);

pb::ChainSpec spec_of(const pb::Chain& chain);

// What differs, in words for the chain's tenant, or "" if nothing does. Ids, versions and keys are ignored.
std::string describe_change(const pb::Chain& before, const pb::Chain& after);

// A delay too long for the field is kept as one that check_chain refuses.
void set_max_delay(pb::ChainSpec& spec, Nanos delay);

std::string_view carries_name(pb::Carries carries);
Result<pb::Carries> parse_carries(std::string_view name);

std::string_view policy_name(pb::FlowPolicy policy);
Result<pb::FlowPolicy> parse_policy(std::string_view name);

}  // namespace cw::control

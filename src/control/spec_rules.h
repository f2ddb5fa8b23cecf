#pragma once

#include <string_view>

#include "base/result.h"
#include "control.pb.h"
#include "control/limits.h"

// The rules that specs must meet whatever the cluster holds.
namespace cw::control {

// Ends the refusal of a point at which a removed chain's last packets are still being judged.
inline constexpr std::string_view kPointIsClosing =
    "which is still closing. The point is free once its taps have heard that it has closed, or have been "
    "removed";

std::string_view role_name(pb::NodeSpec::Role role);

// A name is any text of 1 to `most_bytes` bytes without control characters, except "." and "..", which
// cannot stand in a URL. `what` is for the error, such as "tenant".
Status check_name(std::string_view what, std::string_view name, size_t most_bytes = kMaxNameBytes);

// Also refuses two specs with one name, and two chains with one VNI.
Status check_specs(const pb::ApplySpecs& specs);
Status check_chain(const pb::ChainSpec& chain);

// No function may change whether a packet fits a selector of the chain's. Those are well formed.
Status check_fixed_selection(const pb::ChainSpec& chain, bool with_exceptions);

// The part of check_chain that concerns one tap of a stage (base/stages.h).
Status check_instance(const pb::ChainSpec& chain, int stage, const pb::InstanceSpec& instance);

// And the part that concerns a function's `allow`.
Status check_allowances(const pb::FunctionSpec& function);

// Puts the chain's name in front of the cause.
Error about_chain(const pb::ChainSpec& chain, const Error& cause);

}  // namespace cw::control

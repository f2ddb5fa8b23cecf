#include "control/chain_settings.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "base/permissions.h"
#include "base/text.h"
#include "control/limits.h"
#include "control/spec_rules.h"

namespace cw::control {
namespace {

Status resolve_tap(const std::string& name, pb::NodeSpec::Role role, const FindNode& find_node,
                   pb::Tap& tap) {
  const pb::NodeSpec* node = find_node(name);
  if (node == nullptr) {
    return fail(Code::kInvalid, "there is no node '{}'; start the {} first", name, role_name(role));
  }
  if (node->role() != role) {
    return fail(Code::kInvalid, "node '{}' has the role {}, not {}", name, role_name(node->role()),
                role_name(role));
  }
  tap.set_node(name);
  tap.set_rpc_address(node->rpc_address());
  tap.set_packet_address(node->packet_address());
  return {};
}

void send_via(const std::string& address, pb::Tap& tap) {
  if (address.empty()) return;
  tap.set_packet_address(address);
  tap.set_indirect(true);
}

std::string via_of(const pb::Tap& tap) { return tap.indirect() ? tap.packet_address() : ""; }

const pb::Function* find_function(const pb::Chain& chain, const std::string& name) {
  const auto found = std::ranges::find(chain.functions(), name, &pb::Function::name);
  return found == chain.functions().end() ? nullptr : &*found;
}

void describe_functions(const pb::Chain& before, const pb::Chain& after, std::vector<std::string>& changes) {
  std::vector<std::string> old_order;
  for (const pb::Function& function : before.functions()) {
    if (find_function(after, function.name()) != nullptr) {
      old_order.push_back(function.name());
    } else {
      changes.push_back(fmt::format("function '{}' removed", function.name()));
    }
  }
  std::vector<std::string> new_order;
  for (const pb::Function& function : after.functions()) {
    const pb::Function* old = find_function(before, function.name());
    if (old == nullptr) {
      changes.push_back(fmt::format("function '{}' inserted", function.name()));
      continue;
    }
    new_order.push_back(function.name());
    const auto right = [&](std::string_view verb, bool had, bool has) {
      if (had == has) return;
      changes.push_back(
          fmt::format("function '{}' may {} {}", function.name(), has ? "now" : "no longer", verb));
    };
    right("drop", old->may_drop(), function.may_drop());
    right("send", old->may_send(), function.may_send());
    for (const Permissions one : {kNat, kNormalize, kReject}) {
      right(one == kNat ? "translate addresses" : permission_names(one).front(),
            (permissions_of(*old) & one) != 0, (permissions_of(function) & one) != 0);
    }
    if (old->address() != function.address() || !std::ranges::equal(old->instances(), function.instances()) ||
        old->witness().SerializeAsString() != function.witness().SerializeAsString()) {
      changes.push_back(fmt::format("function '{}' moved", function.name()));
    }
  }
  if (old_order != new_order) changes.emplace_back("functions reordered");
}

}  // namespace

Result<pb::Chain> resolve(const pb::ChainSpec& spec, const FindNode& find_node) {
  pb::Chain chain;
  chain.set_name(spec.name());
  chain.set_tenant(spec.tenant());
  chain.set_vni(spec.vni());
  chain.set_flows(spec.flows());
  chain.set_max_delay_us(spec.has_max_delay_us() ? spec.max_delay_us() : kMaxDelayUs.usual);
  chain.set_mac_bits(spec.has_mac_bits() ? spec.mac_bits() : kMacBits.usual);
  chain.set_no_link_talk(spec.has_link_talk() && !spec.link_talk());
  chain.set_egress_address(spec.egress_address());

  Status found = resolve_tap(spec.tagger(), pb::NodeSpec::TAGGER, find_node, *chain.mutable_tagger());
  for (const pb::FunctionSpec& wanted : spec.functions()) {
    pb::Function& function = *chain.add_functions();
    function.set_name(wanted.name());
    function.set_address(wanted.address());
    function.set_may_drop(wanted.may_drop());
    function.set_may_send(wanted.may_send());
    *function.mutable_allow() = wanted.allow();
    *function.mutable_instances() = wanted.instances();
    const std::vector<std::string> allowed = permission_names(permissions_of(function));
    function.mutable_allow()->Assign(allowed.begin(), allowed.end());
    if (found)
      found = resolve_tap(wanted.witness(), pb::NodeSpec::WITNESS, find_node, *function.mutable_witness());
    send_via(wanted.via(), *function.mutable_witness());
    *function.mutable_witness()->mutable_points() = wanted.enters();
    *function.mutable_witness()->mutable_return_points() = wanted.leaves();
  }
  if (found) found = resolve_tap(spec.exit(), pb::NodeSpec::EXIT, find_node, *chain.mutable_exit());
  send_via(spec.exit_via(), *chain.mutable_exit());
  *chain.mutable_tagger()->mutable_points() = spec.tagger_at();
  *chain.mutable_exit()->mutable_points() = spec.exit_at();
  if (!found) return about_chain(spec, found.error());
  return chain;
}

pb::Chain readdressed(pb::Chain chain, const FindNode& find_node) {
  const auto readdress = [&](pb::Tap& tap) {
    const pb::NodeSpec* node = find_node(tap.node());
    if (node == nullptr) return;
    tap.set_rpc_address(node->rpc_address());
    if (!tap.indirect()) tap.set_packet_address(node->packet_address());
  };
  readdress(*chain.mutable_tagger());
  for (pb::Function& function : *chain.mutable_functions()) readdress(*function.mutable_witness());
  readdress(*chain.mutable_exit());
  chain.clear_key();
  return chain;
}

pb::ChainSpec spec_of(const pb::Chain& chain) {
  pb::ChainSpec spec;
  spec.set_tenant(chain.tenant());
  spec.set_name(chain.name());
  spec.set_vni(chain.vni());
  spec.set_tagger(chain.tagger().node());
  spec.set_exit(chain.exit().node());
  spec.set_exit_via(via_of(chain.exit()));
  *spec.mutable_tagger_at() = chain.tagger().points();
  *spec.mutable_exit_at() = chain.exit().points();
  spec.set_egress_address(chain.egress_address());
  spec.set_flows(chain.flows());
  spec.set_max_delay_us(chain.max_delay_us());
  spec.set_mac_bits(chain.mac_bits());
  if (chain.no_link_talk()) spec.set_link_talk(false);
  for (const pb::Function& function : chain.functions()) {
    pb::FunctionSpec& added = *spec.add_functions();
    added.set_name(function.name());
    added.set_witness(function.witness().node());
    added.set_via(via_of(function.witness()));
    added.set_address(function.address());
    added.set_may_drop(function.may_drop());
    added.set_may_send(function.may_send());
    *added.mutable_allow() = function.allow();
    *added.mutable_instances() = function.instances();
    *added.mutable_enters() = function.witness().points();
    *added.mutable_leaves() = function.witness().return_points();
  }
  return spec;
}

std::string describe_change(const pb::Chain& before, const pb::Chain& after) {
  std::vector<std::string> changes;
  describe_functions(before, after, changes);
  const auto compare = [&](std::string_view setting, const auto& old_value, const auto& new_value) {
    if (old_value != new_value) changes.push_back(fmt::format("{} set to {}", setting, new_value));
  };
  compare("vni", before.vni(), after.vni());
  compare("flows", policy_name(before.flows()), policy_name(after.flows()));
  compare("max_delay", format_duration(before.max_delay_us() * kMicrosecond),
          format_duration(after.max_delay_us() * kMicrosecond));
  compare("mac_bits", before.mac_bits(), after.mac_bits());
  compare("link_talk", !before.no_link_talk(), !after.no_link_talk());
  if (before.tagger().SerializeAsString() != after.tagger().SerializeAsString()) {
    changes.emplace_back("tagger moved");
  }
  if (before.exit().SerializeAsString() != after.exit().SerializeAsString())
    changes.emplace_back("exit moved");
  if (before.egress_address() != after.egress_address()) changes.emplace_back("egress moved");
  return fmt::format("{}", fmt::join(changes, ", "));
}

void set_max_delay(pb::ChainSpec& spec, Nanos delay) {
  spec.set_max_delay_us(std::min<Nanos>(delay / kMicrosecond, UINT32_MAX));
}

std::string_view policy_name(pb::FlowPolicy policy) {
  return policy == pb::FLOWS_CONNECTION ? "connection" : policy == pb::FLOWS_CHAIN ? "chain" : "auto";
}

Result<pb::FlowPolicy> parse_policy(std::string_view name) {
  for (const pb::FlowPolicy policy : {pb::FLOWS_AUTO, pb::FLOWS_CONNECTION, pb::FLOWS_CHAIN}) {
    if (name == policy_name(policy)) return policy;
  }
  return fail(Code::kInvalid, "flows must be auto, connection or chain, not '{}'", name);
}

}  // namespace cw::control

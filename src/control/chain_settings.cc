#include "control/chain_settings.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "base/legs.h"
#include "base/permissions.h"
#include "base/text.h"
#include "control/instances.h"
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

using Taps = google::protobuf::RepeatedPtrField<pb::Tap>;

Status resolve_stage(const std::vector<pb::InstanceSpec>& instances, pb::NodeSpec::Role role,
                     const FindNode& find_node, pb::Tap& first, Taps& more) {
  for (uint32_t number = 0; const pb::InstanceSpec& instance : instances) {
    pb::Tap& tap = number == 0 ? first : *more.Add();
    if (Status found = resolve_tap(instance.node(), role, find_node, tap); !found) return found;
    tap.set_instance(number++);
    tap.set_name(instance.name());
    *tap.mutable_points() = role == pb::NodeSpec::WITNESS ? instance.enters() : instance.at();
    *tap.mutable_return_points() = instance.leaves();
  }
  return {};
}

// Returns false if the stage was not written as a list.
bool list_instances(const pb::Chain& chain, int stage, auto& instances) {
  for (const pb::Tap* tap : taps_at(chain, stage)) {
    if (tap->name().empty()) return false;
    pb::InstanceSpec& instance = *instances.Add();
    instance.set_name(tap->name());
    instance.set_node(tap->node());
    const bool is_end = stage == 0 || stage == exit_stage(chain);
    *(is_end ? instance.mutable_at() : instance.mutable_enters()) = tap->points();
    *instance.mutable_leaves() = tap->return_points();
  }
  return true;
}

// Those for all packets come first, in a fixed order.
void set_allowances(const pb::FunctionSpec& wanted, pb::Function& function) {
  Permissions for_all = 0;
  std::vector<std::string> others;
  for (const std::string& text : wanted.allow()) {
    if (const Result<Permissions> plain = parse_permission(text)) {
      for_all |= *plain;
    } else {
      others.push_back(text);
    }
  }
  for (const auto& texts : {permission_names(for_all), others})
    function.mutable_allow()->Add(texts.begin(), texts.end());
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

std::string selection(const auto& selectors) {
  return selectors.empty() ? "all traffic" : fmt::format("'{}'", fmt::join(selectors, "', '"));
}

void describe_stage(const pb::Chain& before, int old_stage, const pb::Chain& after, int stage,
                    std::vector<std::string>& changes) {
  const std::string title = stage_title(after, stage);
  if (const bool routed = is_routed_to(after, stage); routed != is_routed_to(before, old_stage))
    changes.push_back(fmt::format("the link to {} is {} routed", title, routed ? "now" : "no longer"));
  if (const bool switched = is_switched_to(after, stage); switched != is_switched_to(before, old_stage))
    changes.push_back(fmt::format("the link to {} is {} switched", title, switched ? "now" : "no longer"));
  std::vector<const pb::Tap*> gone = taps_at(before, old_stage);
  if (!std::ranges::equal(gone.front()->queues(), taps_at(after, stage).front()->queues()))
    changes.push_back(fmt::format("the queues that are declared behind {} changed", title));
  const auto note = [&](const pb::Tap& tap, std::string_view what) {
    changes.push_back(tap.name().empty() ? fmt::format("{} {}", title, what)
                                         : fmt::format("instance '{}' of {} {}", tap.name(), title, what));
  };
  for (const pb::Tap* tap : taps_at(after, stage)) {
    const auto old = std::ranges::find_if(gone, [&](const pb::Tap* each) {
      return each->node() == tap->node() || (each->name().empty() && tap->name().empty());
    });
    if (old == gone.end()) {
      note(*tap, tap->name().empty() ? "moved" : "joined");
      continue;
    }
    pb::Tap was = **old;
    gone.erase(old);
    if (was.name() != tap->name()) note(*tap, tap->name().empty() ? "is one instance" : "got its name");
    was.set_name(tap->name());
    *was.mutable_queues() = tap->queues();
    was.set_instance(tap->instance());
    if (was.SerializeAsString() != tap->SerializeAsString()) note(*tap, "moved");
  }
  for (const pb::Tap* tap : gone) note(*tap, tap->name().empty() ? "moved" : "left");
}

void describe_rights(const pb::Function& before, const pb::Function& after,
                     std::vector<std::string>& changes) {
  constexpr auto kVerbs =
      std::to_array<std::pair<Permissions, std::string_view>>({{kDrop, "drop"},
                                                               {kSend, "send"},
                                                               {kNat, "translate addresses"},
                                                               {kNormalize, "normalize"},
                                                               {kReject, "reject"},
                                                               {kLinkTalk, "send link talk"},
                                                               {kTrailer, "add trailers"},
                                                               {kFlush, "flush translations"},
                                                               {kRetag, "change VLAN tags"}});
  const auto rights_of = [](const pb::Function& function) {
    return permissions_of(function) | (function.may_drop() ? kDrop : 0) | (function.may_send() ? kSend : 0);
  };
  const auto note = [&](bool has, std::string_view what) {
    changes.push_back(fmt::format("function '{}' may {} {}", after.name(), has ? "now" : "no longer", what));
  };
  for (const auto& [right, verb] : kVerbs) {
    const std::vector<std::string> selectors = selectors_for(after, right);
    if (((rights_of(before) ^ rights_of(after)) & right) == 0 && selectors == selectors_for(before, right))
      continue;
    selectors.empty() ? note((rights_of(after) & right) != 0, verb)
                      : note(true, fmt::format("{} only for {}", verb, selection(selectors)));
  }
  if (before.mirror() != after.mirror()) note(after.mirror(), "get only copies");
  for (const bool back : {false, true}) {
    if (const bool has = faces(after.witness(), back); has != faces(before.witness(), back)) {
      changes.push_back(fmt::format("function '{}' is {} on the way {}", after.name(),
                                    has ? "now" : "no longer", back ? "back" : "forward"));
    }
  }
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
  for (int stage = 1; stage < exit_stage(after); ++stage) {
    const pb::Function& function = after.functions(stage - 1);
    const pb::Function* old = find_function(before, function.name());
    if (old == nullptr) {
      changes.push_back(fmt::format("function '{}' inserted", function.name()));
      continue;
    }
    new_order.push_back(function.name());
    describe_rights(*old, function, changes);
    if (!std::ranges::equal(old->select(), function.select()))
      changes.push_back(
          fmt::format("function '{}' now gets {}", function.name(), selection(function.select())));
    const auto place = std::ranges::find(before.functions(), function.name(), &pb::Function::name);
    describe_stage(before, static_cast<int>(place - before.functions().begin()) + 1, after, stage, changes);
    const std::string moved = fmt::format("function '{}' moved", function.name());
    if ((old->address() != function.address() ||
         !std::ranges::equal(old->instances(), function.instances())) &&
        std::ranges::count(changes, moved) == 0)
      changes.push_back(moved);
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
  chain.set_carries(spec.carries());
  chain.set_max_delay_us(spec.has_max_delay_us() ? spec.max_delay_us() : kMaxDelayUs.usual);
  chain.set_mac_bits(spec.has_mac_bits() ? spec.mac_bits() : kMacBits.usual);
  chain.set_no_link_talk(spec.has_link_talk() && !spec.link_talk());
  chain.set_egress_address(spec.egress_address());
  chain.set_new_fragment_ids(spec.new_fragment_ids());
  chain.set_new_dscp(spec.new_dscp());
  chain.set_new_padding(spec.new_padding());
  chain.set_exit_routed(spec.exit_routed());
  chain.set_exit_switched(spec.exit_switched());
  chain.set_staged(spec.staged());
  *chain.mutable_select() = spec.select();

  Status found;
  int stage = 0;
  const auto resolve_next = [&](pb::NodeSpec::Role role, pb::Tap* first, Taps* more) {
    if (found) found = resolve_stage(instances_at(spec, stage++), role, find_node, *first, *more);
  };
  resolve_next(pb::NodeSpec::TAGGER, chain.mutable_tagger(), chain.mutable_more_taggers());
  for (const pb::FunctionSpec& wanted : spec.functions()) {
    pb::Function& function = *chain.add_functions();
    function.set_name(wanted.name());
    function.set_address(wanted.address());
    function.set_may_drop(wanted.may_drop());
    function.set_may_send(wanted.may_send());
    *function.mutable_instances() = wanted.instances();
    set_allowances(wanted, function);
    function.set_routed(wanted.routed());
    function.set_switched(wanted.switched());
    *function.mutable_select() = wanted.select();
    function.set_mirror(wanted.mirror());
    resolve_next(pb::NodeSpec::WITNESS, function.mutable_witness(), function.mutable_more_witnesses());
    send_via(wanted.via(), *function.mutable_witness());
  }
  resolve_next(pb::NodeSpec::EXIT, chain.mutable_exit(), chain.mutable_more_exits());
  send_via(spec.exit_via(), *chain.mutable_exit());
  if (!found) return about_chain(spec, found.error());
  for (stage = 0; stage < exit_stage(chain); ++stage) {
    for (pb::Tap* tap : mutable_taps_at(chain, stage))
      *tap->mutable_queues() = stage == 0 ? spec.queues() : spec.functions(stage - 1).queues();
  }
  return chain;
}

pb::Chain readdressed(pb::Chain chain, const FindNode& find_node) {
  const auto readdress = [&](pb::Tap& tap) {
    const pb::NodeSpec* node = find_node(tap.node());
    if (node == nullptr) return;
    tap.set_rpc_address(node->rpc_address());
    if (!tap.indirect()) tap.set_packet_address(node->packet_address());
  };
  for (int stage = 0; stage <= exit_stage(chain); ++stage) {
    for (pb::Tap* tap : mutable_taps_at(chain, stage)) readdress(*tap);
  }
  chain.clear_key();
  chain.clear_former_key();
  return chain;
}

pb::ChainSpec spec_of(const pb::Chain& chain) {
  pb::ChainSpec spec;
  spec.set_tenant(chain.tenant());
  spec.set_name(chain.name());
  spec.set_vni(chain.vni());
  if (!list_instances(chain, 0, *spec.mutable_taggers())) {
    spec.set_tagger(chain.tagger().node());
    *spec.mutable_tagger_at() = chain.tagger().points();
  }
  if (!list_instances(chain, exit_stage(chain), *spec.mutable_exits())) {
    spec.set_exit(chain.exit().node());
    *spec.mutable_exit_at() = chain.exit().points();
  }
  spec.set_exit_via(via_of(chain.exit()));
  spec.set_new_fragment_ids(chain.new_fragment_ids());
  spec.set_new_dscp(chain.new_dscp());
  spec.set_new_padding(chain.new_padding());
  spec.set_exit_routed(chain.exit_routed());
  spec.set_exit_switched(chain.exit_switched());
  spec.set_staged(chain.staged());
  *spec.mutable_queues() = chain.tagger().queues();
  *spec.mutable_select() = chain.select();
  spec.set_egress_address(chain.egress_address());
  spec.set_flows(chain.flows());
  spec.set_carries(chain.carries());
  spec.set_max_delay_us(chain.max_delay_us());
  spec.set_mac_bits(chain.mac_bits());
  if (chain.no_link_talk()) spec.set_link_talk(false);
  for (const pb::Function& function : chain.functions()) {
    pb::FunctionSpec& added = *spec.add_functions();
    added.set_name(function.name());
    added.set_via(via_of(function.witness()));
    added.set_address(function.address());
    added.set_may_drop(function.may_drop());
    added.set_may_send(function.may_send());
    *added.mutable_allow() = function.allow();
    *added.mutable_instances() = function.instances();
    added.set_routed(function.routed());
    added.set_switched(function.switched());
    *added.mutable_select() = function.select();
    *added.mutable_queues() = function.witness().queues();
    added.set_mirror(function.mirror());
    if (list_instances(chain, spec.functions_size(), *added.mutable_witnesses())) continue;
    added.set_witness(function.witness().node());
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
  compare("new_fragment_ids", before.new_fragment_ids(), after.new_fragment_ids());
  compare("new_dscp", before.new_dscp(), after.new_dscp());
  compare("new_padding", before.new_padding(), after.new_padding());
  compare("flows", policy_name(before.flows()), policy_name(after.flows()));
  compare("max_delay", format_duration(before.max_delay_us() * kMicrosecond),
          format_duration(after.max_delay_us() * kMicrosecond));
  compare("mac_bits", before.mac_bits(), after.mac_bits());
  compare("carries", carries_name(before.carries()), carries_name(after.carries()));
  compare("link_talk", !before.no_link_talk(), !after.no_link_talk());
  if (!std::ranges::equal(before.select(), after.select()))
    changes.push_back(fmt::format("the chain now watches {}", selection(after.select())));
  if (const bool back = has_way_back(after); back != has_way_back(before))
    changes.push_back(fmt::format("the way back is {} watched", back ? "now" : "no longer"));
  describe_stage(before, 0, after, 0, changes);
  describe_stage(before, exit_stage(before), after, exit_stage(after), changes);
  if (before.egress_address() != after.egress_address()) changes.emplace_back("egress moved");
  return fmt::format("{}", fmt::join(changes, ", "));
}

void set_max_delay(pb::ChainSpec& spec, Nanos delay) {
  spec.set_max_delay_us(std::min<Nanos>(delay / kMicrosecond, UINT32_MAX));
}

std::string_view carries_name(pb::Carries carries) {
  return carries == pb::CARRIES_OWN ? "own" : carries == pb::CARRIES_NONE ? "none" : "all";
}

Result<pb::Carries> parse_carries(std::string_view name) {
  for (const pb::Carries carries : {pb::CARRIES_ALL, pb::CARRIES_OWN, pb::CARRIES_NONE}) {
    if (name == carries_name(carries)) return carries;
  }
  return fail(Code::kInvalid, "carries must be all, own or none, not '{}'", name);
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

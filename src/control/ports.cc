#include "control/ports.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/point.h"
#include "control/protocol.h"
#include "control/spec_rules.h"

namespace cw::control {
namespace {

auto row_key(const pb::Port& port) { return std::tie(port.server(), port.id()); }

// With no set, those that have any.
NodeNames taps_for(const ClusterState& state, const pb::Chain& chain, const pb::Port& port) {
  NodeNames names;
  for (const pb::Tap* tap : taps_of(chain)) {
    const pb::NodeRecord* node = state.node(tap->node());
    if (node == nullptr || node->spec().host() != port.server()) continue;
    const std::set<std::string> sets = sets_of(*tap);
    if (port.set().empty() ? !sets.empty() : sets.contains(port.set())) names.insert(tap->node());
  }
  return names;
}

std::set<std::string> sets_in(const pb::Chain& chain) {
  std::set<std::string> sets;
  for (const pb::Tap* tap : taps_of(chain)) sets.merge(sets_of(*tap));
  return sets;
}

Status normalize_mac(std::string& text) {
  const Result<MacAddress> mac = parse_mac(text);
  if (!mac) return mac.error();
  if (*mac == MacAddress() || (mac->front() & 1) != 0)
    return fail(Code::kInvalid, "{} is not the Ethernet address of one interface", text);
  text = fmt::format("{:02x}", fmt::join(*mac, ":"));
  return {};
}

// As it is stored.
Result<pb::Port> complete_port(const pb::Chain& chain, pb::Port port) {
  port.clear_taps();
  const std::set<std::string> sets = sets_in(chain);
  if (sets.empty())
    return fail(Code::kConflict,
                "it has no set of ports; give a tagger or an exit a point like \"ports/web:rx\"");
  if (port.set().empty() && sets.size() == 1) port.set_set(*sets.begin());
  if (!sets.contains(port.set()))
    return fail(Code::kInvalid, "a port's set must be one of its own: {}", fmt::join(sets, ", "));
  if (!is_interface_name(port.interface()) || port.interface() == "lo")
    return fail(Code::kInvalid, "\"{}\" cannot be the name of a guest's interface", port.interface());
  if (port.macs().empty() || port.macs_size() > kMaxPortMacs)
    return fail(Code::kInvalid, "a port needs 1 to {} macs, which are its guest's Ethernet addresses",
                kMaxPortMacs);
  for (std::string& text : *port.mutable_macs()) {
    if (Status normal = normalize_mac(text); !normal) return normal.error();
  }
  if (Status normal = port.host_mac().empty() ? Status() : normalize_mac(*port.mutable_host_mac()); !normal)
    return normal.error();
  return port;
}

// One name may be in many rows, since only one guest at a time can have it.
bool share_a_guest(const pb::Port& a, const pb::Port& b) {
  return a.server() == b.server() && a.interface() == b.interface() &&
         ((!a.host_mac().empty() && a.host_mac() == b.host_mac()) ||
          std::ranges::find_first_of(a.macs(), b.macs()) != a.macs().end());
}

bool share_frames(const pb::Chain& a, const pb::Chain& b) {
  const std::set<Slice> others = slices_of(b);
  return std::ranges::any_of(slices_of(a), [&](const Slice& slice) {
    return std::ranges::any_of(others, [&](const Slice& other) { return clash(slice, other); });
  });
}

Status check_no_other_row(const ClusterState& state, const pb::Chain& chain, const pb::Port& port,
                          const std::string& tap) {
  for (const ChainId id : state.work(tap).chains) {
    const pb::ChainRecord& record = *state.chain(id);
    for (const pb::Port& other : record.ports()) {
      if (!share_a_guest(port, other) || (id == chain.id() && other.id() == port.id()) ||
          record.chain().removed() || !share_frames(chain, record.chain()))
        continue;
      return fail(Code::kConflict, "that guest's interface is port '{}' of chain '{}' of tenant '{}'",
                  other.id(), record.chain().name(), record.chain().tenant());
    }
  }
  return {};
}

Result<pb::Port> admit_port(const ClusterState& state, const pb::Chain& chain, const pb::Port& given) {
  Result<pb::Port> port = complete_port(chain, given);
  if (!port) return port;
  const NodeNames taps = taps_for(state, chain, *port);
  if (taps.empty()) {
    return fail(Code::kConflict,
                "no tap on server '{}' watches ports/{}; list one among its taggers or exits first",
                port->server(), port->set());
  }
  for (const std::string& tap : taps) {
    if (Status alone = check_no_other_row(state, chain, *port, tap); !alone) return alone.error();
  }
  return port;
}

// Returns whether that has changed the rows.
Result<bool> change_rows(Edit edit, const pb::PortChange& change, pb::ChainRecord& record) {
  if (Status named = check_name("port", change.port().id()); !named) return named.error();
  auto& rows = *record.mutable_ports();
  const auto row = std::ranges::lower_bound(rows, row_key(change.port()), {}, row_key);
  const bool exists = row != rows.end() && row_key(*row) == row_key(change.port());
  if (change.remove()) {
    if (exists) rows.erase(row);
    edit.result.set_removed(exists ? 1 : 0);
    return exists;
  }
  const Result<pb::Port> port = admit_port(edit.state, record.chain(), change.port());
  if (!port) return port.error();
  if (exists) {
    const bool differs = std::exchange(*row, *port).SerializeAsString() != port->SerializeAsString();
    differs ? edit.result.set_changed(1) : edit.result.set_unchanged(1);
    return differs;
  }
  if (rows.size() >= kMaxPorts) return fail(Code::kLimit, "it has {} ports, and may have no more", kMaxPorts);
  const auto place = row - rows.begin();
  *rows.Add() = *port;
  std::rotate(rows.pointer_begin() + place, rows.pointer_end() - 1, rows.pointer_end());
  edit.result.set_added(1);
  return true;
}

}  // namespace

Status change_port(Edit edit, const pb::PortChange& change) {
  if (!edit.is_under(kEditionOfPorts)) return fail(Code::kInvalid, "the command is unknown");
  const Result<const pb::ChainRecord*> found = find_live_chain(edit.state, change.chain());
  if (!found) return found.error();
  pb::ChainRecord record = **found;
  const Result<bool> has_changed = change_rows(edit, change, record);
  if (!has_changed) return about_chain(spec_of(record.chain()), has_changed.error());
  pb::Port on_server;  // The row may have been in another set.
  on_server.set_server(change.port().server());
  const NodeNames taps = taps_for(edit.state, record.chain(), on_server);
  edit.result.mutable_audience()->mutable_taps()->Assign(taps.begin(), taps.end());
  if (!*has_changed) return {};
  edit.state.put(std::move(record));
  for (const std::string& tap : taps) edit.state.wake(tap);
  return {};
}

Status admit_sets(Edit edit, const pb::Chain& chain) {
  for (int stage = 0; stage <= exit_stage(chain); ++stage) {
    for (const pb::Tap* tap : taps_at(chain, stage)) {
      for (const auto* texts : {&tap->points(), &tap->return_points()}) {
        for (const std::string& text : *texts) {
          const Point point = *parse_point(text);
          if (!edit.is_under(kEditionOfPorts) && (point.reserved || !point.set().empty()))
            return fail(Code::kInvalid, "\"{}\" is a point of a later edition", text);
          if (!point.set().empty() && stage > 0 && stage < exit_stage(chain))
            return fail(Code::kInvalid, "\"{}\": only a tagger or an exit watches a set of ports", text);
        }
      }
    }
  }
  return {};
}

void show_ports_to(const ClusterState& state, const pb::NodeSpec& node, pb::ChainRecord& record) {
  for (pb::Port& port : *record.mutable_ports()) {
    if (node.role() == pb::NodeSpec::GATEWAY) {
      for (const std::string& tap : taps_for(state, record.chain(), port)) port.add_taps(tap);
    } else if (is_tap(node.role()) && port.server() == node.host()) {
      *record.mutable_chain()->add_ports() = port;
    }
  }
  if (node.role() != pb::NodeSpec::GATEWAY) record.clear_ports();
}

bool has_sets(const pb::Chain& chain) { return !sets_in(chain).empty(); }

std::string full_version(const pb::Chain& chain) {
  return chain.instances_version() == 0 ? std::to_string(chain.version())
                                        : fmt::format("{}.{}", chain.version(), chain.instances_version());
}

Status check_version(const ClusterState& state, const pb::ApplySpecs& specs) {
  if (specs.if_version().empty()) return {};
  if (specs.chains_size() != 1) return fail(Code::kInvalid, "an expected version is for exactly one chain");
  const pb::ChainSpec& spec = specs.chains(0);
  const pb::ChainRecord* old = state.chain(spec.tenant(), spec.name());
  const std::string version = old == nullptr ? "0" : full_version(old->chain());
  if (version == specs.if_version()) return {};
  return about_chain(spec, fail(Code::kConflict, "its version is {}, and not {:.32}; read it again", version,
                                specs.if_version()));
}

}  // namespace cw::control

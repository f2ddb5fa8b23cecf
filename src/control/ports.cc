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

// A tap device shows only the last five bytes of its guest's.
std::set<std::string> shown_addresses(const pb::Port& port) {
  std::set<std::string> shown;
  for (const std::string& mac : port.macs()) shown.insert(mac.substr(2));
  if (!port.host_mac().empty()) shown.insert(port.host_mac().substr(2));
  return shown;
}

// One name may be in many rows, since only one guest at a time can have it.
bool share_a_guest(const pb::Port& a, const pb::Port& b) {
  if (a.server() != b.server() || a.interface() != b.interface()) return false;
  const std::set<std::string> others = shown_addresses(b);
  return std::ranges::any_of(shown_addresses(a),
                             [&](const std::string& own) { return others.contains(own); });
}

bool share_frames(const pb::Chain& a, const pb::Chain& b) {
  const std::set<Slice> others = slices_of(b);
  return std::ranges::any_of(slices_of(a), [&](const Slice& slice) {
    return std::ranges::any_of(others, [&](const Slice& other) { return clash(slice, other); });
  });
}

std::vector<Point> points_at(const pb::Chain& chain, const std::string& node) {
  std::vector<Point> points;
  for (const pb::Tap* tap : taps_of(chain)) {
    if (tap->node() != node) continue;
    for (const auto* texts : {&tap->points(), &tap->return_points()}) {
      for (const std::string& text : *texts) points.push_back(*parse_point(text));
    }
  }
  return points;
}

// Whether `point`, of another chain at that tap, is where this chain watches the row's interface.
bool is_at_row(const Point& point, const pb::Chain& chain, const pb::Port& row, const std::string& tap) {
  return point.port == 0 && point.interface == row.interface() &&
         std::ranges::any_of(points_at(chain, tap), [&](const Point& own) {
           return own.set() == row.set() && own.direction == point.direction;
         });
}

// A name alone may be free for another guest by the time that a row is put. A reserved one never is.
Status check_not_reserved(const ClusterState& state, const pb::Chain& chain, const pb::Port& port,
                          const std::string& tap) {
  std::set<ChainId> near;
  for (const Point::Direction direction : {Point::Direction::kRx, Point::Direction::kTx})
    state.watchers().find_rivals({tap, format_point({port.interface(), direction})}, near);
  for (const ChainId id : near) {
    const pb::Chain& other = state.chain(id)->chain();
    if (id == chain.id() || other.removed()) continue;
    for (const Point& point : points_at(other, tap)) {
      if (point.reserved && is_at_row(point, chain, port, tap) && share_frames(chain, other))
        return fail(Code::kConflict, "that name is reserved for chain '{}' of tenant '{}'", other.name(),
                    other.tenant());
    }
  }
  return {};
}

// A point that the chain has already may be its stopped guest's, whose name has gone to the port.
Status check_takes_no_row(const ClusterState& state, const pb::Chain& chain, const std::string& tap,
                          const Point& point) {
  const pb::NodeRecord* node = state.node(tap);
  if (node == nullptr || state.work(tap).with_ports.empty()) return {};
  const pb::ChainRecord* old = state.chain(chain.tenant(), chain.name());
  const auto is_same = [&](const Point& had) {
    return had.interface == point.interface && had.direction == point.direction &&
           had.reserved >= point.reserved;
  };
  for (const ChainId id : state.work(tap).with_ports) {
    const pb::ChainRecord& record = *state.chain(id);
    for (const pb::Port& row : record.ports()) {
      if (&record == old || record.chain().removed() || row.server() != node->spec().host() ||
          !is_at_row(point, record.chain(), row, tap) || !share_frames(chain, record.chain()) ||
          (old != nullptr && std::ranges::any_of(points_at(old->chain(), tap), is_same)))
        continue;
      return fail(Code::kConflict, "{} is the interface of port '{}' of chain '{}' of tenant '{}'",
                  point.interface, row.id(), record.chain().name(), record.chain().tenant());
    }
  }
  return {};
}

Status check_no_other_row(const ClusterState& state, const pb::Chain& chain, const pb::Port& port,
                          const std::string& tap) {
  for (const ChainId id : state.work(tap).with_ports) {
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
    if (Status free = check_not_reserved(state, chain, *port, tap); !free) return free.error();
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

std::set<std::string> sets_only_in(const pb::Chain& chain, const pb::Chain& other) {
  std::set<std::string> sets = sets_in(chain);
  for (const std::string& set : sets_in(other)) sets.erase(set);
  return sets;
}

Status check_rows_can_follow(const pb::ChainRecord& old, const pb::Chain& chain) {
  const std::set<std::string> gone = sets_only_in(old.chain(), chain);
  const std::set<std::string> added = sets_only_in(chain, old.chain());
  const auto row =
      std::ranges::find_if(old.ports(), [&](const pb::Port& each) { return gone.contains(each.set()); });
  if (row == old.ports().end() || added.empty() || (gone.size() == 1 && added.size() == 1)) return {};
  return fail(Code::kConflict,
              "port '{}' is in ports/{}, and it is not clear which set takes its place; rename one set at a "
              "time, or first delete its ports",
              row->id(), row->set());
}

// The servers whose taps are now to have the row.
std::set<std::string> servers_for(const ClusterState& state, const pb::Chain& chain, const pb::Port& row,
                                  const TapServers& former) {
  std::set<std::string> servers;
  for (const pb::Tap* tap : taps_of(chain)) {
    const pb::NodeRecord* node = state.node(tap->node());
    if (node == nullptr) continue;
    const auto was = former.find(tap->node());
    const std::string& host = node->spec().host();
    if ((was != former.end() ? was->second : host) == row.server() && sets_of(*tap).contains(row.set()))
      servers.insert(host);
  }
  return servers.empty() ? std::set{row.server()} : servers;
}

void put_rows(ClusterState& state, pb::ChainRecord record) {
  const NodeNames taps = tap_names(record.chain());
  state.put(std::move(record));
  for (const std::string& tap : taps) state.wake(tap);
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
  edit.state.put_ports(std::move(record));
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
          if (Status free = check_takes_no_row(edit.state, chain, tap->node(), point); !free) return free;
        }
      }
    }
  }
  const pb::ChainRecord* old = edit.state.chain(chain.tenant(), chain.name());
  return old != nullptr && edit.is_under(kEditionOfFollowingPorts) ? check_rows_can_follow(*old, chain)
                                                                   : Status();
}

TapServers servers_of_taps(const ClusterState& state, const pb::ApplySpecs& changed) {
  TapServers servers;
  for (const pb::NodeSpec& spec : changed.nodes()) {
    const pb::NodeRecord* known = state.node(spec.name());
    if (known != nullptr && is_tap(spec.role()) && known->spec().host() != spec.host())
      servers[spec.name()] = known->spec().host();
  }
  return servers;
}

// A server's taps may move one by one, so a row can be on both for a while. One that was put on the new
// server stands.
void move_ports(Edit edit, const TapServers& former) {
  if (!edit.is_under(kEditionOfFollowingPorts)) return;
  std::set<ChainId> chains;
  for (const auto& [tap, server] : former) {
    if (edit.state.node(tap) != nullptr) chains.merge(std::set(edit.state.work(tap).with_ports));
  }
  for (const ChainId id : chains) {
    pb::ChainRecord record = *edit.state.chain(id);
    std::map<std::pair<std::string, std::string>, pb::Port> rows;  // In the order of row_key().
    for (const pb::Port& row : record.ports()) {
      for (const std::string& server : servers_for(edit.state, record.chain(), row, former)) {
        const auto [place, is_free] = rows.try_emplace({server, row.id()});
        if (is_free || server == row.server()) (place->second = row).set_server(server);
      }
    }
    record.clear_ports();
    for (auto& [key, row] : rows) *record.add_ports() = std::move(row);
    put_rows(edit.state, std::move(record));
  }
}

void follow_renamed_set(Edit edit, const pb::Chain& before) {
  const pb::ChainRecord& saved = *edit.state.chain(before.tenant(), before.name());
  const std::set<std::string> gone = sets_only_in(before, saved.chain());
  const std::set<std::string> added = sets_only_in(saved.chain(), before);
  if (!edit.is_under(kEditionOfFollowingPorts) || gone.size() != 1 || added.size() != 1) return;
  pb::ChainRecord record = saved;
  for (pb::Port& row : *record.mutable_ports()) {
    if (gone.contains(row.set())) row.set_set(*added.begin());
  }
  put_rows(edit.state, std::move(record));
}

std::vector<std::string> list_stranded_ports(const ClusterState& state) {
  constexpr size_t kMostNamed = 5;
  std::vector<std::string> warnings;
  size_t chains = 0;
  for (const pb::ChainRecord& record : state.chains()) {
    if (record.chain().removed()) continue;
    const pb::Port* last = nullptr;
    const auto row = std::ranges::find_if(record.ports(), [&](const pb::Port& each) {
      const bool is_like_last =
          last != nullptr && last->server() == each.server() && last->set() == each.set();
      last = &each;
      return !is_like_last && taps_for(state, record.chain(), each).empty();
    });
    if (row == record.ports().end() || ++chains > kMostNamed) continue;
    warnings.push_back(fmt::format(
        "chain '{}' of tenant '{}' has ports that reach no tap, such as '{}' on {}; list a tap for ports/{} "
        "there, or delete them",
        record.chain().name(), record.chain().tenant(), row->id(), row->server(), row->set()));
  }
  if (chains > kMostNamed)
    warnings.push_back(fmt::format("{} more chain(s) have ports that reach no tap", chains - kMostNamed));
  return warnings;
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

bool have_same_ports(const pb::Chain& a, const pb::Chain& b) {
  const auto wherever = [](pb::Port port) {
    port.clear_server();
    return port.SerializeAsString();
  };
  return std::ranges::equal(a.ports(), b.ports(), {}, wherever, wherever);
}

std::string full_version(const pb::ChainRecord& record) {
  const pb::Chain& chain = record.chain();
  std::string version = std::to_string(chain.version());
  if (chain.instances_version() != 0) version += fmt::format(".{}", chain.instances_version());
  if (record.may_reuse_name()) version += fmt::format("@{}", chain.id());
  return version;
}

Status check_version(const ClusterState& state, const pb::ApplySpecs& specs) {
  if (specs.if_version().empty()) return {};
  if (specs.chains_size() != 1) return fail(Code::kInvalid, "an expected version is for exactly one chain");
  const pb::ChainSpec& spec = specs.chains(0);
  const pb::ChainRecord* old = state.chain(spec.tenant(), spec.name());
  const std::string version = old == nullptr ? "0" : full_version(*old);
  if (version == specs.if_version()) return {};
  return about_chain(spec, fail(Code::kConflict, "its version is {}, and not {:.32}; read it again", version,
                                specs.if_version()));
}

}  // namespace cw::control

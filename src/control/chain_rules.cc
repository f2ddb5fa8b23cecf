#include <fmt/ranges.h>

#include <algorithm>

#include "base/point.h"
#include "control/edit.h"
#include "control/spec_rules.h"

namespace cw::control {
namespace {

std::string named(const pb::Chain& chain) {
  return fmt::format("chain '{}' of tenant '{}'", chain.name(), chain.tenant());
}

Status check_path(const pb::ChainRecord* old, const pb::Chain& chain) {
  const auto egress = parse_host_port(chain.egress_address());
  if (egress && std::ranges::count(taps_of(chain), format_host_port(*egress), &pb::Tap::packet_address) > 0)
    return fail(Code::kInvalid, "its egress is one of its own taps, so packets would loop");
  if (old == nullptr || same_path(old->chain(), chain)) return {};
  if (!has_inline_tap(old->chain()) && !has_inline_tap(chain)) return {};
  return fail(Code::kConflict,
              "a path with an inline tap never changes ({}). Add a chain with the new path, under a new name "
              "and on a new VNI, with --wait; switch the sender to that VNI; then remove this chain",
              describe_change(old->chain(), chain));
}

// A tap with old settings would pass a VNI's packets to its former chain's egress.
Status check_vni(const ClusterState& state, const pb::Chain& chain) {
  if (const std::string* owner = state.owner_of_vni(chain.vni());
      owner != nullptr && *owner != chain.tenant())
    return fail(Code::kConflict, "VNI {} was given to tenant '{}', and is never another's", chain.vni(),
                *owner);
  if (state.chain_with_vni(chain.vni()) != nullptr) return {};  // It has it already.
  if (const std::string* course = state.course_of_vni(chain.vni());
      course != nullptr && has_inline_tap(chain) && *course != course_of(chain)) {
    return fail(
        Code::kConflict,
        "VNI {} has had an inline path through other taps or functions, which a tap with an old disk would "
        "still follow; take a new VNI",
        chain.vni());
  }
  const std::vector<const pb::ChainRecord*> former = state.chains_releasing(chain.vni());
  if (former.empty()) return {};
  const auto held =
      std::ranges::find(former.front()->given_up(), chain.vni(), &pb::ChainRecord::GivenUp::vni);
  return fail(
      Code::kConflict,
      "VNI {} was that of {}. It is free once each of these taps has heard so, or has been removed: {}",
      chain.vni(), named(former.front()->chain()), fmt::join(held->taps(), ", "));
}

// Two taps of a server may be in different network namespaces, so both may watch an interface of one name.
Status check_none_given_up(const ClusterState& state, const Place& place, const std::string& server,
                           const std::string& tenant) {
  for (const auto& [rival, held] : state.rivals_for(server, place, tenant)) {
    if (!rival->chain().removed() && plain_places_of(*rival).contains(held)) continue;
    return fail(
        Code::kConflict,
        "{} was a point of {}. It is free some seconds after tap '{}' has heard so, or has been removed",
        held.hook + format_slice(held.slice), named(rival->chain()), held.tap);
  }
  return {};
}

// Which chains will watch at each place, once some have been added or changed. A plain point takes every
// frame of its slices, so its place can have no other chain.
class Watchers {
 public:
  Watchers(const ClusterState& state, std::span<const pb::Chain> changed) {
    std::set<ChainId> others;
    NodeNames taps;
    for (const pb::Chain& chain : changed) {
      add(chain);
      for (const Place& place : places_of(chain)) taps.insert(place.tap);
    }
    for (const std::string& tap : taps) others.merge(std::set(state.work(tap).chains));
    for (const pb::Chain& chain : changed) {
      if (const pb::ChainRecord* old = state.chain(chain.tenant(), chain.name()))
        others.erase(old->chain().id());
    }
    for (const ChainId id : others) add(state.chain(id)->chain());
  }

  const pb::Chain* rival_of(const pb::Chain& chain, const Place& place, bool plain) const {
    const auto& places = plain ? all_ : plain_;
    for (const auto& [held, rival] : clashing(places.lower_bound(place.whole()), places.end(), place)) {
      if (rival != &chain) return rival;
    }
    return nullptr;
  }

  // Points with a `vni` of their own could name another chain's datagrams.
  Status check_tunnels(const pb::Chain& chain) const {
    for (const Place& tunnel : tunnels_of(chain)) {
      const auto [first, last] = tunnels_.equal_range(tunnel);
      const auto rival = std::find_if(first, last, [&](const auto& entry) { return entry.second != &chain; });
      if (rival != last)
        return fail(Code::kConflict, "{} of tap '{}' belongs to {}", tunnel.hook, tunnel.tap,
                    named(*rival->second));
    }
    return {};
  }

 private:
  void add(const pb::Chain& chain) {
    for (const Place& tunnel : tunnels_of(chain)) tunnels_.emplace(tunnel, &chain);
    for (const Place& place : places_of(chain)) all_.emplace(place, &chain);
    for (const Place& place : plain_places_of(chain)) plain_.emplace(place, &chain);
  }

  std::multimap<Place, const pb::Chain*> all_;
  std::multimap<Place, const pb::Chain*> plain_;
  std::multimap<Place, const pb::Chain*> tunnels_;
};

Status check_places(const ClusterState& state, const Watchers& watchers, const pb::ChainRecord* old,
                    const pb::Chain& chain, const FindNode& find_node) {
  const pb::Chain& before = old == nullptr ? pb::Chain::default_instance() : old->chain();
  const Places plain = plain_places_of(chain);
  const Places had = places_of(before);
  const Places had_plain = plain_places_of(before);
  for (const Place& place : places_of(chain)) {
    if ((plain.contains(place) ? had_plain : had).contains(place)) continue;
    Status free = check_none_given_up(state, place, find_node(place.tap)->host(), chain.tenant());
    if (!free) return free;
    if (const pb::Chain* rival = watchers.rival_of(chain, place, plain.contains(place))) {
      return fail(Code::kConflict, "{} of tap '{}' belongs to {}{}", place.hook + format_slice(place.slice),
                  place.tap, named(*rival), rival->removed() ? ", which is still closing" : "");
    }
  }
  return {};
}

}  // namespace

Status admit_chains(const ClusterState& state, std::span<const pb::Chain> chains, const FindNode& find_node) {
  const Watchers watchers(state, chains);
  for (const pb::Chain& chain : chains) {
    const pb::ChainRecord* old = state.chain(chain.tenant(), chain.name());
    Status admitted = check_path(old, chain);
    if (admitted) admitted = check_vni(state, chain);
    if (admitted) admitted = check_places(state, watchers, old, chain, find_node);
    if (admitted) admitted = watchers.check_tunnels(chain);
    if (!admitted) return about_chain(spec_of(chain), admitted.error());
  }
  return {};
}

Status admit_addresses(const ClusterState& state, const pb::NodeSpec& node) {
  const pb::NodeRecord* old = state.node(node.name());
  if (old == nullptr || old->spec().packet_address() == node.packet_address()) return {};
  for (const ChainId id : state.work(node.name()).chains) {
    const pb::Chain& chain = state.chain(id)->chain();
    const auto is_inline_here = [&](const pb::Tap* tap) {
      return tap->node() == node.name() && !in_kernel(*tap);
    };
    if (chain.removed() || std::ranges::none_of(taps_of(chain), is_inline_here)) continue;
    return fail(
        Code::kConflict,
        "tap '{}' is inline at {} for {}, and such a path never changes. Start it at that address. Or "
        "start a tap with a new name, add a chain through it on a new VNI, switch the sender, and remove "
        "the old chain",
        node.name(), old->spec().packet_address(), named(chain));
  }
  return {};
}

}  // namespace cw::control

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/point.h"
#include "control/edit.h"
#include "control/limits.h"
#include "control/rollback.h"
#include "control/spec_rules.h"

namespace cw::control {
namespace {

constexpr uint32_t kEditionOfTenantQueues = 5;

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

// The cluster knows of a VNI that was given out after its backup only from the taps that had it. Without the
// cluster's seal, a tap's word binds only the chains that go through it.
Status check_no_former_owner(Edit edit, const pb::Chain& chain) {
  const auto& all = edit.state.former_vnis();
  const auto end = all.lower_bound({chain.vni() + 1, "", "", 0});
  for (auto at = all.lower_bound({chain.vni(), "", "", 0}); at != end; ++at) {
    const auto& [vni, tenant, tap, seal] = *at;
    const bool binds = !edit.is_under(kEditionOfSealedVnis) || seal == vni_seal(edit.state, vni, tenant) ||
                       tap_names(chain).contains(tap);
    if (tenant == chain.tenant() || !binds) continue;
    return fail(Code::kConflict, "VNI {} was given to tenant '{}' after the backup, says {}; use another",
                vni, tenant, tap);
  }
  return {};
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

Status check_new_taps(const ClusterState& state, const pb::Chain& before, const pb::Chain& chain,
                      const FindNode& find_node) {
  const NodeNames had = tap_names(before);
  for (const std::string& tap : tap_names(chain)) {
    if (had.contains(tap)) continue;
    if (!state.trust().admits(*find_node(tap)))
      return fail(Code::kConflict, "tap '{}' is on server '{}', which was expelled", tap,
                  find_node(tap)->host());
    if (state.draining().contains(tap))
      return fail(Code::kConflict, "tap '{}' is drained, and may be stopped at any time; undrain it first",
                  tap);
  }
  return {};
}

// The places that taps may still take for their former chains', once some chains have been changed. They are
// held on the whole server. Present places are not, since two taps may be in different network namespaces.
class Holds {
 public:
  Holds(Edit edit, std::span<const pb::Chain> changed, const FindNode& find_node)
      : edit_(edit), find_node_(find_node) {
    for (const pb::Chain& chain : changed) {
      const pb::ChainRecord* old = edit.state.chain(chain.tenant(), chain.name());
      if (old == nullptr || !edit.is_under(kEditionOfHeldTunnels)) continue;
      const Places kept = places_of(chain);
      for (const Place& place : places_of(old->chain())) {
        if (kept.contains(place)) continue;
        for (const Place& held : reach_of(place))
          leaving_.emplace(on_server(held), std::pair(&old->chain(), place.tap));
      }
    }
  }

  Status check_free(const Place& place, const std::string& tenant) const {
    const Place wanted = on_server(place);
    for (const auto& [rival, held] : edit_.state.rivals_for(wanted.tap, place, tenant)) {
      if (!held.tunnel.empty() && !edit_.is_under(kEditionOfHeldTunnels)) continue;
      if (rival->chain().removed())
        return fail(Code::kConflict, "{} was a point of {}, {}", held.text(), named(rival->chain()),
                    kPointIsClosing);
      return fail(
          Code::kConflict,
          "{} was a point of {}. It is free some seconds after tap '{}' has heard so, or has been removed",
          held.text(), named(rival->chain()), held.tap);
    }
    for (const auto& [held, leaver] :
         clashing(leaving_.lower_bound(wanted.whole()), leaving_.end(), wanted)) {
      if (leaver.first->tenant() == tenant) continue;
      return fail(Code::kConflict,
                  "{} is a point of {}, and is free only once tap '{}' has given it up. Apply that chain's "
                  "change by itself first",
                  held.text(), named(*leaver.first), leaver.second);
    }
    return {};
  }

 private:
  Place on_server(Place place) const {
    place.tap = find_node_(place.tap)->host();
    return place;
  }

  Edit edit_;
  const FindNode& find_node_;
  std::multimap<Place, std::pair<const pb::Chain*, std::string>> leaving_;  // With the chain and its tap.
};

// Which chains will watch at each place, once some have been added or changed. A plain point takes every
// frame of its slices, so its place can have no other chain.
class Watchers {
 public:
  Watchers(const ClusterState& state, std::span<const pb::Chain> changed) {
    std::set<ChainId> others;
    for (const pb::Chain& chain : changed) {
      add(chain);
      for (const Place& place : places_of(chain)) state.watchers().find_rivals(place, others);
    }
    for (const pb::Chain& chain : changed) {
      if (const pb::ChainRecord* old = state.chain(chain.tenant(), chain.name()))
        others.erase(old->chain().id());
    }
    for (const ChainId id : others) {
      if (!state.chain(id)->chain().evicted()) add(state.chain(id)->chain());
    }
  }

  const pb::Chain* rival_of(const pb::Chain& chain, const Place& place) const {
    const auto& places = place.tunnel.empty() ? all_ : plain_;
    for (const auto& [held, rival] : clashing(places.lower_bound(place.whole()), places.end(), place)) {
      if (rival != &chain) return rival;
    }
    return nullptr;
  }

  // Points with a `vni` of their own could name another chain's datagrams.
  Status check_tunnels(const pb::Chain& chain) const {
    for (const Place& tunnel : places_of(chain)) {
      if (tunnel.tunnel.empty()) continue;
      const auto [first, last] = all_.equal_range(tunnel);
      const auto rival = std::find_if(first, last, [&](const auto& entry) { return entry.second != &chain; });
      if (rival != last)
        return fail(Code::kConflict, "{} of tap '{}' belongs to {}", tunnel.text(), tunnel.tap,
                    named(*rival->second));
    }
    return {};
  }

 private:
  void add(const pb::Chain& chain) {
    for (const Place& place : places_of(chain)) {
      all_.emplace(place, &chain);
      if (place.tunnel.empty()) plain_.emplace(place, &chain);
    }
  }

  std::multimap<Place, const pb::Chain*> all_;
  std::multimap<Place, const pb::Chain*> plain_;
};

Status check_places(const Holds& holds, const Watchers& watchers, const pb::Chain& before,
                    const pb::Chain& chain) {
  const Places had = places_of(before);
  for (const Place& place : places_of(chain)) {
    if (had.contains(place)) continue;
    for (const Place& wanted : reach_of(place)) {
      if (Status free = holds.check_free(wanted, chain.tenant()); !free) return free;
    }
    if (const pb::Chain* rival = watchers.rival_of(chain, place)) {
      return fail(Code::kConflict, "{} of tap '{}' belongs to {}{}", place.hook + format_slice(place.slice),
                  place.tap, named(*rival), rival->removed() ? fmt::format(", {}", kPointIsClosing) : "");
    }
  }
  return {};
}

using TenantsByVni = std::map<uint32_t, std::string_view>;

// An inline tap has a queue for each tenant, and a rule that steers each run of one tenant's VNIs there.
Status check_queues(const std::string& tap, const TenantsByVni& tenants) {
  std::vector<std::string_view> runs;
  std::ranges::unique_copy(std::views::values(tenants), std::back_inserter(runs));
  const size_t count = std::set(runs.begin(), runs.end()).size();
  if (count > kMaxInlineTenants) {
    return fail(Code::kLimit,
                "inline tap '{}' would have {} tenants, and can keep only {} apart; use another tap", tap,
                count, kMaxInlineTenants);
  }
  if (runs.size() <= kMaxInlineRuns) return {};
  return fail(
      Code::kLimit,
      "inline tap '{}' would have {} runs of one tenant's VNIs, and can keep only {} apart; take a VNI "
      "next to one of the tenant's, or use another tap",
      tap, runs.size(), kMaxInlineRuns);
}

// A tap that an earlier release let pass the limits keeps its chains, and gets no more.
Status check_inline_taps(const ClusterState& state, std::span<const pb::Chain> chains) {
  std::map<std::string, TenantsByVni> growing;
  for (const pb::Chain& chain : chains) {
    const pb::ChainRecord* old = state.chain(chain.tenant(), chain.name());
    if (old != nullptr && old->chain().vni() == chain.vni()) continue;
    for (const pb::Tap* tap : taps_of(chain)) {
      if (!in_kernel(*tap)) growing[tap->node()][chain.vni()] = chain.tenant();
    }
  }
  for (auto& [name, tenants] : growing) {
    const auto is_inline_here = [&name](const pb::Tap* tap) {
      return tap->node() == name && !in_kernel(*tap);
    };
    for (const ChainId id : state.work(name).chains) {
      const pb::Chain& chain = state.chain(id)->chain();
      if (std::ranges::any_of(taps_of(chain), is_inline_here))
        tenants.try_emplace(chain.vni(), chain.tenant());
    }
    if (Status room = check_queues(name, tenants); !room) return room;
  }
  return {};
}

}  // namespace

Status admit_chains(Edit edit, std::span<const pb::Chain> chains, const FindNode& find_node) {
  const ClusterState& state = edit.state;
  const Holds holds(edit, chains, find_node);
  const Watchers watchers(state, chains);
  for (const pb::Chain& chain : chains) {
    const pb::ChainRecord* old = state.chain(chain.tenant(), chain.name());
    const pb::Chain& before = old == nullptr ? pb::Chain::default_instance() : old->chain();
    Status admitted = check_path(old, chain);
    if (admitted && before.vni() != chain.vni()) admitted = check_no_former_owner(edit, chain);
    if (admitted) admitted = check_vni(state, chain);
    if (admitted && edit.is_under(kEditionOfHeldTunnels))
      admitted = check_new_taps(state, before, chain, find_node);
    if (admitted) admitted = check_places(holds, watchers, before, chain);
    if (admitted) admitted = watchers.check_tunnels(chain);
    if (!admitted) return about_chain(spec_of(chain), admitted.error());
  }
  return edit.is_under(kEditionOfTenantQueues) ? check_inline_taps(state, chains) : Status();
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

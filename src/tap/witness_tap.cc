#include "tap/witness_tap.h"

#include <fmt/ranges.h>

#include "base/snapshot.h"

namespace cw::tap {
namespace {

// A Witness::Settings::print. The tap's wiring is left out, since no knowledge outlives that.
size_t print_of(const pb::Chain& settings, const Leg& leg) {
  std::string text = fmt::format("{} {} {} {}", settings.no_link_talk(), settings.new_fragment_ids(),
                                 leg.back, fmt::join(settings.select(), "\n"));
  // The lists of selectors that tell the function's legs apart, and which of them this one's packets fit.
  for (Marks mark = 1; const std::vector<std::string>& list : marked_selectors(settings)) {
    if ((leg.asked & mark) != 0)
      text += fmt::format("\n\n{} {}", (leg.wanted & mark) != 0, fmt::join(list, "\n"));
    mark <<= 1;
  }
  return std::hash<std::string>()(text);
}

// Each later leg may lower a TTL so much, and so may each routed link.
uint8_t low_ttl_of(const pb::Chain& settings, size_t leg) {
  size_t hops = legs_of(settings).size() - leg - 1;
  for (int stage = 1; stage <= exit_stage(settings); ++stage)
    hops += !is_routed_to(settings, stage) ? 0 : has_way_back(settings) ? 2 : 1;
  return std::min<size_t>(1 + kMostRouters * hops, UINT8_MAX);
}

// Null if an answer does not show how its packet was selected, since the function may have changed that.
std::shared_ptr<const Selection> selection_of(const pb::Chain& settings, const pb::Function& function) {
  const auto is_exception = [](const std::string& text) { return parse_selector(text)->excepted; };
  const Permissions allowed = permissions_of(function);
  if ((allowed & kRetag) != 0 ||
      ((allowed & kRewrites) != 0 && std::ranges::any_of(settings.select(), is_exception)))
    return nullptr;
  return std::make_shared<Selection>(settings.select());
}

}  // namespace

struct WitnessTap::WitnessChain : Chain {
  WitnessChain(const pb::Chain& settings, const Key& key, std::span<const Witness::Settings> own, Logs& logs,
               Nanos now, Witness::Knowledge earlier)
      : Chain(settings, key), known(std::move(earlier)), witness(logs, own.front(), now, known) {
    for (const Witness::Settings& leg : own.subspan(1)) more.try_emplace(leg.leg, logs, leg, now, known);
  }

  Witness& witness_of(const packet::Digested& packet) {
    if (more.empty()) [[likely]]
      return witness;
    const auto other = more.find(leg_of(packet));
    return other == more.end() ? witness : other->second;
  }

  bool reads_tcp() const override { return known.ties && known.ties->reads_next_segment(); }
  void prefetch_state(Side side) const { witness.prefetch_state(side); }
  void prefetch_end(Side side) const { witness.prefetch_end(side); }

  // Both directions between two hosts take one instance, and so do their fragments, which have no ports.
  Outlet::Route instance_for(const Connection& connection) const {
    if (instances.size() == 1) return instances.front();
    const auto [low, high] = std::minmax(connection.src, connection.dest);
    return instances[namer.digester.tag({.src = low, .dest = high, .family = connection.family}) %
                     instances.size()];
  }

  bool passes_vxlan = false;  // Its packets have a VXLAN header of their own on both sides.
  Witness::Knowledge known;
  std::map<uint8_t, Witness> more;  // By leg.
  Witness witness;                  // Of the first.
};

std::unique_ptr<Tap::Chain> WitnessTap::begin(const pb::Chain& settings, const Key& key, const Place& place,
                                              Nanos now) {
  const pb::Function& function = settings.functions(place.function);
  const bool watches = !place.points[0].empty();
  const Result<Key> former = Key::from_bytes(settings.former_key());
  std::vector<Witness::Settings> own;
  for (uint8_t index = 0; const Leg& leg : legs_of(settings)) {
    if (leg.function == place.function) {
      own.push_back({settings.id(), settings.version(), index, leg.may_drop, leg.may_send,
                     permissions_of(function), key, had_a_log(settings) || watches, watches,
                     former ? std::optional(*former) : std::nullopt, rewrites_fields(settings),
                     print_of(settings, leg), low_ttl_of(settings, index), selection_of(settings, function)});
    }
    ++index;
  }
  auto chain =
      std::make_unique<WitnessChain>(settings, key, own, logs(), now, std::exchange(handed_over_, {}));
  const auto is_vxlan = [](const Point& point) { return point.port != 0 && !point.ends.geneve; };
  chain->passes_vxlan =
      std::ranges::all_of(place.points[0], is_vxlan) && std::ranges::all_of(place.points[1], is_vxlan);
  for (const std::string& address : place.instances)
    chain->instances.push_back(outlet().route(Side::kIn, address));
  return chain;
}

void WitnessTap::hand_over(Chain& chain) {
  handed_over_ = std::move(static_cast<WitnessChain&>(chain).known);
}

void WitnessTap::handle(Side side, std::span<const Arrival> arrivals, Nanos now) {
  for_each_packet<WitnessChain>(
      side, arrivals, [&](WitnessChain& chain, const Arrival& arrival, const auto& packet) {
        const Bytes frame = arrival.datagram.subspan(packet::kVxlanSize);
        Witness& witness = chain.witness_of(packet);
        const uint64_t flags = chain.passes_vxlan ? packet::vxlan_flags(arrival.datagram) : 0;
        const Segment segment{arrival.merged, arrival.segment};
        if (side == Side::kIn) {
          witness.enter(frame, packet, loggable(arrival.time), watching() ? kLongAgo : now, flags, segment);
        } else {
          witness.leave(frame, packet, loggable(arrival.time), flags, segment);
        }
        send(chain, side == Side::kIn ? chain.instance_for(packet.connection) : chain.next, arrival.datagram);
      });
}

void WitnessTap::see_unselected(Chain& chain, Side side, const Arrival& arrival,
                                const packet::Digested& packet) {
  static_cast<WitnessChain&>(chain).witness.see_unselected(side, arrival.datagram.subspan(packet::kVxlanSize),
                                                           packet, arrival.time);
}

void WitnessTap::miss_unselected(ChainId id, uint64_t packets, Nanos time) {
  if (Chain* chain = find(id)) static_cast<WitnessChain*>(chain)->witness.miss_unselected(packets, time);
}

std::string WitnessTap::save_memory(Chain& chain) {
  return snapshot_of(static_cast<WitnessChain&>(chain).known);
}

bool WitnessTap::restore_memory(Chain& chain, std::string_view saved, LogId /*log*/) {
  Witness::Knowledge known;
  if (!restore_from(saved, known)) return false;
  if (known.ties) known.ties->change_key(chain.key);
  static_cast<WitnessChain&>(chain).known = std::move(known);
  return true;
}

}  // namespace cw::tap

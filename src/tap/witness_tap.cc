#include "tap/witness_tap.h"

namespace cw::tap {

struct WitnessTap::WitnessChain : Chain {
  WitnessChain(const pb::Chain& settings, const Key& key, uint8_t place, bool watches, Logs& logs, Nanos now,
               Witness::Knowledge earlier)
      : Chain(settings, key),
        witness(
            logs,
            {id, version, place, settings.functions(place).may_drop(), settings.functions(place).may_send(),
             permissions_of(settings.functions(place)), key, had_a_log(settings) || watches, watches},
            now, std::move(earlier)) {}

  void prefetch_state(Side side) const { witness.prefetch_state(side); }
  void prefetch_end(Side side) const { witness.prefetch_end(side); }

  // Both directions between two hosts take one instance, and so do their fragments, which have no ports.
  Outlet::Route instance_for(const Connection& connection) const {
    if (instances.size() == 1) return instances.front();
    const auto [low, high] = std::minmax(connection.src, connection.dest);
    return instances[namer.digester.tag({.src = low, .dest = high, .family = connection.family}) %
                     instances.size()];
  }

  Witness witness;
};

std::unique_ptr<Tap::Chain> WitnessTap::begin(const pb::Chain& settings, const Key& key, const Place& place,
                                              Nanos now) {
  auto chain = std::make_unique<WitnessChain>(settings, key, place.function, !place.points[0].empty(), logs(),
                                              now, std::exchange(handed_over_, {}));
  for (const std::string& address : place.instances)
    chain->instances.push_back(outlet().route(Side::kIn, address));
  return chain;
}

void WitnessTap::hand_over(Chain& chain) {
  handed_over_ = static_cast<WitnessChain&>(chain).witness.hand_over();
}

void WitnessTap::handle(Side side, std::span<const Arrival> arrivals, Nanos now) {
  for_each_packet<WitnessChain>(
      side, arrivals, [&](WitnessChain& chain, const Arrival& arrival, const auto& packet) {
        const Bytes frame = arrival.datagram.subspan(packet::kVxlanSize);
        if (side == Side::kIn) {
          chain.witness.enter(frame, packet, loggable(arrival.time), watching() ? kLongAgo : now);
        } else {
          chain.witness.leave(frame, packet, loggable(arrival.time));
        }
        send(chain, side == Side::kIn ? chain.instance_for(packet.connection) : chain.next, arrival.datagram);
      });
}

}  // namespace cw::tap

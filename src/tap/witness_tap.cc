#include "tap/witness_tap.h"

#include "packet/vxlan.h"
#include "tap/witness.h"

namespace cw::tap {

struct WitnessTap::WitnessChain : Chain {
  WitnessChain(const pb::Chain& settings, const Key& key, uint8_t place, Logs& logs, Nanos now)
      : Chain(settings, key),
        witness(logs, {id, version, place, settings.functions(place).may_drop()}, now) {}

  Outlet::Route function = 0;
  Witness witness;
};

std::unique_ptr<Tap::Chain> WitnessTap::begin(const pb::Chain& settings, const Key& key, const Place& place,
                                              Nanos now) {
  auto chain = std::make_unique<WitnessChain>(settings, key, place.function, logs(), now);
  chain->function = outlet().route(Side::kIn, place.function_address);
  return chain;
}

void WitnessTap::handle(Side side, std::span<const Arrival> arrivals, Nanos /*now*/) {
  for (const auto& [datagram, time] : arrivals) {
    auto* chain = static_cast<WitnessChain*>(admit(datagram));
    if (chain == nullptr) continue;
    const packet::Digested packet = chain->digester.digest(datagram.subspan(packet::kVxlanSize));
    if (side == Side::kIn) {
      chain->witness.enter(packet.at(loggable(time)), packet.connection);
    } else {
      chain->witness.leave(packet.at(loggable(time)), packet.connection);
    }
    outlet().send(side == Side::kIn ? chain->function : chain->next, chain->id, datagram);
  }
}

}  // namespace cw::tap

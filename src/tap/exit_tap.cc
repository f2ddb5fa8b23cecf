#include "tap/exit_tap.h"

#include "packet/vxlan.h"

namespace cw::tap {

struct ExitTap::ExitChain : Chain {
  ExitChain(const pb::Chain& settings, const Key& key, Logs& logs, Nanos now)
      : Chain(settings, key), logs(logs), log(logs.begin({.chain = id}, version, now)) {}
  ~ExitChain() override { logs.end(log.key()); }

  Logs& logs;
  Log& log;
};

std::unique_ptr<Tap::Chain> ExitTap::begin(const pb::Chain& settings, const Key& key, const Place& /*place*/,
                                           Nanos now) {
  return std::make_unique<ExitChain>(settings, key, logs(), now);
}

void ExitTap::handle(Side /*side*/, std::span<const Arrival> arrivals, Nanos /*now*/) {
  for (const auto& [datagram, time] : arrivals) {
    auto* chain = static_cast<ExitChain*>(admit(datagram));
    if (chain == nullptr) continue;
    const packet::Digested packet = chain->digester.digest(datagram.subspan(packet::kVxlanSize));
    chain->log.add(packet.at(loggable(time)), packet.connection);
    outlet().send(chain->next, chain->id, datagram);
  }
}

}  // namespace cw::tap

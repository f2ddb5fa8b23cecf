#include "tap/exit_tap.h"

namespace cw::tap {

struct ExitTap::ExitChain : Chain {
  ExitChain(const pb::Chain& settings, const Key& key, Logs& logs, Nanos now)
      : Chain(settings, key), logs(logs), log(logs.begin({.chain = id}, version, now, had_a_log(settings))) {}
  ~ExitChain() override { logs.end(log.key()); }

  void prefetch_state(Side /*side*/) const { log.prefetch_state(); }
  void prefetch_end(Side /*side*/) const { log.prefetch_end(); }

  Logs& logs;
  Log& log;
};

std::unique_ptr<Tap::Chain> ExitTap::begin(const pb::Chain& settings, const Key& key, const Place& /*place*/,
                                           Nanos now) {
  return std::make_unique<ExitChain>(settings, key, logs(), now);
}

void ExitTap::handle(Side side, std::span<const Arrival> arrivals, Nanos /*now*/) {
  for_each_packet<ExitChain>(side, arrivals,
                             [&](ExitChain& chain, const Arrival& arrival, const auto& packet) {
                               chain.log.add(packet, loggable(arrival.time));
                               send(chain, chain.next, arrival.datagram);
                             });
}

}  // namespace cw::tap

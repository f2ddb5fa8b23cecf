#include "tap/exit_tap.h"

#include "packet/group.h"
#include "tap/flooded_copies.h"

namespace cw::tap {

struct ExitTap::ExitChain : Chain {
  ExitChain(const pb::Chain& settings, const Key& key, Logs& logs, Nanos now)
      : Chain(settings, key), logs(logs), log(logs.begin({.chain = id}, version, now, had_a_log(settings))) {}
  ~ExitChain() override { logs.end(log.key()); }

  void prefetch_state(Side /*side*/) const { log.prefetch_state(); }
  void prefetch_end(Side /*side*/) const { log.prefetch_end(); }

  void mark_if_flooded(const Arrival& arrival, const packet::Digested& packet, Nanos time) {
    const Bytes frame = arrival.datagram.subspan(packet::kVxlanSize);
    if (frame.empty() || packet::is_group(frame[0]) || !flooded->is_copy(packet.digest, arrival.point, time))
      return;
    log.add_marked({Marked::Kind::kSwitchs,
                    arrival.point,
                    time,
                    {packet.digest},
                    {packet.has_former ? packet.former.digest : 0}},
                   true);
  }

  Logs& logs;
  Log& log;
  std::unique_ptr<FloodedCopies> flooded;  // Only if it may need that.
};

std::unique_ptr<Tap::Chain> ExitTap::begin(const pb::Chain& settings, const Key& key, const Place& place,
                                           Nanos now) {
  auto chain = std::make_unique<ExitChain>(settings, key, logs(), now);
  const std::vector<Point>& points = place.points[0];
  if (chain->marking.is_on() && points.size() > 1 && std::ranges::none_of(points, leads_to_router))
    chain->flooded = std::make_unique<FloodedCopies>();
  return chain;
}

void ExitTap::handle(Side side, std::span<const Arrival> arrivals, Nanos /*now*/) {
  for_each_packet<ExitChain>(side, arrivals,
                             [&](ExitChain& chain, const Arrival& arrival, const auto& packet) {
                               if (chain.flooded)
                                 chain.mark_if_flooded(arrival, packet, loggable(arrival.time));
                               if (arrival.is_nameless) [[unlikely]] {
                                 packet::Digested nameless = packet;
                                 nameless.connection = {};
                                 chain.log.add(nameless, loggable(arrival.time));
                               } else {
                                 chain.log.add(packet, loggable(arrival.time));
                               }
                               send(chain, chain.next, arrival.datagram);
                             });
}

}  // namespace cw::tap

#include "lab/sim/network.h"

namespace cw::sim {

void Network::partition(const std::vector<std::string>& side, const std::vector<std::string>& other_side) {
  for (const std::string& one : side) {
    for (const std::string& other : other_side) {
      cut(one, other);
      cut(other, one);
    }
  }
}

void Network::heal() {
  cuts_.clear();
  isolated_.clear();
}

std::vector<Nanos> Network::route(const Packet& packet) {
  if (packet.from != packet.to) {
    if (isolated_.contains(packet.from) || isolated_.contains(packet.to)) return {};
    if (!cuts_.empty() && cuts_.contains({packet.from, packet.to})) return {};
  }
  const Nanos extra = filter ? filter(packet) : 0;
  if (extra == kForever || dice_.chance(weather.lost)) return {};
  std::vector<Nanos> delays{extra + draw_delay()};
  if (dice_.chance(weather.repeated)) delays.push_back(extra + draw_delay());
  return delays;
}

Nanos Network::draw_delay() {
  const Nanos held = dice_.chance(weather.late) ? dice_.between(0, weather.lateness) : 0;
  return weather.delay + dice_.between(0, weather.jitter) + held;
}

}  // namespace cw::sim

#include "kernel/wanted_points.h"

#include "base/stages.h"

namespace cw::kernel {
namespace {

WantedPoint share_of(const pb::Chain& chain, int index, Point point) {
  const pb::Port& port = chain.ports(index);
  std::vector<MacAddress> own;
  for (const std::string& text : port.macs()) own.push_back(*parse_mac(text));
  if (std::erase(point.ends.macs, kOwnMac) > 0) std::ranges::copy(own, std::back_inserter(point.ends.macs));
  if (!port.host_mac().empty()) own = {*parse_mac(port.host_mac())};
  return {std::move(point),
          {chain.id(), port.interface(), std::move(own), false, !port.host_mac().empty()},
          index};
}

}  // namespace

std::set<MacAddress> addresses_of(const pb::Port& port) {
  std::set<MacAddress> addresses;
  for (const std::string& text : port.macs()) addresses.insert(*parse_mac(text));
  return addresses;
}

// A tunnel's point takes only the chain's own VNI, whoever is behind it.
std::vector<WantedPoint> wanted_points(const pb::Chain& chain, std::span<const Point> points) {
  std::vector<WantedPoint> wanted;
  for (const Point& point : points) {
    if (point.set().empty()) {
      wanted.push_back({point, {chain.id(), point.interface, {}, point.reserved || point.port != 0}});
      continue;
    }
    for (int index = 0; index < chain.ports_size(); ++index) {
      if (chain.ports(index).set() == point.set()) wanted.push_back(share_of(chain, index, point));
    }
  }
  return wanted;
}

std::map<std::string, std::set<MacAddress>> listed_guests(const pb::Chain& chain) {
  std::map<std::string, std::set<MacAddress>> guests;
  for (const pb::Tap* tap : taps_of(chain)) {
    for (const std::string& text : tap->points()) {
      if (const Point point = *parse_point(text); leads_to_router(point))
        guests[point.interface].insert(point.ends.macs.begin(), point.ends.macs.end());
    }
  }
  return guests;
}

}  // namespace cw::kernel

#include "kernel/wanted_points.h"

#include "base/stages.h"

namespace cw::kernel {
namespace {

bool has_own_only(const pb::Chain& chain, std::string_view set) {
  return std::ranges::any_of(taps_at(chain, exit_stage(chain)), [&](const pb::Tap* exit) {
    return std::ranges::any_of(exit->points(), [&](const std::string& text) {
      const Point point = *parse_point(text);
      return point.set() == set && std::ranges::count(point.ends.macs, kOwnMac) > 0;
    });
  });
}

// A verifier takes a tagger's guest for the sender of its packets, and an exit's for their receiver.
bool can_name_guest(const pb::Chain& chain, const Point& point, tap::Role role) {
  return stated_edition(chain.edition()) >= tap::kEditionOfPortLapses && !chain.removed() &&
         (role == tap::Role::kTagger) == (point.direction == Point::Direction::kRx);
}

WantedPoint share_of(const pb::Chain& chain, int index, const Point& point, tap::Role role) {
  const pb::Port& port = chain.ports(index);
  const std::set<MacAddress> listed = addresses_of(port);
  WantedPoint share{point, {chain.id(), port.interface(), {}, false, !port.host_mac().empty()}, index};
  for (const std::string& text : port.macs()) share.key.identities.push_back(*parse_mac(text));
  if (share.key.by_host_end) share.key.identities = {*parse_mac(port.host_mac())};
  std::vector<MacAddress>& taken = share.point.ends.macs;
  const bool takes_only_own = taken == std::vector{kOwnMac};
  if (std::erase(taken, kOwnMac) > 0) taken.insert(taken.end(), listed.begin(), listed.end());
  std::set<MacAddress> named = listed;
  if (role == tap::Role::kExit) named.insert(taken.begin(), taken.end());
  if (can_name_guest(chain, point, role) && named.size() <= tap::PortAddresses::kMostAddresses)
    share.guest = {{named.begin(), named.end()}, !(takes_only_own && role == tap::Role::kExit)};
  return share;
}

}  // namespace

bool leaves_out(const WantedPoint& wanted, const MacAddress& guest) {
  const std::vector<MacAddress>& taken = wanted.point.ends.macs;
  return wanted.is_own_only && wanted.point.direction == Point::Direction::kTx && !taken.empty() &&
         std::ranges::count(taken, guest) == 0;
}

std::set<MacAddress> addresses_of(const pb::Port& port) {
  std::set<MacAddress> addresses;
  for (const std::string& text : port.macs()) addresses.insert(*parse_mac(text));
  return addresses;
}

// A tunnel's point takes only the chain's own VNI, whoever is behind it.
std::vector<WantedPoint> wanted_points(const pb::Chain& chain, std::span<const Point> points,
                                       tap::Role role) {
  std::vector<WantedPoint> wanted;
  for (const Point& point : points) {
    if (point.set().empty()) {
      wanted.push_back({point, {chain.id(), point.interface, {}, point.reserved || point.port != 0}});
      continue;
    }
    const bool is_own_only = has_own_only(chain, point.set());
    for (int index = 0; index < chain.ports_size(); ++index) {
      if (chain.ports(index).set() != point.set()) continue;
      wanted.emplace_back(share_of(chain, index, point, role)).is_own_only = is_own_only;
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

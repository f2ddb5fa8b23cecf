#include "tap/link_talk.h"

#include "base/point.h"
#include "base/stages.h"
#include "packet/chatter.h"
#include "packet/group.h"

namespace cw::tap {
namespace {

using packet::Chatter;

constexpr uint8_t kRouterSolicitation = 133;
constexpr uint8_t kNeighbourSolicitation = 135;
constexpr uint8_t kNeighbourAdvertisement = 136;
constexpr size_t kLongestArp = 68;        // A padded frame with two tags.
constexpr size_t kLongestDiscovery = 40;  // With a link address and a nonce.

bool has_point(const pb::Chain& settings, const auto& fits) {
  for (const pb::Tap* tap : taps_of(settings)) {
    for (const auto* texts : {&tap->points(), &tap->return_points()}) {
      if (std::ranges::any_of(*texts, [&](const std::string& text) { return fits(*parse_point(text)); }))
        return true;
    }
  }
  return false;
}

}  // namespace

bool has_plain_point(const pb::Chain& settings) {
  return has_point(settings, [](const Point& point) { return point.port == 0; });
}

bool is_for_one_link(Bytes frame) {
  return (std::memcmp(frame.data(), "\x01\x80\xc2\x00\x00", 5) == 0 && frame[5] < 16) ||
         std::memcmp(frame.data(), "\x01\x00\x0c\xcc\xcc", 5) == 0;
}

bool finds_neighbour(Bytes frame, const packet::Parsed& packet) {
  if (packet::chatter_of(packet) != Chatter::kOneSubnet) return false;
  if (packet.connection.family == 0) return frame.size() <= kLongestArp;
  const uint8_t type = packet.body[packet.transport];
  return packet.connection.family == 6 && packet.body.size() <= packet::kIpv6Size + kLongestDiscovery &&
         (type == kRouterSolicitation || type == kNeighbourSolicitation || type == kNeighbourAdvertisement);
}

LinkTalk::LinkTalk(const pb::Chain& settings)
    : any_(!settings.no_link_talk() && has_plain_point(settings)),
      neighbours_(any_ && has_point(settings, leads_to_router)) {}

bool LinkTalk::matches(Bytes frame, packet::Parsed packet) const {
  const Chatter chatter = packet::chatter_of(packet);
  if (chatter == Chatter::kOneLink) return is_for_one_link(frame);
  if (finds_neighbour(frame, packet)) return neighbours_;

  // IGMP and MLD, whatever their TTL, or a function that lowers it could make one of a logged packet.
  packet.ttl = 1;
  return packet::is_for_group(packet) && packet::chatter_of(packet) != Chatter::kNone;
}

}  // namespace cw::tap

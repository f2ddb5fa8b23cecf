#include "io/route.h"

#include <linux/rtnetlink.h>

#include <algorithm>
#include <array>

namespace cw::io {

std::optional<Route> find_route(const Endpoint& to) {
  const Bytes host = to.host();
  struct {
    nlmsghdr header;
    rtmsg route;
    rtattr attribute;
    std::array<uint8_t, 16> destination;
  } request{
      .header = {.nlmsg_len = static_cast<uint32_t>(NLMSG_LENGTH(sizeof(rtmsg)) + RTA_LENGTH(host.size())),
                 .nlmsg_type = RTM_GETROUTE,
                 .nlmsg_flags = NLM_F_REQUEST},
      .route = {.rtm_family = static_cast<uint8_t>(to.address.sin6_family),
                .rtm_dst_len = static_cast<uint8_t>(8 * host.size())},
      .attribute = {static_cast<uint16_t>(RTA_LENGTH(host.size())), RTA_DST}};
  std::ranges::copy(host, request.destination.begin());

  struct {
    nlmsghdr header;
    rtmsg route;
    std::array<uint8_t, 1024> attributes;
  } answer{};
  const Descriptor link(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (link.get() < 0 || send(link.get(), &request, request.header.nlmsg_len, 0) < 0 ||
      recv(link.get(), &answer, sizeof answer, 0) < 0 || answer.header.nlmsg_type != RTM_NEWROUTE ||
      answer.header.nlmsg_len > sizeof answer) {
    return std::nullopt;
  }
  Route route{.local = answer.route.rtm_type == RTN_LOCAL};
  int left = RTM_PAYLOAD(&answer.header);
  for (const rtattr* item = RTM_RTA(&answer.route); RTA_OK(item, left); item = RTA_NEXT(item, left)) {
    if (item->rta_type == RTA_OIF) std::memcpy(&route.interface, RTA_DATA(item), sizeof route.interface);
  }
  if (to.address.sin6_family == AF_INET6 && to.address.sin6_scope_id != 0)
    route.interface = to.address.sin6_scope_id;
  return route;
}

}  // namespace cw::io

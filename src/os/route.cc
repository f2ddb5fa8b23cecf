#include "os/route.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

namespace cw::io {
namespace {

template <typename Body>
struct Answer {
  nlmsghdr header;
  Body body;
  std::array<uint8_t, 1024> attributes;

  // Leaves `value` as it is if the answer has no such attribute.
  template <typename Value>
  void read(int type, Value& value) const {
    int left = NLMSG_PAYLOAD(&header, sizeof body);
    for (auto item = reinterpret_cast<const rtattr*>(attributes.data()); RTA_OK(item, left);
         item = RTA_NEXT(item, left)) {
      if (item->rta_type == type) std::memcpy(&value, RTA_DATA(item), sizeof value);
    }
  }
};

// The request's body follows its header. Gives nothing unless the answer is of that type.
template <typename Body>
std::optional<Answer<Body>> ask(int protocol, const nlmsghdr& request, int type) {
  Answer<Body> answer{};
  const Descriptor link(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
  if (link.get() < 0 || send(link.get(), &request, request.nlmsg_len, 0) < 0 ||
      recv(link.get(), &answer, sizeof answer, 0) < 0 || answer.header.nlmsg_type != type ||
      answer.header.nlmsg_len > sizeof answer) {
    return std::nullopt;
  }
  return answer;
}

}  // namespace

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

  const auto answer = ask<rtmsg>(NETLINK_ROUTE, request.header, RTM_NEWROUTE);
  if (!answer) return std::nullopt;
  Route route{.local = answer->body.rtm_type == RTN_LOCAL};
  answer->read(RTA_OIF, route.interface);
  if (to.address.sin6_family == AF_INET6 && to.address.sin6_scope_id != 0)
    route.interface = to.address.sin6_scope_id;
  return route;
}

size_t mtu_of(int interface) {
  const Descriptor asker(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  request.ifr_ifindex = interface;
  const bool found =
      ioctl(asker.get(), SIOCGIFNAME, &request) == 0 && ioctl(asker.get(), SIOCGIFMTU, &request) == 0;
  return found ? request.ifr_mtu : 0;
}

// Linux does not say whose a socket is, but it turns multicast loopback off on each that it opens for a
// tunnel.
bool is_tunnel_port(const Endpoint& local) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 socket;
  } request{.header = {.nlmsg_len = NLMSG_LENGTH(sizeof(inet_diag_req_v2)),
                       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                       .nlmsg_flags = NLM_F_REQUEST},
            .socket = {.sdiag_family = static_cast<uint8_t>(local.address.sin6_family),
                       .sdiag_protocol = IPPROTO_UDP,
                       .id = {.idiag_dport = htons(local.port()),
                              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  std::memcpy(request.socket.id.idiag_dst, local.host().data(), local.host().size());

  const auto answer = ask<inet_diag_msg>(NETLINK_SOCK_DIAG, request.header, SOCK_DIAG_BY_FAMILY);
  inet_diag_sockopt options{.mc_loop = 1};
  if (answer) answer->read(INET_DIAG_SOCKOPT, options);
  return options.mc_loop == 0;
}

}  // namespace cw::io

#include "kernel/links.h"

#include <linux/if_link.h>
#include <net/if.h>
#include <net/if_arp.h>

#include <system_error>

#include "kernel/netlink.h"

namespace cw::kernel {
namespace {

constexpr unsigned kHasCarrier = 1 << 16;  // IFF_LOWER_UP, whose header clashes with net/if.h.

Status ask_for_link(Netlink request, const Netlink::Visit& visit) {
  request.add_value(IFLA_EXT_MASK, uint32_t{RTEXT_FILTER_SKIP_STATS});
  Status asked = request.send("look for an interface", visit);
  return !asked && errno == ENODEV ? Error{Code::kNotFound, asked.error().message} : asked;
}

std::optional<MacAddress> address_of_peer(int peer, std::optional<int32_t> space) {
  Netlink request(RTM_GETLINK, 0, ifinfomsg{.ifi_index = peer});
  if (space) request.add_value(IFLA_TARGET_NETNSID, *space);
  std::optional<MacAddress> address;
  std::ignore = ask_for_link(std::move(request), [&](Bytes message) {
    address = number_in<MacAddress>(message.subspan(sizeof(ifinfomsg)), IFLA_ADDRESS);
  });
  return address;
}

// A veth's own address says nothing of its guest: Calico gives all the same, and udev derives it from the
// name.
Result<Link> describe_link(Netlink request) {
  Link link;
  std::optional<int> peer;
  std::optional<int32_t> space;
  const Status asked = ask_for_link(std::move(request), [&](Bytes message) {
    const auto head = packet::load<ifinfomsg>(message.data());
    const Bytes attributes = message.subspan(sizeof head);
    const bool is_up = (head.ifi_flags & IFF_UP) != 0;
    link = {head.ifi_index,
            text_in(attributes, IFLA_IFNAME),
            head.ifi_type == ARPHRD_ETHER || head.ifi_type == ARPHRD_LOOPBACK,
            is_up,
            is_up && (head.ifi_flags & kHasCarrier) != 0,
            number_in<MacAddress>(attributes, IFLA_ADDRESS).value_or(MacAddress())};
    const std::string kind = text_in(value_in(attributes, IFLA_LINKINFO), IFLA_INFO_KIND);
    if (kind == "veth" || kind == "netkit") peer = number_in<int>(attributes, IFLA_LINK);
    if (peer || kind == "tun" || kind == "macvtap") link.guest = link.address;
    space = number_in<int32_t>(attributes, IFLA_LINK_NETNSID);
  });
  if (!asked) return asked.error();
  link.has_peer = peer.has_value();
  if (peer) link.guest = address_of_peer(*peer, space).value_or(link.address);
  return link;
}

}  // namespace

Result<Link> find_link(int index) {
  return describe_link(Netlink(RTM_GETLINK, 0, ifinfomsg{.ifi_index = index}));
}

Result<Link> find_link(const std::string& name) {
  Netlink request(RTM_GETLINK, 0, ifinfomsg{});
  request.add(IFLA_IFNAME, name);
  return describe_link(std::move(request));
}

std::string name_of_link(int index) {
  const Result<Link> link = find_link(index);
  return link ? link->name : fmt::format("interface {}", index);
}

Result<io::Descriptor> listen_to_links() {
  io::Descriptor changes(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
  if (changes.get() < 0 || bind(changes.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) < 0)
    return fail(Code::kIo, "cannot hear of changes to interfaces: {}", std::system_category().message(errno));
  return changes;
}

// A failed attempt to attach makes and removes a filter chain, which must not cause another attempt.
LinkNews read_link_news(int socket) {
  static_assert(offsetof(ifinfomsg, ifi_index) == offsetof(tcmsg, tcm_ifindex));
  struct {
    nlmsghdr header;
    ifinfomsg place;
    std::array<uint8_t, 4096> attributes;  // Those that may be cut off come after all that are read.
  } message{};
  LinkNews news;
  for (; recv(socket, &message, sizeof message, 0) >= 0 || errno == ENOBUFS; message = {}) {
    const uint16_t type = message.header.nlmsg_type;
    const int index = message.place.ifi_index;
    if (type == RTM_NEWCHAIN || type == RTM_DELCHAIN) continue;
    const bool of_link = type == RTM_NEWLINK || type == RTM_DELLINK;
    // The rest is an overflow, an action, or a block of filters that interfaces share.
    if (index <= 0 || !(of_link || (type >= RTM_NEWQDISC && type <= RTM_DELTFILTER))) {
      news.anything = true;
      news.is_incomplete |= type == 0;
      continue;
    }
    news.interfaces.insert(index);
    if (!of_link) news.refiltered.insert(index);
    if (!of_link || message.place.ifi_family != AF_UNSPEC) continue;  // A bridge tells of its ports too.
    news.names[text_in(message.attributes, IFLA_IFNAME)][index] |= (message.place.ifi_flags & IFF_UP) != 0;
    if (type != RTM_DELLINK) continue;
    news.deleted.insert(index);
    if (number_in<int>(message.attributes, IFLA_NEW_IFINDEX)) news.moved.insert(index);
  }
  return news;
}

}  // namespace cw::kernel

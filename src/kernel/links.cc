#include "kernel/links.h"

#include <linux/if_link.h>
#include <linux/net_namespace.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sodium.h>
#include <sys/ioctl.h>

#include <fstream>
#include <sstream>
#include <system_error>

#include "kernel/netlink.h"
#include "kernel/udev.h"

namespace cw::kernel {
namespace {

constexpr unsigned kHasCarrier = 1 << 16;  // IFF_LOWER_UP, whose header clashes with net/if.h.
constexpr std::string_view kMarkPrefix = "chainwitness/";  // No primary name has a slash.

std::optional<std::string> current_name(int index) {
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(index, name.data()) != nullptr ? std::optional<std::string>(name.data())
                                                       : std::nullopt;
}

Status ask_for_link(Netlink request, const Netlink::Visit& visit) {
  request.add_value(IFLA_EXT_MASK, uint32_t{RTEXT_FILTER_SKIP_STATS});
  Status asked = request.send("look for an interface", visit);
  return !asked && errno == ENODEV ? Error{Code::kNotFound, asked.error().message} : asked;
}

Netlink request_in(std::optional<int32_t> space, uint16_t flags, int index) {
  Netlink request(RTM_GETLINK, flags, ifinfomsg{.ifi_index = index});
  if (space) request.add_value(IFLA_TARGET_NETNSID, *space);
  return request;
}

// A veth's own address says nothing of its guest: Calico gives all the same, and udev derives it from the
// name.
void look_at_peer(Link& link, int peer, std::optional<int32_t> space) {
  link.has_peer = true;
  link.guest = link.address;
  link.is_anonymous = true;
  std::ignore = ask_for_link(request_in(space, 0, peer), [&](Bytes message) {
    const Bytes attributes = message.subspan(sizeof(ifinfomsg));
    link.guest = number_in<MacAddress>(attributes, IFLA_ADDRESS).value_or(link.address);
    link.is_anonymous = link.guest == udev_address(text_in(attributes, IFLA_IFNAME));
  });
}

// `space` is the namespace that the message is of, unless that is this one.
Link parse_link(Bytes message, std::optional<int32_t> space) {
  const auto head = packet::load<ifinfomsg>(message.data());
  const Bytes attributes = message.subspan(sizeof head);
  Link link{.index = head.ifi_index,
            .name = text_in(attributes, IFLA_IFNAME),
            .is_ethernet = head.ifi_type == ARPHRD_ETHER || head.ifi_type == ARPHRD_LOOPBACK,
            .is_up = (head.ifi_flags & IFF_UP) != 0,
            .is_running = is_running(head.ifi_flags),
            .address = number_in<MacAddress>(attributes, IFLA_ADDRESS).value_or(MacAddress()),
            .space = space};
  for (const Attribute& each : attributes_in(value_in(attributes, IFLA_PROP_LIST))) {
    std::string name(each.value.begin(), std::ranges::find(each.value, 0));
    if (name.starts_with(kMarkPrefix)) link.marks.push_back(std::move(name));
  }
  const std::string kind = text_in(value_in(attributes, IFLA_LINKINFO), IFLA_INFO_KIND);
  const std::optional<int> peer = number_in<int>(attributes, IFLA_LINK);
  if (peer && (kind == "veth" || kind == "netkit")) {
    const std::optional<int32_t> peers_space = number_in<int32_t>(attributes, IFLA_LINK_NETNSID);
    look_at_peer(link, *peer, peers_space ? peers_space : space);
  } else if (kind == "tun" || kind == "macvtap") {
    link.guest = link.address;
    const bool is_the_guests = kind == "macvtap" || link.address[0] == 0xfe || link.address[0] == 0xfa;
    link.is_anonymous = !is_the_guests || link.address == udev_address(link.name);
  }
  return link;
}

Result<Link> describe_link(Netlink request, std::optional<int32_t> space = {}) {
  Link link;
  const Status asked =
      ask_for_link(std::move(request), [&](Bytes message) { link = parse_link(message, space); });
  if (!asked && space && errno == EINVAL) return Error{Code::kNotFound, "its namespace has gone"};
  if (!asked) return asked.error();
  return link;
}

// A namespace gets an id for itself once it asks about a veth that leads back to it.
Result<std::set<int32_t>> other_namespaces() {
  using Head = uint32_t;  // An rtgenmsg, with its padding.
  const auto id_in = [](Bytes message) {
    return number_in<int32_t>(message.subspan(sizeof(Head)), NETNSA_NSID).value_or(NETNSA_NSID_NOT_ASSIGNED);
  };
  std::set<int32_t> ids;
  Status asked = Netlink(RTM_GETNSID, NLM_F_DUMP, Head()).send("list namespaces", [&](Bytes message) {
    ids.insert(id_in(message));
  });
  if (asked) {
    asked = Netlink(RTM_GETNSID, 0, Head())
                .add_value(NETNSA_PID, static_cast<uint32_t>(gettid()))
                .send("find this namespace", [&](Bytes message) { ids.erase(id_in(message)); });
  }
  if (!asked) return asked.error();
  return ids;
}

}  // namespace

bool is_running(unsigned flags) { return (flags & IFF_UP) != 0 && (flags & kHasCarrier) != 0; }

// libvirt and OpenStack give a tap device its guest's address, with fe for its first byte, or fa if that was
// fe.
bool shows(const Link& link, const MacAddress& guest) {
  MacAddress on_tap_device = guest;
  on_tap_device[0] = guest[0] == 0xfe ? 0xfa : 0xfe;
  return guest == link.address || guest == link.guest || (link.guest && on_tap_device == link.address);
}

Result<Link> find_link(int index, std::optional<int32_t> space) {
  return describe_link(request_in(space, 0, index), space);
}

Result<Link> find_link(const std::string& name) {
  if (const Result<int> index = index_of_link(name); !index && index.error().code == Code::kNotFound)
    return index.error();
  Netlink request(RTM_GETLINK, 0, ifinfomsg{});
  request.add(IFLA_IFNAME, name);
  return describe_link(std::move(request));
}

// A namespace may have gone since it was listed, or be closed to this process.
Result<std::vector<Link>> list_links() {
  const Result<std::set<int32_t>> others = other_namespaces();
  if (!others) return others.error();
  std::vector<std::optional<int32_t>> spaces{std::nullopt};
  spaces.insert(spaces.end(), others->begin(), others->end());
  std::vector<Link> links;
  for (const std::optional<int32_t> space : spaces) {
    const Status listed = ask_for_link(request_in(space, NLM_F_DUMP, 0),
                                       [&](Bytes message) { links.push_back(parse_link(message, space)); });
    if (!listed && (!space || listed.error().code == Code::kUnavailable)) return listed.error();
  }
  return links;
}

std::optional<std::string> mark_of(const Link& link, const std::string& name) {
  const std::string start = fmt::format("{}{}/", kMarkPrefix, name);
  const auto mark =
      std::ranges::find_if(link.marks, [&](const std::string& each) { return each.starts_with(start); });
  return mark == link.marks.end() ? std::nullopt : std::optional(*mark);
}

Result<std::string> add_mark(const Link& link, const std::string& name) {
  if (std::optional<std::string> mark = mark_of(link, name)) return *std::move(mark);
  uint64_t serial = 0;
  randombytes_buf(&serial, sizeof serial);
  std::string mark = fmt::format("{}{}/{:016x}", kMarkPrefix, name, serial);
  const Status added = Netlink(RTM_NEWLINKPROP, NLM_F_CREATE, ifinfomsg{.ifi_index = link.index})
                           .open(IFLA_PROP_LIST)
                           .add(IFLA_ALT_IFNAME, mark)
                           .close()
                           .send(fmt::format("give {} an alternative name", link.name));
  if (!added) return added.error();
  return mark;
}

bool has_gone(int interface) { return !current_name(interface) && errno == ENXIO; }

std::string name_of_link(int index) {
  return current_name(index).value_or(fmt::format("interface {}", index));
}

// if_nametoindex() would have Linux look for a module, for a name that is missing.
Result<int> index_of_link(const std::string& name) {
  const io::Descriptor asker(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int index = 0;
  socklen_t size = sizeof index;
  if (setsockopt(asker.get(), SOL_SOCKET, SO_BINDTODEVICE, name.data(), name.size()) == 0 &&
      getsockopt(asker.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &index, &size) == 0)
    return index;
  return fail(errno == ENODEV ? Code::kNotFound : Code::kIo, "cannot look for an interface: {}",
              std::system_category().message(errno));
}

std::optional<MacAddress> address_of_link(int index) {
  const io::Descriptor asker(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  if (if_indextoname(index, request.ifr_name) == nullptr ||
      ioctl(asker.get(), SIOCGIFHWADDR, &request) != 0 || current_name(index) != request.ifr_name)
    return std::nullopt;
  return packet::load<MacAddress>(reinterpret_cast<const uint8_t*>(request.ifr_hwaddr.sa_data));
}

LinkCounts counts_in(Bytes stats) {
  rtnl_link_stats64 all{};
  std::ranges::copy(stats.first(std::min(stats.size(), sizeof all)), reinterpret_cast<uint8_t*>(&all));
  return {{all.rx_packets, all.rx_bytes}, {all.tx_packets, all.tx_bytes}, all.tx_dropped};
}

// Each line has a name, a colon, and eight counts for each direction: bytes, frames, errors, drops and more.
std::optional<std::map<int, LinkCounts>> counts_of_links(const std::set<int>& interfaces) {
  std::map<std::string, int> unread;
  for (const int index : interfaces) {
    if (const std::optional<std::string> name = current_name(index)) {
      unread[*name] = index;
    } else if (!has_gone(index)) {
      return std::nullopt;
    }
  }
  std::map<int, LinkCounts> counts;
  std::ifstream file("/proc/thread-self/net/dev");
  for (std::string line; !unread.empty() && std::getline(file >> std::ws, line);) {
    const size_t colon = line.find(':');
    const auto wanted = unread.extract(line.substr(0, colon));
    if (!wanted) continue;
    std::istringstream rest(line.substr(colon + 1));
    std::array<uint64_t, 12> numbers{};
    for (uint64_t& number : numbers) rest >> number;
    if (!rest || current_name(wanted.mapped()) != wanted.key()) return std::nullopt;
    counts[wanted.mapped()] = {{numbers[1], numbers[0]}, {numbers[9], numbers[8]}, numbers[11]};
  }
  return unread.empty() ? std::optional(counts) : std::nullopt;
}

Result<Link> LinkNews::find(int index) const {
  if (deleted.contains(index) && has_gone(index)) return Error{Code::kNotFound, "it has gone"};
  const auto told = tap_devices.find(index);
  return is_current && !is_incomplete && told != tap_devices.end() ? told->second : find_link(index);
}

Result<Link> LinkNews::find(const std::string& name) const {
  const auto told = std::ranges::find(tap_devices, name, [](const auto& each) { return each.second.name; });
  return is_current && !is_incomplete && told != tap_devices.end() ? told->second : find_link(name);
}

// If it has had that address twice, the first time counts.
std::map<int, LinkCounts> LinkNews::counts_as_addressed() const {
  std::map<int, LinkCounts> counts;
  for (const auto& [index, link] : tap_devices) {
    const auto had = addresses.find(index);
    if (!is_incomplete && had != addresses.end()) counts[index] = had->second.at(link.address).counts;
  }
  return counts;
}

Result<io::Descriptor> listen_to_links() {
  io::Descriptor changes(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
  if (changes.get() < 0 || bind(changes.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) < 0)
    return fail(Code::kIo, "cannot hear of changes to interfaces: {}", std::system_category().message(errno));
  return changes;
}

// A failed attempt to attach makes and removes a filter chain, which must not cause another attempt.
bool read_link_news(int socket, LinkNews& news) {
  static_assert(offsetof(ifinfomsg, ifi_index) == offsetof(tcmsg, tcm_ifindex));
  struct {
    nlmsghdr header;
    ifinfomsg place;
    std::array<uint8_t, 4096> attributes;  // Those that may be cut off come after all that are read.
  } message{};
  bool has_read = false;
  for (; recv(socket, &message, sizeof message, 0) >= 0 || errno == ENOBUFS; message = {}) {
    has_read = true;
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
    if (type == RTM_NEWLINK && message.place.ifi_change == ~0U) news.made.insert(index);
    news.tap_devices.erase(index);
    if (type == RTM_NEWLINK && message.header.nlmsg_len <= sizeof message &&
        text_in(value_in(message.attributes, IFLA_LINKINFO), IFLA_INFO_KIND) == "tun") {
      const Bytes all(reinterpret_cast<const uint8_t*>(&message), message.header.nlmsg_len);
      news.tap_devices[index] = parse_link(all.subspan(sizeof message.header), std::nullopt);
    }
    if (is_running(message.place.ifi_flags)) news.ran.insert(index);
    if (const auto address = number_in<MacAddress>(message.attributes, IFLA_ADDRESS)) {
      auto& had = news.addresses[index];
      had.try_emplace(*address, LinkNews::Addressed{counts_in(value_in(message.attributes, IFLA_STATS64))});
      for (auto& [each, told] : had) told.is_latest = each == *address;
      had.at(*address).was_up |= (message.place.ifi_flags & IFF_UP) != 0;
    }
    if (type != RTM_DELLINK) continue;
    news.deleted.insert(index);
    if (number_in<int>(message.attributes, IFLA_NEW_IFINDEX)) news.moved.insert(index);
  }
  return has_read;
}

}  // namespace cw::kernel

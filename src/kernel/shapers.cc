#include "kernel/shapers.h"

#include <linux/ethtool.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <linux/tc_act/tc_mirred.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <functional>

#include "os/udp.h"
#include "packet/bytes.h"

namespace cw::kernel {
namespace {

using packet::load;

struct Attribute {
  uint16_t type = 0;
  Bytes value;
};

// As many as `bytes` begins with.
std::vector<Attribute> attributes_in(Bytes bytes) {
  std::vector<Attribute> all;
  while (bytes.size() >= sizeof(rtattr)) {
    const auto head = load<rtattr>(bytes.data());
    if (head.rta_len < sizeof head || head.rta_len > bytes.size()) break;
    all.push_back({static_cast<uint16_t>(head.rta_type & NLA_TYPE_MASK),
                   bytes.first(head.rta_len).subspan(sizeof head)});
    bytes = bytes.subspan(std::min<size_t>(bytes.size(), RTA_ALIGN(head.rta_len)));
  }
  return all;
}

Bytes value_in(Bytes bytes, uint16_t type) {
  const std::vector<Attribute> all = attributes_in(bytes);
  const auto found = std::ranges::find(all, type, &Attribute::type);
  return found != all.end() ? found->value : Bytes();
}

// Each kind of filter has its own number for its list of actions, so every option is tried as one.
void add_redirections(Bytes filter, std::set<int>& devices) {
  constexpr std::string_view kMirred("mirred", sizeof "mirred");
  for (const Attribute& option : attributes_in(value_in(filter, TCA_OPTIONS))) {
    for (const Attribute& action : attributes_in(option.value)) {
      const Bytes settings = value_in(value_in(action.value, TCA_ACT_OPTIONS), TCA_MIRRED_PARMS);
      if (std::ranges::equal(value_in(action.value, TCA_ACT_KIND), kMirred) &&
          settings.size() >= sizeof(tc_mirred) &&
          load<tc_mirred>(settings.data()).eaction == TCA_EGRESS_REDIR)
        devices.insert(load<tc_mirred>(settings.data()).ifindex);
    }
  }
}

// Gives `visit` each entry of one of tc's lists, with its attributes.
void list(int netlink, uint16_t what, const tcmsg& place,
          const std::function<void(const tcmsg&, Bytes)>& visit) {
  const struct {
    nlmsghdr header;
    tcmsg place;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = what, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
            place};
  std::vector<uint8_t> answer(1 << 15);  // The kernel makes no longer part of a list.
  for (bool more = send(netlink, &request, sizeof request, 0) >= 0; more;) {
    int size = recv(netlink, answer.data(), answer.size(), 0);
    more = size > 0;
    for (auto* each = reinterpret_cast<nlmsghdr*>(answer.data()); more && NLMSG_OK(each, size);
         each = NLMSG_NEXT(each, size)) {
      more = each->nlmsg_type >= NLMSG_MIN_TYPE;
      const Bytes message(static_cast<const uint8_t*>(NLMSG_DATA(each)), NLMSG_PAYLOAD(each, 0));
      if (more) visit(load<tcmsg>(message.data()), message.subspan(sizeof(tcmsg)));
    }
  }
}

io::Descriptor open_netlink() {
  return io::Descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
}

// Where a filter for what the interface sends may be: under clsact, any queueing discipline or any class.
// The disciplines are found through the classes, since Linux lists them only for all interfaces at once.
std::set<uint32_t> parents_of_filters(int netlink, int interface) {
  constexpr uint32_t kRoot = 0;
  std::set<uint32_t> parents{TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS), kRoot};
  list(netlink, RTM_GETTCLASS, {.tcm_ifindex = interface}, [&](const tcmsg& each, Bytes /*settings*/) {
    const uint32_t inner_discipline = each.tcm_info;
    parents.insert({each.tcm_handle, TC_H_MAJ(each.tcm_handle), inner_discipline});
  });
  return parents;
}

}  // namespace

bool has_driver(int socket, int index, std::string_view driver) {
  ethtool_drvinfo about{.cmd = ETHTOOL_GDRVINFO};
  ifreq request{};
  request.ifr_ifindex = index;
  if (ioctl(socket, SIOCGIFNAME, &request) < 0) return false;
  request.ifr_data = reinterpret_cast<char*>(&about);
  return ioctl(socket, SIOCETHTOOL, &request) == 0 && about.driver == driver;
}

std::set<int> shapers_of(int interface) {
  std::set<int> devices;
  const io::Descriptor netlink = open_netlink();
  for (const uint32_t parent : parents_of_filters(netlink.get(), interface)) {
    list(netlink.get(), RTM_GETTFILTER, {.tcm_ifindex = interface, .tcm_parent = parent},
         [&](const tcmsg& /*place*/, Bytes filter) { add_redirections(filter, devices); });
  }
  std::erase_if(devices, [&](int index) { return !has_driver(netlink.get(), index, "ifb"); });
  return devices;
}

bool has_queue(int interface) {
  bool any = false;
  list(open_netlink().get(), RTM_GETQDISC, {.tcm_ifindex = interface},
       [&](const tcmsg& place, Bytes discipline) {
         const Bytes counts = value_in(discipline, TCA_STATS);
         any |= place.tcm_ifindex == interface && counts.size() >= sizeof(tc_stats) &&
                load<tc_stats>(counts.data()).qlen != 0;
       });
  return any;
}

}  // namespace cw::kernel

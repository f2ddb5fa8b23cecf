#include "kernel/tap_device.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cassert>
#include <system_error>

#include "kernel/held_frame.h"

namespace cw::kernel {
namespace {

constexpr short kKind = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;

io::Descriptor open_queue() { return io::Descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)); }

struct Offer {
  unsigned offloads = 0;
  uint8_t uncut = 0;
};

// A kernel refuses those that it does not know, and then cuts such frames up. The most come first.
constexpr unsigned kMergedTcp = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN;
constexpr unsigned kTrains = 0x60;          // TUN_F_USO4 and TUN_F_USO6, from Linux 6.2.
constexpr unsigned kMergedTunnels = 0x180;  // TUN_F_UDP_TUNNEL_GSO and its _CSUM, from 6.17.
constexpr std::array kOffers = {Offer{kMergedTcp | kTrains | kMergedTunnels,
                                      Record::kMergedTcp | Record::kMergedUdp | Record::kMergedInTunnel},
                                Offer{kMergedTcp | kTrains, Record::kMergedTcp | Record::kMergedUdp},
                                Offer{kMergedTcp, Record::kMergedTcp}};

}  // namespace

Result<TapDevice> TapDevice::make(const char* prefix, std::string title, int queue_length, bool offloads) {
  TapDevice device(std::move(title));
  device.fd_ = open_queue();
  const int fd = device.fd();
  if (fd < 0) return device.failed_to("open /dev/net/tun for");
  ifreq request{};
  fmt::format_to_n(request.ifr_name, sizeof request.ifr_name - 1, "{}%d", prefix);
  request.ifr_flags = kKind;
  if (ioctl(fd, TUNSETIFF, &request) < 0) return device.failed_to("make");
  const int header_size = sizeof(HeldFrame::Offloads);
  if (ioctl(fd, TUNSETVNETHDRSZ, &header_size) < 0) return device.failed_to("set the header size of");
  if (offloads) {
    const auto* const taken = std::ranges::find_if(
        kOffers, [fd](const Offer& offer) { return ioctl(fd, TUNSETOFFLOAD, offer.offloads) == 0; });
    if (taken == kOffers.end()) return device.failed_to("set the offloads of");
    device.uncut_ = taken->uncut;
  }

  device.control_ = io::Descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  const int netlink = device.control_.get();
  if (netlink < 0) return device.failed_to("open a netlink socket for");
  device.index_ = if_nametoindex(request.ifr_name);
  request.ifr_qlen = queue_length;
  // Under any other queueing discipline, a frame may reach the device after the program that sent it has gone
  // on.
  if (ioctl(netlink, SIOCSIFTXQLEN, &request) < 0 ||
      !device.set_queueing(RTM_NEWQDISC, TC_H_ROOT, 0, "noqueue"))
    return device.failed_to("set the queue of");
  return device;
}

bool TapDevice::set_queueing(uint16_t type, uint32_t parent, uint32_t handle, std::string_view kind,
                             Bytes options) const {
  struct {
    nlmsghdr header;
    tcmsg place;
    rtattr kind_header;
    std::array<char, 8> kind;
    rtattr options_header;
    std::array<uint8_t, 64> options;
  } request{{.nlmsg_type = type, .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE},
            {.tcm_ifindex = index_, .tcm_handle = handle, .tcm_parent = parent},
            {.rta_len = RTA_LENGTH(sizeof request.kind), .rta_type = TCA_KIND},
            {},
            {.rta_len = static_cast<uint16_t>(RTA_LENGTH(options.size())), .rta_type = TCA_OPTIONS}};
  assert(kind.size() < request.kind.size() && options.size() <= request.options.size());
  std::ranges::copy(kind, request.kind.begin());
  std::ranges::copy(options, request.options.begin());
  request.header.nlmsg_len =
      offsetof(decltype(request), options_header) + (options.empty() ? 0 : request.options_header.rta_len);
  struct {
    nlmsghdr header;
    nlmsgerr outcome;
  } answer{};
  if (send(control_.get(), &request, request.header.nlmsg_len, 0) < 0 ||
      recv(control_.get(), &answer, sizeof answer, 0) < 0)
    return false;
  errno = -answer.outcome.error;
  return errno == 0;
}

// A queue that has been detached still takes frames, and marks them with its old number. Linux steers no
// frame that bears the number of a queue which the device lacks.
Result<io::Descriptor> TapDevice::open_unsteered() const {
  io::Descriptor queue = open_queue();
  ifreq request{};
  ifreq detach{};
  detach.ifr_flags = IFF_DETACH_QUEUE;
  const bool named = queue.get() >= 0 && ioctl(fd(), TUNGETIFF, &request) == 0;
  request.ifr_flags = kKind;
  if (!named || ioctl(queue.get(), TUNSETIFF, &request) < 0 || ioctl(queue.get(), TUNSETQUEUE, &detach) < 0)
    return failed_to("add a queue to");
  return queue;
}

Status TapDevice::bring_up() const {
  ifreq request{};
  request.ifr_ifindex = index_;
  const bool named = ioctl(control_.get(), SIOCGIFNAME, &request) == 0;
  request.ifr_flags = IFF_UP | IFF_NOARP;
  if (!named || ioctl(control_.get(), SIOCSIFFLAGS, &request) < 0) return failed_to("bring up");
  return {};
}

bool TapDevice::serve(const Program& program, OwnDevice as) const {
  return bpf_map_update_elem(program.map("devices"), &as, &index_, BPF_ANY) == 0;
}

bool TapDevice::is_up() const {
  ifreq request{};
  request.ifr_ifindex = index_;
  return ioctl(control_.get(), SIOCGIFNAME, &request) == 0 &&
         ioctl(control_.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_UP) != 0;
}

Error TapDevice::failed_to(std::string_view what) const {
  return fail(errno == EPERM || errno == EACCES ? Code::kDenied : Code::kIo, "cannot {} {}: {}", what, title_,
              std::system_category().message(errno));
}

}  // namespace cw::kernel

#include "kernel/tap_device.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <system_error>

#include "kernel/keeper.h"
#include "kernel/netlink.h"

namespace cw::kernel {
namespace {

// Linux's virtio_net_hdr_v1_hash_tunnel has this size. With a shorter header, a device takes no merged
// tunnel.
constexpr int kHeaderSize = 24;

// A kernel refuses those that it does not know, and then cuts such frames up. The most come first.
constexpr unsigned kMergedTcp = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN;
constexpr unsigned kTrains = 0x60;          // TUN_F_USO4 and TUN_F_USO6, from Linux 6.2.
constexpr unsigned kMergedTunnels = 0x180;  // TUN_F_UDP_TUNNEL_GSO and its _CSUM, from 6.17.
constexpr std::array kOffers = {kMergedTcp | kTrains | kMergedTunnels, kMergedTcp | kTrains, kMergedTcp};

}  // namespace

Result<TapDevice> TapDevice::make(bool offloads) {
  const RtnlWait wait;
  TapDevice device;
  device.fd_ = io::Descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  const int fd = device.fd();
  if (fd < 0) return failed_to("open /dev/net/tun for");
  ifreq request{};
  std::ranges::copy(std::string_view("cwcut%d"), request.ifr_name);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
  if (ioctl(fd, TUNSETIFF, &request) < 0) return failed_to("make");
  if (ioctl(fd, TUNSETVNETHDRSZ, &kHeaderSize) < 0) return failed_to("set the header size of");
  const auto is_taken = [fd](unsigned offer) { return ioctl(fd, TUNSETOFFLOAD, offer) == 0; };
  if (offloads && std::ranges::none_of(kOffers, is_taken)) return failed_to("set the offloads of");

  device.control_ = io::Descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (device.control_.get() < 0) return failed_to("open a netlink socket for");
  device.index_ = if_nametoindex(request.ifr_name);
  request.ifr_qlen = 1;
  if (ioctl(device.control_.get(), SIOCSIFTXQLEN, &request) < 0) return failed_to("set the queue of");
  // Under any other queueing discipline, a frame may reach the device after the program that sent it has gone
  // on.
  const Status direct = Netlink(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE,
                                tcmsg{.tcm_ifindex = device.index_, .tcm_parent = TC_H_ROOT})
                            .add(TCA_KIND, "noqueue")
                            .send("set the queue of the tap's cutting device");
  if (!direct) return direct.error();
  return device;
}

Status TapDevice::bring_up() const {
  const RtnlWait wait;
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

Error TapDevice::failed_to(std::string_view what) {
  return fail(errno == EPERM || errno == EACCES ? Code::kDenied : Code::kIo,
              "cannot {} the tap's cutting device: {}", what, std::system_category().message(errno));
}

}  // namespace cw::kernel

#include "kernel/hold_device.h"

#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "kernel/programs/gate_layout.h"

namespace cw::kernel {
namespace {

// A kernel refuses those that it does not know, and then cuts such frames up. The most come first.
constexpr unsigned kMergedTcp = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN;
constexpr unsigned kTrains = 0x60;          // TUN_F_USO4 and TUN_F_USO6, from Linux 6.2.
constexpr unsigned kMergedTunnels = 0x180;  // TUN_F_UDP_TUNNEL_GSO and its _CSUM, from 6.17.
constexpr std::array kOffloads = {kMergedTcp | kTrains | kMergedTunnels, kMergedTcp | kTrains, kMergedTcp};

// Every ticket's frames fit, and the few that the host sends on a new interface.
constexpr int kQueueLength = kMaxHeld + 256;

Error failed_to(std::string_view what) {
  return fail(errno == EPERM || errno == EACCES ? Code::kDenied : Code::kIo,
              "cannot {} the tagger's hold device: {}", what, std::system_category().message(errno));
}

// Under any other queueing discipline, a frame may reach the device later than its ticket says.
bool send_unqueued(int netlink, int index) {
  struct {
    nlmsghdr header;
    tcmsg place;
    rtattr kind_header;
    std::array<char, 8> kind;
  } request{{.nlmsg_len = sizeof request,
             .nlmsg_type = RTM_NEWQDISC,
             .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE},
            {.tcm_ifindex = index, .tcm_parent = TC_H_ROOT},
            {.rta_len = RTA_LENGTH(sizeof request.kind), .rta_type = TCA_KIND},
            {"noqueue"}};
  struct {
    nlmsghdr header;
    nlmsgerr outcome;
  } answer{};
  if (send(netlink, &request, sizeof request, 0) < 0 || recv(netlink, &answer, sizeof answer, 0) < 0)
    return false;
  errno = -answer.outcome.error;
  return errno == 0;
}

bool attach(int function, int index) {
  bpf_tc_hook hook{.sz = sizeof hook, .ifindex = index, .attach_point = BPF_TC_INGRESS};
  bpf_tc_opts filter;
  std::memset(&filter, 0, sizeof filter);  // libbpf checks its padding too.
  filter.sz = sizeof filter;
  filter.prog_fd = function;
  return bpf_tc_hook_create(&hook) == 0 && bpf_tc_attach(&hook, &filter) == 0;
}

}  // namespace

Result<HoldDevice> HoldDevice::open(const Program& program) {
  io::Descriptor fd(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (fd.get() < 0) return failed_to("open /dev/net/tun for");
  ifreq request{};
  std::strcpy(request.ifr_name, "cwhold%d");  // NOLINT(clang-analyzer-security.insecureAPI.strcpy)
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(fd.get(), TUNSETIFF, &request) < 0) return failed_to("make");
  const int header_size = sizeof(HeldFrame::Offloads);
  const auto offer = [&fd](unsigned offloads) { return ioctl(fd.get(), TUNSETOFFLOAD, offloads) == 0; };
  if (ioctl(fd.get(), TUNSETVNETHDRSZ, &header_size) < 0 || std::ranges::none_of(kOffloads, offer))
    return failed_to("set the offloads of");

  const io::Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (netlink.get() < 0) return failed_to("open a netlink socket for");
  const int index = if_nametoindex(request.ifr_name);
  request.ifr_qlen = kQueueLength;
  if (ioctl(netlink.get(), SIOCSIFTXQLEN, &request) < 0 || !send_unqueued(netlink.get(), index))
    return failed_to("set the queue of");
  if (!attach(program.function("on_release"), index)) return failed_to("attach to");
  request.ifr_flags = IFF_UP | IFF_NOARP;
  if (ioctl(netlink.get(), SIOCSIFFLAGS, &request) < 0) return failed_to("bring up");
  return HoldDevice(std::move(fd), index);
}

HoldDevice::HoldDevice(io::Descriptor fd, int index)
    : fd_(std::move(fd)), index_(index), buffer_(sizeof(HeldFrame::Offloads) + kLongestFrame) {}

// It fails, and loses the frame, for one whose offloads it cannot describe.
std::optional<Bytes> HoldDevice::read() {
  const ssize_t size = ::read(fd_.get(), buffer_.data(), buffer_.size());
  if (size < 0) return errno == EINVAL ? std::optional(Bytes()) : std::nullopt;
  return Bytes(buffer_).first(size);
}

bool HoldDevice::write(const HeldFrame& frame) {
  return ::write(fd_.get(), frame.message().data(), frame.message().size()) >= 0;
}

}  // namespace cw::kernel

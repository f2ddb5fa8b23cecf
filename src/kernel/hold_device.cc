#include "kernel/hold_device.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <cstring>
#include <fstream>
#include <system_error>

#include "kernel/programs/gate_layout.h"
#include "kernel/tc_filter.h"

namespace cw::kernel {
namespace {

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

// The most that Linux allows. Every ticket's frames fit.
constexpr int kQueueLength = INT16_MAX;
static_assert(kMaxHeld <= kQueueLength + 1);

constexpr size_t kLongestMerged = 1 << 19;  // With BIG TCP. A read would cut a longer one off.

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

// A host may have every new interface steer what it receives to other CPUs. A frame that has come back could
// then be passed in a backlog that its fence does not go through. Only /sys has this setting.
void receive_unsteered(const char* name) {
  std::ofstream(fmt::format("/sys/class/net/{}/queues/rx-0/rps_cpus", name)) << 0;
}

TcFilter filter_on(int index) { return {index, Point::Direction::kRx, /*handle=*/1, /*priority=*/1}; }

}  // namespace

Result<std::unique_ptr<HoldDevice>> HoldDevice::open(const Program& program) {
  io::Descriptor fd(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (fd.get() < 0) return failed_to("open /dev/net/tun for");
  ifreq request{};
  std::strcpy(request.ifr_name, "cwhold%d");  // NOLINT(clang-analyzer-security.insecureAPI.strcpy)
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(fd.get(), TUNSETIFF, &request) < 0) return failed_to("make");
  const int header_size = sizeof(HeldFrame::Offloads);
  const auto* const taken = std::ranges::find_if(
      kOffers, [&fd](const Offer& offer) { return ioctl(fd.get(), TUNSETOFFLOAD, offer.offloads) == 0; });
  if (taken == kOffers.end() || ioctl(fd.get(), TUNSETVNETHDRSZ, &header_size) < 0)
    return failed_to("set the offloads of");

  io::Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (netlink.get() < 0) return failed_to("open a netlink socket for");
  const int index = if_nametoindex(request.ifr_name);
  receive_unsteered(request.ifr_name);
  request.ifr_qlen = kQueueLength;
  if (ioctl(netlink.get(), SIOCSIFTXQLEN, &request) < 0 || !send_unqueued(netlink.get(), index))
    return failed_to("set the queue of");
  if (!filter_on(index).attach(program.function("on_release"))) return failed_to("attach to");
  request.ifr_flags = IFF_UP | IFF_NOARP;
  if (ioctl(netlink.get(), SIOCSIFFLAGS, &request) < 0) return failed_to("bring up");
  aio_context_t writes = 0;
  if (syscall(SYS_io_setup, kMostAtOnce, &writes) < 0) return failed_to("set up writing to");
  return std::unique_ptr<HoldDevice>(
      new HoldDevice(std::move(fd), std::move(netlink), writes, index, taken->uncut));
}

HoldDevice::HoldDevice(io::Descriptor fd, io::Descriptor control, aio_context_t writes, int index,
                       uint8_t uncut)
    : fd_(std::move(fd)),
      control_(std::move(control)),
      writes_(writes),
      index_(index),
      uncut_(uncut),
      buffer_(sizeof(HeldFrame::Offloads) + kLongestMerged) {}

HoldDevice::~HoldDevice() { syscall(SYS_io_destroy, writes_); }

bool HoldDevice::works() const {
  ifreq request{};
  request.ifr_ifindex = index_;
  return ioctl(control_.get(), SIOCGIFNAME, &request) == 0 &&
         ioctl(control_.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_UP) != 0 &&
         filter_on(index_).program() != 0;
}

// It fails, and loses the frame, for one whose offloads it cannot describe.
std::optional<Bytes> HoldDevice::read() {
  const ssize_t size = ::read(fd_.get(), buffer_.data(), buffer_.size());
  if (size < 0) return errno == EINVAL ? std::optional(Bytes()) : std::nullopt;
  return Bytes(buffer_).first(size);
}

// The device never makes a write wait, so all are done when the first call returns.
std::bitset<HoldDevice::kMostAtOnce> HoldDevice::write(std::span<const HeldFrame> frames) {
  assert(frames.size() <= kMostAtOnce);
  std::array<iocb, kMostAtOnce> requests;
  std::array<iocb*, kMostAtOnce> list;
  for (size_t i = 0; i < frames.size(); ++i) {
    requests[i] = {.aio_data = i,
                   .aio_lio_opcode = IOCB_CMD_PWRITE,
                   .aio_fildes = static_cast<uint32_t>(fd_.get()),
                   .aio_buf = reinterpret_cast<uintptr_t>(frames[i].message().data()),
                   .aio_nbytes = frames[i].message().size()};
    list[i] = &requests[i];
  }
  syscall(SYS_io_submit, writes_, frames.size(), list.data());
  std::array<io_event, kMostAtOnce> outcomes;
  timespec no_wait{};
  const long count = syscall(SYS_io_getevents, writes_, 0, outcomes.size(), outcomes.data(), &no_wait);
  std::bitset<kMostAtOnce> written;
  for (long i = 0; i < count; ++i) written[outcomes[i].data] = outcomes[i].res >= 0;
  return written;
}

}  // namespace cw::kernel

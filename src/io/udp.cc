#include "io/udp.h"

#include <arpa/inet.h>
#include <linux/sock_diag.h>
#include <netdb.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <system_error>

#include "base/text.h"

namespace cw::io {
namespace {

constexpr size_t kBatchMessages = 64;
constexpr size_t kMessageBytes = 65536 + 192;  // The odd part spreads the buffers over the cache's sets.
constexpr int kSocketBufferBytes = 16 << 20;

Nanos to_nanos(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

bool set_option(int fd, int level, int name, int value) {
  return setsockopt(fd, level, name, &value, sizeof value) == 0;
}

// Without CAP_NET_ADMIN the size is capped by net.core.rmem_max or wmem_max.
bool set_buffer(int fd, int forced_name, int name) {
  return set_option(fd, SOL_SOCKET, forced_name, kSocketBufferBytes) ||
         set_option(fd, SOL_SOCKET, name, kSocketBufferBytes);
}

struct Ancillary {
  Nanos wall_time = 0;
  size_t segment_size = 0;
};

Ancillary read_ancillary(msghdr& message) {
  Ancillary found;
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(item), sizeof time);
      found.wall_time = to_nanos(time);
    } else if (item->cmsg_level == SOL_UDP && item->cmsg_type == UDP_GRO) {
      int size = 0;
      std::memcpy(&size, CMSG_DATA(item), sizeof size);
      found.segment_size = size;
    }
  }
  return found;
}

}  // namespace

// Reads again if the thread was interrupted between the clocks.
ClockPair read_both_clocks() {
  constexpr Nanos kLongestReading = 5 * kMicrosecond;
  constexpr int kTries = 4;
  for (int tries = 1;; ++tries) {
    const Nanos before = monotonic_now();
    const Nanos wall = wall_now();
    const Nanos after = monotonic_now();
    if (after - before <= kLongestReading || tries == kTries) return {after, wall - after};
  }
}

Nanos arrival_time(Nanos wall_stamp, Nanos earliest, const ClockPair& now, Nanos earlier_wall_offset) {
  const auto bounded = [&](Nanos time) { return std::max(earliest, std::min(time, now.monotonic)); };
  const auto misfit = [&](Nanos time) { return std::abs(bounded(time) - time); };
  const Nanos by_current = wall_stamp - now.wall_offset;
  const Nanos by_earlier = wall_stamp - earlier_wall_offset;
  return bounded(misfit(by_current) <= misfit(by_earlier) ? by_current : by_earlier);
}

Descriptor::~Descriptor() {
  if (fd_ >= 0) close(fd_);
}

Result<Endpoint> Endpoint::resolve(const std::string& host_port) {
  const bool any_port = host_port.ends_with(":0");
  const Result<HostPort> parsed = parse_host_port(any_port ? host_port + "1" : host_port);
  if (!parsed) return parsed.error();
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(parsed->host.c_str(), nullptr, &hints, &found); error != 0) {
    return fail(Code::kUnavailable, "cannot resolve {}: {}", parsed->host, gai_strerror(error));
  }
  const addrinfo* chosen = found;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = found;
  Endpoint endpoint;
  std::memcpy(&endpoint.address, chosen->ai_addr, chosen->ai_addrlen);
  endpoint.address.sin6_port = htons(any_port ? 0 : parsed->port);
  freeaddrinfo(found);
  return endpoint;
}

std::string Endpoint::text() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&address), size(), host.data(), host.size(), nullptr, 0,
              NI_NUMERICHOST);
  return format_host_port({host.data(), port()});
}

struct UdpSocket::Buffers {
  struct alignas(cmsghdr) Control {
    uint8_t bytes[CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))];
  };

  Buffers() {
    for (size_t i = 0; i < kBatchMessages; ++i) {
      vectors[i] = {data[i], kMessageBytes};
      messages[i].msg_hdr = {.msg_iov = &vectors[i],
                             .msg_iovlen = 1,
                             .msg_control = &controls[i],
                             .msg_controllen = sizeof(Control)};
    }
  }

  mmsghdr messages[kBatchMessages]{};
  iovec vectors[kBatchMessages]{};
  Control controls[kBatchMessages]{};
  alignas(64) uint8_t data[kBatchMessages][kMessageBytes];  // Not cleared, so unused pages cost nothing.
};

Result<UdpSocket> UdpSocket::open(const std::string& host_port) {
  const Result<Endpoint> wanted = Endpoint::resolve(host_port);
  if (!wanted) return wanted.error();
  UdpSocket opened(socket(wanted->address.sin6_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                   *wanted);
  const int fd = opened.fd();
  auto* address = reinterpret_cast<sockaddr*>(&opened.local_.address);
  socklen_t size = wanted->size();
  const bool ready = fd >= 0 && set_option(fd, SOL_UDP, UDP_GRO, 1) &&
                     set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1) &&
                     set_buffer(fd, SO_RCVBUFFORCE, SO_RCVBUF) && set_buffer(fd, SO_SNDBUFFORCE, SO_SNDBUF) &&
                     bind(fd, address, size) == 0 && getsockname(fd, address, &size) == 0;
  if (!ready) {
    return fail(Code::kIo, "cannot listen on UDP {}: {}", host_port, std::system_category().message(errno));
  }
  return opened;
}

UdpSocket::UdpSocket(int fd, const Endpoint& local)
    : fd_(fd),
      local_(local),
      buffers_(std::make_unique<Buffers>()),
      through_(monotonic_now()),
      earlier_wall_offset_(read_both_clocks().wall_offset) {}

UdpSocket::UdpSocket(UdpSocket&& other) noexcept = default;
UdpSocket& UdpSocket::operator=(UdpSocket&& other) noexcept = default;
UdpSocket::~UdpSocket() = default;

std::span<Datagram> UdpSocket::receive() {
  const Nanos before = monotonic_now();
  const int received = recvmmsg(fd(), buffers_->messages, kBatchMessages, MSG_DONTWAIT, nullptr);
  datagrams_.clear();
  drained_ = received < 0 ? errno == EAGAIN : received < static_cast<int>(kBatchMessages);
  messages_ = std::max(received, 0);
  if (received > 0) split_messages(received);
  if (drained_) through_ = std::max(through_, before - kMicrosecond);
  return datagrams_;
}

Bytes UdpSocket::memory() const { return {buffers_->data[0], sizeof buffers_->data}; }

void UdpSocket::split_messages(size_t count) {
  const ClockPair clocks = read_both_clocks();
  for (size_t i = 0; i < count; ++i) {
    mmsghdr& message = buffers_->messages[i];
    const Ancillary ancillary = read_ancillary(message.msg_hdr);
    message.msg_hdr.msg_controllen = sizeof(Buffers::Control);
    const Nanos time =
        arrival_time(ancillary.wall_time, through_ + kMicrosecond, clocks, earlier_wall_offset_);
    through_ = time - kMicrosecond;
    std::span<uint8_t> rest(buffers_->data[i], message.msg_len);
    const size_t segment_size = ancillary.segment_size > 0 ? ancillary.segment_size : rest.size();
    do {
      datagrams_.push_back({rest.first(std::min(segment_size, rest.size())), time});
      rest = rest.subspan(datagrams_.back().bytes.size());
    } while (!rest.empty());
  }
  if (drained_) earlier_wall_offset_ = clocks.wall_offset;
}

UdpSocket::Pressure UdpSocket::pressure() {
  std::array<uint32_t, SK_MEMINFO_VARS> info{};
  socklen_t size = sizeof info;
  if (getsockopt(fd(), SOL_SOCKET, SO_MEMINFO, info.data(), &size) == 0) {
    drops_ += static_cast<uint32_t>(info[SK_MEMINFO_DROPS] - drops_);  // The kernel's count wraps.
  }
  return {drops_, info[SK_MEMINFO_RMEM_ALLOC] > info[SK_MEMINFO_RCVBUF] / 2};
}

uint32_t wait_readable(std::span<const int> fds, Nanos deadline) {
  std::array<pollfd, 32> polled;
  assert(fds.size() <= polled.size());
  for (size_t i = 0; i < fds.size(); ++i) polled[i] = {.fd = fds[i], .events = POLLIN};
  const Nanos wait = std::max<Nanos>(deadline - monotonic_now(), 0);
  const timespec timeout{wait / kSecond, wait % kSecond};
  if (ppoll(polled.data(), fds.size(), deadline == kForever ? nullptr : &timeout, nullptr) <= 0) return 0;
  uint32_t readable = 0;
  for (size_t i = 0; i < fds.size(); ++i) readable |= polled[i].revents != 0 ? 1U << i : 0;
  return readable;
}

// From Linux 6.12, a thread that asks for a short slice takes the CPU when it wakes, where it would have
// waited milliseconds for another's slice to end. It needs no privilege, and gets no larger share.
void sharpen_timers() {
  struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0x08;  // SCHED_FLAG_KEEP_POLICY.
    int32_t nice = getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t slice = 100 * kMicrosecond;
    uint64_t unused[2]{};
  } attributes;  // The kernel's sched_attr, which glibc does not declare.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
  prctl(PR_SET_TIMERSLACK, 1);
}

void raise_priority(int steps) { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - steps); }

}  // namespace cw::io

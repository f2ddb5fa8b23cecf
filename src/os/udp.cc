#include "os/udp.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/errqueue.h>
#include <linux/filter.h>
#include <linux/net_tstamp.h>
#include <netdb.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cassert>
#include <optional>
#include <system_error>

#include "base/text.h"

namespace cw::io {
namespace {

constexpr size_t kBatchMessages = 64;
constexpr size_t kMessageBytes = 65536 + 192;  // The odd part spreads the buffers over the cache's sets.
constexpr int kSocketBufferBytes = 16 << 20;

// Linux begins to stamp some time after the host's first socket asks. Until then this leaves a datagram
// without a stamp. SO_TIMESTAMPNS would give it the time of reading, and so hide all that waits behind it.
constexpr int kArrivalStamps = SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;

Nanos to_nanos(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

bool set_option(int fd, int level, int name, int value) {
  return setsockopt(fd, level, name, &value, sizeof value) == 0;
}

// Without CAP_NET_ADMIN the size is capped by net.core.rmem_max or wmem_max.
bool set_buffer(int fd, int forced_name, int name, int bytes = kSocketBufferBytes) {
  return set_option(fd, SOL_SOCKET, forced_name, bytes) || set_option(fd, SOL_SOCKET, name, bytes);
}

// RFC 7348 forbids a tunnel's end to fragment. So a datagram that its interface cannot carry fails. Routers
// may still fragment IPv4, and no forged ICMP error can lower the limit.
bool forbid_fragments(int fd, bool ipv6) {
  return set_option(fd, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_INTERFACE) &&
         (!ipv6 || set_option(fd, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_INTERFACE));
}

Error cannot_listen(const std::string& address) {
  return fail(Code::kIo, "cannot listen on UDP {}: {}", address, std::system_category().message(errno));
}

// A classic BPF program that gives one answer to every packet.
bool attach_constant(int fd, int name, uint32_t answer) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, answer);
  const sock_fprog program{1, &instruction};
  return setsockopt(fd, SOL_SOCKET, name, &program, sizeof program) == 0;
}

// The kernel may ask this socket too whether to keep a card's datagrams together.
bool bind_for_sending(int fd, const Endpoint& local) {
  const bool ipv6 = local.address.sin6_family == AF_INET6;
  return fd >= 0 && set_option(fd, SOL_UDP, UDP_GRO, 1) && set_buffer(fd, SO_SNDBUFFORCE, SO_SNDBUF) &&
         hear_send_errors(fd, ipv6, true) && forbid_fragments(fd, ipv6) &&
         set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1) &&
         bind(fd, reinterpret_cast<const sockaddr*>(&local.address), local.size()) == 0;
}

int new_socket(const Endpoint& local) {
  return socket(local.address.sin6_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

template <typename Value>
Value value_of(const cmsghdr* item) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(item), sizeof value);
  return value;
}

struct Ancillary {
  Nanos wall_time = 0;  // Zero if it has no stamp, which makes it as early as it can have been.
  size_t segment_size = 0;
  std::optional<uint32_t> drops;  // The socket's count when the message came.
  int interface = 0;
};

Ancillary read_ancillary(msghdr& message) {
  Ancillary found;
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPING) {
      found.wall_time = to_nanos(value_of<scm_timestamping>(item).ts[0]);
    } else if (item->cmsg_level == SOL_UDP && item->cmsg_type == UDP_GRO) {
      found.segment_size = value_of<int>(item);
    } else if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SO_RXQ_OVFL) {
      found.drops = value_of<uint32_t>(item);
    } else if (item->cmsg_level == SOL_IP && item->cmsg_type == IP_PKTINFO) {
      found.interface = value_of<in_pktinfo>(item).ipi_ifindex;
    } else if (item->cmsg_level == SOL_IPV6 && item->cmsg_type == IPV6_PKTINFO) {
      found.interface = value_of<in6_pktinfo>(item).ipi6_ifindex;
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

Bytes Endpoint::host() const {
  if (address.sin6_family == AF_INET6) return address.sin6_addr.s6_addr;
  return {reinterpret_cast<const uint8_t*>(&address) + offsetof(sockaddr_in, sin_addr), sizeof(in_addr)};
}

bool Endpoint::same_host(const Endpoint& other) const {
  const auto plain = [](const Endpoint& each) {
    const bool mapped = each.address.sin6_family == AF_INET6 && IN6_IS_ADDR_V4MAPPED(&each.address.sin6_addr);
    return mapped ? each.host().last(sizeof(in_addr)) : each.host();
  };
  return std::ranges::equal(plain(*this), plain(other));
}

std::string Endpoint::text() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&address), size(), host.data(), host.size(), nullptr, 0,
              NI_NUMERICHOST);
  return format_host_port({host.data(), port()});
}

struct UdpSocket::Buffers {
  struct alignas(cmsghdr) Control {
    uint8_t bytes[CMSG_SPACE(sizeof(scm_timestamping)) + 2 * CMSG_SPACE(sizeof(int)) +
                  CMSG_SPACE(sizeof(in6_pktinfo))];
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
  Origin origins[kBatchMessages]{};
  alignas(64) uint8_t data[kBatchMessages][kMessageBytes];  // Not cleared, so unused pages cost nothing.
};

Result<UdpSocket> UdpSocket::open(const std::string& host_port) {
  const Result<Endpoint> wanted = Endpoint::resolve(host_port);
  if (!wanted) return wanted.error();
  UdpSocket opened(*wanted);
  if (!opened.prepare() || !set_buffer(opened.fd(), SO_RCVBUFFORCE, SO_RCVBUF) || !opened.bind_pair())
    return cannot_listen(host_port);
  return opened;
}

Result<UdpSocket> UdpSocket::open_beside() const {
  UdpSocket opened(local_);
  int doubled = 0;  // As the kernel keeps it.
  socklen_t size = sizeof doubled;
  const bool ready =
      opened.prepare() && getsockopt(fd(), SOL_SOCKET, SO_RCVBUF, &doubled, &size) == 0 &&
      set_buffer(opened.fd(), SO_RCVBUFFORCE, SO_RCVBUF, doubled / 2) &&
      (!tells_origins_ || opened.tell_origins()) && set_option(opened.fd(), SOL_SOCKET, SO_REUSEPORT, 1) &&
      bind(opened.fd(), reinterpret_cast<const sockaddr*>(&local_.address), local_.size()) == 0;
  if (!ready) return cannot_listen(local_.text());
  return opened;
}

// With a filter, the kernel checks a datagram's checksum before it queues it.
bool UdpSocket::prepare() {
  return fd() >= 0 && set_option(fd(), SOL_UDP, UDP_GRO, 1) &&
         set_option(fd(), SOL_SOCKET, SO_TIMESTAMPING, kArrivalStamps) &&
         set_option(fd(), SOL_SOCKET, SO_RXQ_OVFL, 1) &&
         attach_constant(fd(), SO_ATTACH_FILTER, UINT32_MAX) &&
         set_option(fd(), SOL_UDP, UDP_NO_CHECK6_RX, 1);
}

// The first socket shares its port only once it is bound, so a port that is in use is still refused.
bool UdpSocket::bind_pair() {
  auto* address = reinterpret_cast<sockaddr*>(&local_.address);
  socklen_t size = local_.size();
  sending_fd_ = Descriptor(new_socket(local_));
  return bind(fd(), address, size) == 0 && getsockname(fd(), address, &size) == 0 &&
         set_option(fd(), SOL_SOCKET, SO_REUSEPORT, 1) && bind_for_sending(sending_fd(), local_) &&
         attach_constant(fd(), SO_ATTACH_REUSEPORT_CBPF, 0);
}

Status UdpSocket::tell_origins() {
  const bool ipv6 = local_.address.sin6_family == AF_INET6;
  if (!(ipv6 ? set_option(fd(), SOL_IPV6, IPV6_RECVPKTINFO, 1) : set_option(fd(), SOL_IP, IP_PKTINFO, 1)))
    return fail(Code::kIo, "cannot learn where datagrams come from: {}",
                std::system_category().message(errno));
  for (size_t i = 0; i < kBatchMessages; ++i) {
    buffers_->messages[i].msg_hdr.msg_name = &buffers_->origins[i].source.address;
    buffers_->messages[i].msg_hdr.msg_namelen = local_.size();
  }
  tells_origins_ = true;
  return {};
}

UdpSocket::UdpSocket(const Endpoint& local)
    : fd_(new_socket(local)),
      sending_fd_(-1),
      local_(local),
      buffers_(std::make_unique<Buffers>()),
      through_(monotonic_now()),
      earlier_wall_offset_(read_both_clocks().wall_offset),
      starved_through_(through_) {}

UdpSocket::UdpSocket(UdpSocket&& other) noexcept = default;
UdpSocket& UdpSocket::operator=(UdpSocket&& other) noexcept = default;
UdpSocket::~UdpSocket() = default;

std::span<Datagram> UdpSocket::receive() {
  const Nanos before = monotonic_now();
  drops_.look(fd());
  const int received = recvmmsg(fd(), buffers_->messages, kBatchMessages, MSG_DONTWAIT, nullptr);
  datagrams_.clear();
  overflows_.clear();
  drained_ = received < 0 ? errno == EAGAIN : received < static_cast<int>(kBatchMessages);
  messages_ = std::max(received, 0);
  if (received > 0) split_messages(received);
  if (!drained_) return datagrams_;
  if (const uint64_t last = drops_.take_looked_at(); last > 0) note_overflow(monotonic_now(), last);
  through_ = std::max(through_, before - kMicrosecond);
  return datagrams_;
}

// Each message brings the count of the drops before it, so these came after `through_`.
void UdpSocket::note_overflow(Nanos until, uint64_t messages) {
  if (messages > 0) overflows_.push_back({through_, until, messages});
  dropped_messages_ += messages;
}

UdpSocket::Overflow UdpSocket::take_starved() {
  const Overflow starved{std::exchange(starved_through_, through_), monotonic_now(), drops_.take_starved()};
  dropped_messages_ += starved.messages;
  return starved;
}

Bytes UdpSocket::memory() const { return {buffers_->data[0], sizeof buffers_->data}; }

void UdpSocket::split_messages(size_t count) {
  const ClockPair clocks = read_both_clocks();
  for (size_t i = 0; i < count; ++i) drops_.note_read(buffers_->messages[i].msg_len);
  for (size_t i = 0; i < count; ++i) {
    mmsghdr& message = buffers_->messages[i];
    const Ancillary ancillary = read_ancillary(message.msg_hdr);
    message.msg_hdr.msg_controllen = sizeof(Buffers::Control);
    const Nanos time =
        arrival_time(ancillary.wall_time, through_ + kMicrosecond, clocks, earlier_wall_offset_);
    if (ancillary.drops) note_overflow(time, drops_.take_until(fd(), *ancillary.drops));
    through_ = time - kMicrosecond;
    buffers_->origins[i].interface = ancillary.interface;
    std::span<uint8_t> rest(buffers_->data[i], message.msg_len);
    const size_t segment_size = ancillary.segment_size > 0 ? ancillary.segment_size : rest.size();
    do {
      datagrams_.push_back({rest.first(std::min(segment_size, rest.size())), time, &buffers_->origins[i]});
      rest = rest.subspan(datagrams_.back().bytes.size());
    } while (!rest.empty());
  }
  if (drained_) earlier_wall_offset_ = clocks.wall_offset;
}

bool renew_sending_socket(int fd, const Endpoint& local) {
  const Descriptor fresh(new_socket(local));
  return bind_for_sending(fresh.get(), local) && dup3(fresh.get(), fd, O_CLOEXEC) >= 0;
}

bool hear_send_errors(int fd, bool ipv6, bool heard) {
  return set_option(fd, SOL_IP, IP_RECVERR, heard ? 1 : 0) &&
         (!ipv6 || set_option(fd, SOL_IPV6, IPV6_RECVERR, heard ? 1 : 0));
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

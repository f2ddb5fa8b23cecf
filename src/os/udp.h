#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "base/wire.h"
#include "os/clock.h"
#include "os/udp_drops.h"

namespace cw::io {

struct ClockPair {
  Nanos monotonic = 0;
  Nanos wall_offset = 0;  // Added to a monotonic time, gives the wall clock. Good to a few microseconds.
};

ClockPair read_both_clocks();

// The monotonic time of a kernel's wall-clock stamp, which is known to lie from `earliest` to now. If the
// wall clock stepped while the packet waited, it is `earlier_wall_offset` that puts the stamp there.
Nanos arrival_time(Nanos wall_stamp, Nanos earliest, const ClockPair& now, Nanos earlier_wall_offset);

// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  int get() const { return fd_; }

 private:
  int fd_;
};

// An IPv4 or IPv6 address with its port.
struct Endpoint {
  // From "host:port", where the port may be 0. Blocks while it looks up a name; prefers IPv4.
  static Result<Endpoint> resolve(const std::string& host_port);

  std::string text() const;
  uint16_t port() const { return ntohs(address.sin6_port); }
  Bytes host() const;                           // The address alone.
  bool same_host(const Endpoint& other) const;  // An IPv4 address is the same as its IPv6 form.
  socklen_t size() const {
    return address.sin6_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  }
  bool operator==(const Endpoint& other) const {
    return std::memcmp(&address, &other.address, sizeof address) == 0;
  }

  sockaddr_in6 address{};  // Holds a sockaddr_in if the family is AF_INET. Family 0 is nowhere.
};

// Where a datagram came from. The source can be forged, and the interface cannot.
struct Origin {
  Endpoint source;
  int interface = 0;
};

struct Datagram {
  std::span<uint8_t> bytes;
  Nanos time = 0;                  // When the kernel received it. Never lower than that of the one before.
  const Origin* origin = nullptr;  // Filled only after UdpSocket::tell_origins().
};

// A non-blocking UDP socket that receives in batches. Send through it with a UdpSender.
class UdpSocket {
 public:
  // The most datagrams that the kernel hands over, or drops, as one message.
  static constexpr size_t kMaxSegments = 128;

  // Binds "host:port". Port 0 picks a free one.
  static Result<UdpSocket> open(const std::string& host_port);

  // Another that receives at the same address, with the same settings. It gets nothing until the kernel is
  // told to steer datagrams to it (UdpPort), and cannot send.
  Result<UdpSocket> open_beside() const;

  UdpSocket(UdpSocket&& other) noexcept;
  UdpSocket& operator=(UdpSocket&& other) noexcept;
  ~UdpSocket();

  int fd() const { return fd_.get(); }
  const Endpoint& local() const { return local_; }

  // Has the same address, gets no datagrams, and fails a send if the outgoing queue is full. Linux tells that
  // only to a socket that also hears of ICMP errors, and those would let anyone interrupt reading.
  int sending_fd() const { return sending_fd_.get(); }

  Status tell_origins();

  // What is waiting, as far as one system call takes it. Valid until the next call.
  std::span<Datagram> receive();

  size_t messages() const { return messages_; }  // How many those came in.
  Bytes memory() const;                          // Where those datagrams lie.

  bool drained() const { return drained_; }  // The last receive() left nothing waiting.

  // Every datagram that arrived up to this time has been returned, and all to come will be later by a
  // microsecond or more. It moves with every receive(), even an empty one.
  Nanos through() const { return through_; }

  // Messages that the socket may have had no room for. Each is one datagram, or up to kMaxSegments that
  // travelled together. A datagram with a wrong checksum is among them only if the socket was full when it
  // came.
  struct Overflow {
    Nanos from = 0;
    Nanos to = 0;
    uint64_t messages = 0;
  };

  // Those that the last receive() came past. With the earlier ones, they are all up to through().
  std::span<const Overflow> overflows() const { return overflows_; }

  // The same since the last call, for messages dropped as the whole host was out of memory for sockets. It
  // reads a file if the socket has discarded anything since.
  Overflow take_starved();

  uint64_t dropped_messages() const { return dropped_messages_; }  // In all overflows so far.
  const UdpDrops& drops() const { return drops_; }                 // As of the last receive().

 private:
  struct Buffers;

  explicit UdpSocket(const Endpoint& local);
  bool prepare();
  bool bind_pair();
  void split_messages(size_t count);
  void note_overflow(Nanos until, uint64_t messages);

  Descriptor fd_;
  Descriptor sending_fd_;
  Endpoint local_;
  std::unique_ptr<Buffers> buffers_;
  std::vector<Datagram> datagrams_;
  size_t messages_ = 0;
  bool tells_origins_ = false;
  bool drained_ = true;
  Nanos through_ = 0;
  Nanos earlier_wall_offset_ = 0;  // As it was when the socket was last emptied.
  UdpDrops drops_;
  std::vector<Overflow> overflows_;
  uint64_t dropped_messages_ = 0;
  Nanos starved_through_;
};

// Puts an empty socket in the place of a UdpSocket's sending_fd(). What the old one has sent still leaves.
bool renew_sending_socket(int fd, const Endpoint& local);

// Sets whether sends fail for a full outgoing queue, and for an ICMP error about an earlier datagram.
bool hear_send_errors(int fd, bool ipv6, bool heard);

// Blocks until one of `fds` can be read, or until `deadline`, which may be kForever. Returns a bit for
// each that can. Call sharpen_timers() first, or the kernel may wake the thread 50 us late.
uint32_t wait_readable(std::span<const int> fds, Nanos deadline);
void sharpen_timers();  // For the calling thread.

// Lowers the calling thread's nice value by `steps`, if CAP_SYS_NICE or RLIMIT_NICE allows it.
void raise_priority(int steps);

}  // namespace cw::io

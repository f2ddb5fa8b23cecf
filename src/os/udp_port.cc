#include "os/udp_port.h"

#include <linux/filter.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <cassert>
#include <system_error>

namespace cw::io {
namespace {

// A socket's place in its port's group, in the order of binding. The second is the one for sending.
uint32_t place_of(size_t queue) { return queue == 0 ? 0 : queue + 1; }

// It sees the UDP payload. A load past the end returns 0.
std::vector<sock_filter> steering_program(std::span<const UdpPort::Range> ranges) {
  std::vector<sock_filter> program{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 4),
                                   BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 8)};
  for (const UdpPort::Range& range : ranges) {
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, range.last, 2, 0));
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, range.first, 0, 1));
    program.push_back(BPF_STMT(BPF_RET | BPF_K, place_of(range.queue)));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  return program;
}

}  // namespace

UdpPort::UdpPort(UdpSocket socket) : poll_(epoll_create1(EPOLL_CLOEXEC)), through_(socket.through()) {
  add_queue(std::move(socket));
}

void UdpPort::add_queue(UdpSocket socket) {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = queues_.size()}};
  epoll_ctl(poll_.get(), EPOLL_CTL_ADD, socket.fd(), &event);
  queues_.push_back({std::move(socket)});
}

// No queue is ever closed, since the kernel would give its place to another.
Status UdpPort::steer(std::span<const Range> ranges) {
  assert(ranges.size() <= kMostRanges);
  for (const Range& range : ranges) {
    assert(range.queue < kMostQueues);
    while (queues_.size() <= range.queue) {
      Result<UdpSocket> added = socket().open_beside();
      if (!added) return added.error();
      add_queue(std::move(*added));
    }
  }
  std::vector<sock_filter> program = steering_program(ranges);
  const sock_fprog whole{static_cast<uint16_t>(program.size()), program.data()};
  if (setsockopt(socket().fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &whole, sizeof whole) == 0) return {};
  return fail(Code::kIo, "cannot steer UDP {}: {}", socket().local().text(),
              std::system_category().message(errno));
}

void UdpPort::activate(size_t index) {
  if (!std::exchange(queues_[index].active, true)) active_.push_back(&queues_[index]);
}

void UdpPort::sweep() {
  for (size_t index = 0; index < queues_.size(); ++index) activate(index);
}

std::span<const Datagram> UdpPort::receive() {
  const Nanos polled_at = monotonic_now();
  std::array<epoll_event, kMostQueues> ready;
  const int count = epoll_wait(poll_.get(), ready.data(), ready.size(), 0);
  for (int i = 0; i < count; ++i) activate(ready[i].data.u64);

  const Nanos known_until = read_active(polled_at);
  take_until(known_until);
  through_ = std::max(through_, known_until - kMicrosecond);
  drained_ = std::ranges::all_of(
      active_, [](const Queue* queue) { return queue->waiting.empty() && queue->socket.drained(); });
  std::erase_if(active_, [](Queue* queue) {
    queue->active = queue->socket.messages() > 0 || !queue->socket.drained();
    return !queue->active;
  });
  return datagrams_;
}

// Returns the time before which no queue has an unread datagram.
Nanos UdpPort::read_active(Nanos polled_at) {
  overflows_.clear();
  messages_ = 0;
  fill_ = 0;
  overflowing_ = false;
  Nanos known_until = polled_at;
  for (Queue* queue : active_) {
    UdpSocket& socket = queue->socket;
    if (queue->waiting.empty()) {
      queue->waiting = socket.receive();
      overflows_.insert(overflows_.end(), socket.overflows().begin(), socket.overflows().end());
      messages_ += socket.messages();
      overflowing_ |= socket.drops().overflowing();
    }
    fill_ = std::max(fill_, socket.drops().fill());
    known_until = std::min(known_until, socket.through() + kMicrosecond);
  }
  return known_until;
}

// Mostly one queue has them all, and they need no copying.
void UdpPort::take_until(Nanos time) {
  datagrams_ = {};
  size_t most = 0;
  for (Queue* queue : active_) {
    const auto end = std::ranges::upper_bound(queue->waiting, time, {}, &Datagram::time);
    const std::span<Datagram> due(queue->waiting.begin(), end);
    queue->waiting = {end, queue->waiting.end()};
    if (due.size() > most) memory_ = queue->socket.memory();
    most = std::max(most, due.size());
    if (datagrams_.empty()) {
      datagrams_ = due;
    } else if (!due.empty()) {
      merging_.clear();
      std::ranges::merge(datagrams_, due, std::back_inserter(merging_), {}, &Datagram::time, &Datagram::time);
      merged_.swap(merging_);
      datagrams_ = merged_;
    }
  }
  // The kernel stamps a datagram a moment before it queues it.
  for (Datagram& datagram : datagrams_) {
    if (datagram.time >= through_ + kMicrosecond) break;
    datagram.time = through_ + kMicrosecond;
  }
}

std::vector<UdpSocket::Overflow> UdpPort::take_starved() {
  std::vector<UdpSocket::Overflow> starved;
  starved.reserve(queues_.size());
  for (Queue& queue : queues_) starved.push_back(queue.socket.take_starved());
  return starved;
}

uint64_t UdpPort::dropped_messages() const {
  uint64_t sum = 0;
  for (const Queue& queue : queues_) sum += queue.socket.dropped_messages();
  return sum;
}

uint64_t UdpPort::discarded() const {
  uint64_t sum = 0;
  for (const Queue& queue : queues_) sum += queue.socket.drops().discarded();
  return sum;
}

}  // namespace cw::io

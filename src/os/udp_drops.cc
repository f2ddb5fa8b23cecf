#include "os/udp_drops.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

namespace cw::io {
namespace {

// The kernel charges a message for the buffers that it lies in: up to twice its size, or a card's whole page.
constexpr size_t charge_of(size_t bytes) { return 2 * bytes + 4608; }
constexpr size_t kLargestCharge = charge_of(65536);

// A line of names, and then a line of values.
uint64_t ipv4_memory_errors() {
  std::ifstream file("/proc/self/net/snmp");
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    if (!names.starts_with("Udp:")) continue;
    std::istringstream name_list(names);
    std::istringstream value_list(values);
    for (std::string name, value; name_list >> name && value_list >> value;) {
      if (name == "MemErrors") return std::stoull(value);
    }
  }
  return 0;
}

uint64_t ipv6_memory_errors() {
  std::ifstream file("/proc/self/net/snmp6");
  uint64_t value = 0;
  for (std::string name; file >> name >> value;) {
    if (name == "Udp6MemErrors") return value;
  }
  return 0;
}

}  // namespace

void UdpDrops::look(int fd) {
  std::array<uint32_t, SK_MEMINFO_VARS> info{};
  socklen_t size = sizeof info;
  getsockopt(fd, SOL_SOCKET, SO_MEMINFO, info.data(), &size);
  const size_t room = info[SK_MEMINFO_RCVBUF];
  const size_t held_before = std::exchange(held_, info[SK_MEMINFO_RMEM_ALLOC]);
  fill_ = static_cast<double>(held_) / room;

  // The kernel goes on charging for what was read, up to a quarter of the room, and then lets it all go.
  const size_t freed = released_ == 0 ? 0 : std::exchange(released_, 0) + std::min(held_before, room / 4);
  const bool was_full = std::max(held_before, held_ + freed) + kLargestCharge > room;
  const uint64_t from = counted_;
  counted_ += static_cast<uint32_t>(info[SK_MEMINFO_DROPS] - counted_);  // The kernel's count wraps.
  overflowing_ = was_full && counted_ > from;
  if (overflowing_) while_full_.push_back({from, counted_});
}

void UdpDrops::note_read(size_t bytes) { released_ += charge_of(bytes); }

uint64_t UdpDrops::take_until(int fd, uint32_t count) {
  const auto ahead = static_cast<int32_t>(count - taken_);
  if (ahead <= 0) return 0;
  if (taken_ + ahead > counted_) look(fd);
  return take(std::min(taken_ + ahead, counted_));
}

uint64_t UdpDrops::take(uint64_t until) {
  uint64_t overflows = 0;
  while (!while_full_.empty() && while_full_.front().from < until) {
    Range& range = while_full_.front();
    const uint64_t end = std::min(range.to, until);
    overflows += end - std::exchange(range.from, end);
    if (range.from == range.to) while_full_.pop_front();
  }
  discarded_ += until - std::exchange(taken_, until) - overflows;
  return overflows;
}

uint64_t UdpDrops::take_starved() {
  const uint64_t unexamined = discarded_ - std::exchange(examined_, discarded_);
  if (unexamined == 0) return 0;
  const uint64_t errors = std::max(host_memory_errors(), memory_errors_spent_);
  const uint64_t starved = std::min(unexamined, errors - memory_errors_spent_);
  memory_errors_spent_ += starved;
  return starved;
}

uint64_t UdpDrops::host_memory_errors() { return ipv4_memory_errors() + ipv6_memory_errors(); }

}  // namespace cw::io

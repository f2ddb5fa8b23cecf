#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

namespace cw::io {

// Tells a UDP socket's overflows from its other drops. Linux has one count for both, and raises it for every
// datagram with a wrong checksum, which anyone can send. But a socket overflows only when it is full, and
// only its reader makes it emptier. So a look before each read shows whether the drops since the last look
// can have been overflows.
class UdpDrops {
 public:
  // Call it before each read. It costs a system call.
  void look(int fd);

  // Call it for each message read.
  void note_read(size_t bytes);

  // Takes the drops up to this value of the kernel's count, which a message brings with it, and returns how
  // many of them may have been overflows. Looks again if the count is past the last look.
  uint64_t take_until(int fd, uint32_t count);
  uint64_t take_looked_at() { return take(counted_); }

  // Returns how many of the other drops since the last call may have been for want of memory on the whole
  // host. That is rare, and costly to find out.
  uint64_t take_starved();

  uint64_t discarded() const { return discarded_; }  // Taken, and not overflows.
  bool overflowing() const { return overflowing_; }  // Between the last two looks.
  double fill() const { return fill_; }              // At the last look, from 0 to about 1.

 private:
  // The drops after number `from`, up to number `to`.
  struct Range {
    uint64_t from = 0;
    uint64_t to = 0;
  };

  static uint64_t host_memory_errors();
  uint64_t take(uint64_t until);

  uint64_t counted_ = 0;  // At the last look.
  uint64_t taken_ = 0;
  std::deque<Range> while_full_;  // Not yet taken.
  size_t held_ = 0;               // Bytes, as the kernel charges them, at the last look.
  size_t released_ = 0;           // The most that reads have taken off since.
  double fill_ = 0;
  bool overflowing_ = false;

  uint64_t discarded_ = 0;
  uint64_t examined_ = 0;  // Of those, by take_starved().
  uint64_t memory_errors_spent_ = host_memory_errors();
};

}  // namespace cw::io

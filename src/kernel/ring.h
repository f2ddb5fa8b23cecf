#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "base/wire.h"

namespace cw::kernel {

// Reads a kernel ring buffer in place. libbpf's reader frees each record before it shows the next, and does
// not tell an empty ring from one whose next record is still being written.
class Ring {
 public:
  // As the kernel lays it out. Positions count bytes, and never wrap.
  struct Memory {
    uint64_t* consumer = nullptr;
    const uint64_t* producer = nullptr;
    const uint8_t* data = nullptr;  // Twice in a row, so that no record is in two pieces.
    size_t size = 0;                // A power of two.
    std::shared_ptr<void> owner;
  };

  static Result<Ring> map(int ring, size_t size);
  explicit Ring(Memory memory);

  // Past every record that has been given its place so far.
  uint64_t end() const;

  // The next record before `end`, which lasts until release(). Nothing if there is none, or it is unfinished.
  std::optional<Bytes> front(uint64_t end);
  void pop() { position_ = after_front_; }
  uint64_t position() const { return position_; }  // Past all that have been popped.

  // Gives the kernel back the room of those records.
  void release();

 private:
  Memory memory_;
  uint64_t position_;
  uint64_t after_front_ = 0;
};

}  // namespace cw::kernel

#pragma once

#include <future>
#include <stop_token>

#include "base/time.h"
#include "kernel/program.h"
#include "kernel/programs/layout.h"
#include "kernel/ring.h"

namespace cw::kernel {

// Gives a program's ring its memory: a small one, and a large one for as long as it carries bulk traffic.
class RingMemory {
 public:
  // Traffic is bulk if it fills the small one in this time.
  static constexpr Nanos kBulkLap = 250 * kMillisecond;
  static constexpr Nanos kLargeFor = 300 * kSecond;  // After the last such lap.

  // Both sizes are powers of two. It does not grow unless the second is greater. `shared` must outlive it.
  static Result<std::unique_ptr<RingMemory>> open(const Program& program, Shared& shared, size_t small_bytes,
                                                  size_t large_bytes);

  ~RingMemory() { stop_.request_stop(); }

  Ring& ring() { return ring_; }

  // Call it before each drain. It never waits: Linux may take a second to make or free a memory.
  void tend(Nanos now);

  int bell() const { return program_.map("bell"); }  // Signals when a program wakes the reader.

 private:
  using Mapping = std::shared_ptr<void>;

  struct Mappings {
    Mapping lanes;
    Mapping small;
    Mapping bell_tail;
    Mapping bell_head;
  };

  RingMemory(Program program, Shared& shared, Mappings mappings);

  void finish_change(Nanos now);

  Program program_;
  Shared& shared_;
  Mappings mappings_;
  Mapping large_;
  Ring ring_;
  uint64_t lap_position_ = 0;
  Nanos lap_time_ = kLongAgo;
  Nanos large_until_ = kLongAgo;
  Nanos next_try_ = kLongAgo;
  std::stop_source stop_;
  std::future<Result<Mapping>> change_;  // What `large_` will be.
};

}  // namespace cw::kernel

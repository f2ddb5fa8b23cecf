#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/time.h"
#include "kernel/tap_device.h"

namespace cw::kernel {

// Puts a sender on this host to sleep while its chain has a long line of held frames.
//
// The process holds copies, for which no socket is charged. The spent frames themselves queue at this tap
// device, which drops them slowly. They fill their sockets' buffers meanwhile, as in any slow queue. Each
// slot has queues of its own, and no CPU waits.
//
// Linux takes seconds to add the queues of hundreds of slots, so a thread of its own does that. Until a slot
// has them, its frames are held as ever.
class Brake {
 public:
  explicit Brake(Program program);
  ~Brake();

  void add_slot(uint32_t slot);

  // Call it when interfaces have changed. A device that no longer works is then replaced.
  void mend();

 private:
  void run();
  void keep_device();
  Status make_device();

  // The thread's alone.
  Program program_;
  std::optional<TapDevice> device_;
  size_t served_ = 0;  // The device has the queues of this many slots.
  Nanos next_try_ = kLongAgo;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::vector<uint32_t> slots_;
  bool has_news_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace cw::kernel

#pragma once

#include <optional>
#include <set>

#include "base/time.h"
#include "kernel/tap_device.h"

namespace cw::kernel {

// Puts a sender on this host to sleep while its chain has a long line of held frames.
//
// The process holds copies, for which no socket is charged. The spent frames themselves queue at this tap
// device, which drops them slowly. They fill their sockets' buffers meanwhile, as in any slow queue. Each
// slot has queues of its own, and no CPU waits.
class Brake {
 public:
  explicit Brake(Program program) : program_(std::move(program)) { mend(/*interfaces_changed=*/false); }

  void add_slot(uint32_t slot);

  // Replaces a device that no longer works. Call it often. Without one, frames are held as ever.
  void mend(bool interfaces_changed);

 private:
  Status make_device();

  Program program_;
  std::set<uint32_t> slots_;
  std::optional<TapDevice> device_;
  Nanos next_try_ = kLongAgo;
};

}  // namespace cw::kernel

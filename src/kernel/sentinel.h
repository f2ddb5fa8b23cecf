#pragma once

#include <atomic>
#include <latch>
#include <thread>

#include "kernel/programs/gate_layout.h"
#include "os/udp.h"

namespace cw::kernel {

// For a thread on which held packets wait. Without the privilege it has what an inline tagger's thread has.
void hasten_thread(const std::string& name);

// Tells a kernel program that the process has been stopped, frozen or killed. It has a thread that sleeps on
// the flag, which the kernel clears as it takes that thread out of its sleep.
class Sentinel {
 public:
  // `nudge` is an eventfd that does not block.
  Sentinel(PauseFlag& flag, io::Descriptor nudge);
  ~Sentinel();

  // If the flag is not up, it soon will be. Only the sentinel's own thread raises it, since another might do
  // so just before the pause reaches it too. For any thread.
  bool is_up();

 private:
  void run();

  PauseFlag& flag_;
  io::Descriptor nudge_;
  std::atomic<bool> closing_ = false;
  std::latch started_{1};
  std::thread thread_;
};

}  // namespace cw::kernel

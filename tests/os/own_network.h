#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <cstdlib>

#include "os/udp.h"

namespace cw::io {

// Puts the calling thread, and the commands that it runs, in a new network namespace for as long as this
// lives.
class OwnNetwork {
 public:
  OwnNetwork() : entered_(unshare(CLONE_NEWNET) == 0) {
    if (entered_) run("ip link set lo up");
  }
  ~OwnNetwork() {
    if (entered_) setns(outside_.get(), CLONE_NEWNET);
  }
  OwnNetwork(const OwnNetwork&) = delete;
  OwnNetwork& operator=(const OwnNetwork&) = delete;

  bool entered() const { return entered_; }  // It needs root.

  // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe)
  static void run(const std::string& command) { ASSERT_EQ(std::system(command.c_str()), 0) << command; }

 private:
  Descriptor outside_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  bool entered_;
};

}  // namespace cw::io

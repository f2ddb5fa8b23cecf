#pragma once

#include <linux/aio_abi.h>

#include <bitset>

#include "kernel/held_frame.h"
#include "kernel/program.h"
#include "kernel/tap_device.h"

namespace cw::kernel {

// The tap device in which held frames wait for their process. It goes when the process does.
//
// Merged frames that it cannot describe reach it cut up as a card would cut them.
class HoldDevice {
 public:
  static constexpr size_t kMostAtOnce = 64;

  // What is written to it goes to the program's on_release.
  static Result<std::unique_ptr<HoldDevice>> open(const Program& program);
  ~HoldDevice();

  // For any thread.
  int index() const { return device_.index(); }
  uint8_t uncut() const {
    return device_.uncut();
  }  // The Record flags of the merged frames that it can describe.
  bool works() const;  // It is there, is up, and has its filter.

  // The next HeldFrame's message, which lasts until the next call. Nothing if none is waiting.
  std::optional<Bytes> read();

  // Returns which of them the kernel took. It is one system call, so no pause comes between two frames. The
  // kernel usually takes each all the way before it begins the next.
  std::bitset<kMostAtOnce> write(std::span<const HeldFrame> frames);

 private:
  HoldDevice(TapDevice device, aio_context_t writes);

  TapDevice device_;
  aio_context_t writes_;
  std::vector<uint8_t> buffer_;
};

}  // namespace cw::kernel

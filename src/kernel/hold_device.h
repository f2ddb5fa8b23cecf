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

  // The program diverts frames to it from now on. If it has gone already, works() says so.
  void take_over() const { device_.serve(program_, kHoldDevice); }

  // For any thread.
  uint8_t uncut() const {
    return device_.uncut();
  }  // The Record flags of the merged frames that it can describe.
  bool works() const;  // It is there, is up, and has its filters.

  // The next HeldFrame's message, which lasts until the next call. Nothing if none is waiting.
  std::optional<Bytes> read();

  // Returns which of them the kernel took. It is one system call, so no pause comes between two frames. The
  // kernel usually takes each all the way before it begins the next.
  std::bitset<kMostAtOnce> write(std::span<const HeldFrame> frames);

 private:
  HoldDevice(Program program, TapDevice device, io::Descriptor inlet, aio_context_t writes);

  Program program_;
  TapDevice device_;
  io::Descriptor inlet_;  // Unsteered, so that a fence goes through the same CPU's backlog as its frames.
  aio_context_t writes_;
  std::vector<uint8_t> buffer_;
};

}  // namespace cw::kernel

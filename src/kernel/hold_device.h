#pragma once

#include "io/udp.h"
#include "kernel/held_frame.h"
#include "kernel/program.h"

namespace cw::kernel {

// The tap device in which held frames wait for their process. It goes when the process does.
//
// Merged frames that it cannot describe reach it cut up as a card would cut them.
class HoldDevice {
 public:
  // What is written to it goes to the program's on_release.
  static Result<HoldDevice> open(const Program& program);

  int index() const { return index_; }

  // The next HeldFrame's message, which lasts until the next call. Nothing if none is waiting.
  std::optional<Bytes> read();

  // The kernel usually takes the frame all the way before this returns.
  bool write(const HeldFrame& frame);

 private:
  HoldDevice(io::Descriptor fd, int index);

  io::Descriptor fd_;
  int index_;
  std::vector<uint8_t> buffer_;
};

}  // namespace cw::kernel

#pragma once

#include <array>

#include "os/udp.h"

namespace cw::cloud {

using Mac = std::array<uint8_t, 6>;
std::string mac_text(const Mac& mac);

// A tap device in the calling thread's namespace, held as a hypervisor holds a guest's. What is written to
// `file` comes in by it, and what leaves by it is read there. It is deleted with this.
struct Device {
  // It is up. Its own address is made from its guest's, as libvirt does.
  static Result<Device> make(const std::string& name, Mac guest);

  io::Descriptor file;
  int index = 0;
};

}  // namespace cw::cloud

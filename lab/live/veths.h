#pragma once

#include "lab/live/namespace.h"

namespace cw::lab {

// Room for a capture's jumbo frames.
inline constexpr int kVethMtu = 65'000;

// Both ends have it, so they need no ARP.
inline constexpr const char* kVethMac = "02:00:00:00:00:01";

// A pair of devices of one name. Their addresses share a /31.
struct Veth {
  std::string device;
  std::string near_address;
  std::string far_address;
};

// Two new namespaces, and veths between them.
struct Veths {
  // Returns once every device carries packets.
  static Result<Veths> lay(std::span<const Veth> veths);

  Namespace near;
  Namespace far;
};

}  // namespace cw::lab

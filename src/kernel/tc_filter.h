#pragma once

#include <optional>

#include "base/point.h"

namespace cw::kernel {

// The place of one program among an interface's tc filters.
struct TcFilter {
  int interface = 0;
  Point::Direction direction = Point::Direction::kRx;
  uint32_t handle = 0;
  uint16_t priority = 0;

  // Adds the clsact qdisc if need be, and replaces what was in this place. Returns the kernel's id for the
  // program, or sets errno.
  std::optional<uint32_t> attach(int function) const;

  uint32_t program() const;  // That id, or 0 if nothing is there.
  void detach() const;
};

}  // namespace cw::kernel

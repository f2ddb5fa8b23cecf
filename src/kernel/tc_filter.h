#pragma once

#include <optional>
#include <vector>

#include "base/point.h"
#include "base/result.h"
#include "base/wire.h"

namespace cw::kernel {

// The place of one program among an interface's tc filters.
struct TcFilter {
  int interface = 0;
  Point::Direction direction = Point::Direction::kRx;
  uint32_t handle = 0;
  uint16_t priority = 0;

  // True if it was there already. Otherwise an interface that is up loses what it is sending at that moment.
  bool add_clsact() const;
  bool has_clsact() const;

  // Needs that qdisc. Replaces what was in this place, or sets errno.
  bool attach(int function) const;

  // The same for a program that only says whether a frame matches. A
  // mirred action sends those that do to `device`. The program is given `class_id` as the frame's tc_classid.
  Status attach_redirecting(int function, int device, uint16_t class_id = 0) const;

  // Of all the filters that have this priority, in the order in which they run.
  std::vector<uint32_t> handles_at_priority() const;

  // The programs of the hook's filters that run earlier, with 0 for a filter that has none. Those that only
  // mirror are left out.
  std::vector<uint32_t> programs_before() const;

  uint32_t program() const;  // The kernel's id for it, or 0 if nothing is there.
  void detach() const;
};

// Of a filter as Linux lists it: its program, 0 if it has none, or nothing if it can take no frame.
std::optional<uint32_t> program_of_filter(Bytes filter);

}  // namespace cw::kernel

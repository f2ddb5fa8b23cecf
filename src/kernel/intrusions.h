#pragma once

#include <map>
#include <set>

#include "base/result.h"
#include "kernel/tc_filter.h"
#include "os/udp.h"

namespace cw::kernel {

// What Linux has told of others' filters and XDP programs, which may be gone again by now.
struct Intrusions {
  // The socket keeps the news until it is read.
  static Result<io::Descriptor> listen();
  static Intrusions read(int socket);

  bool empty() const {
    return first_priority.empty() && with_xdp.empty() && !has_new_mirred && !is_incomplete;
  }

  // Whether one may have run before the tap's program. Unless `by_tcx`, that is this filter.
  bool may_precede(const TcFilter& own, bool by_tcx) const;

  std::map<std::pair<int, Point::Direction>, uint16_t> first_priority;  // By interface.
  std::set<int> with_xdp;
  bool has_new_mirred = false;  // Then any filter that only mirrored may have done more.
  bool is_incomplete = false;   // Some news was lost.
};

}  // namespace cw::kernel

#pragma once

#include "base/result.h"
#include "kernel/program.h"
#include "kernel/programs/layout.h"
#include "os/udp.h"

namespace cw::kernel {

// A tap device of this process's own, named cwcut0 or the like, with no queueing discipline. It goes when
// this does.
class TapDevice {
 public:
  // It is down at first. It has all the offloads that Linux has for one, or none.
  static Result<TapDevice> make(bool offloads);
  Status bring_up() const;

  // Has the program send its copies of that kind here. It sets errno if it fails, as when the device has
  // gone.
  bool serve(const Program& program, OwnDevice as) const;

  int fd() const { return fd_.get(); }
  bool is_up() const;

  static Error failed_to(std::string_view what);  // With the cause in errno.

 private:
  TapDevice() = default;

  io::Descriptor fd_{-1};
  io::Descriptor control_{-1};
  int index_ = 0;
};

}  // namespace cw::kernel

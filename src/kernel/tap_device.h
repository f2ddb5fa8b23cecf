#pragma once

#include "base/result.h"
#include "kernel/program.h"
#include "kernel/programs/layout.h"
#include "os/udp.h"

namespace cw::kernel {

// A tap device of this process's own, at first with no queueing discipline. It goes when this does.
class TapDevice {
 public:
  // It is named `prefix` and a number, and errors call it `title`. It is down at first. It has all the
  // offloads that Linux has for one, or none.
  static Result<TapDevice> make(const char* prefix, std::string title, int queue_length, bool offloads);
  Status bring_up() const;

  // Adds or replaces a qdisc or a class, as `type` says. It sets errno if it fails.
  bool set_queueing(uint16_t type, uint32_t parent, uint32_t handle, std::string_view kind,
                    Bytes options = {}) const;

  // Has the program send its copies of that kind here. It sets errno if it fails, as when the device has
  // gone.
  bool serve(const Program& program, OwnDevice as) const;

  // A descriptor for writing alone. What is written to it is received on the writer's CPU, even if the host
  // has given the device receive steering.
  Result<io::Descriptor> open_unsteered() const;

  int fd() const { return fd_.get(); }
  int index() const { return index_; }
  uint8_t uncut() const { return uncut_; }  // The Record flags of the merged frames that it takes whole.
  bool is_up() const;

  Error failed_to(std::string_view what) const;  // With the cause in errno.

 private:
  explicit TapDevice(std::string title) : title_(std::move(title)) {}

  std::string title_;
  io::Descriptor fd_{-1};
  io::Descriptor control_{-1};
  int index_ = 0;
  uint8_t uncut_ = 0;
};

}  // namespace cw::kernel

#pragma once

#include <array>
#include <optional>

#include "base/time.h"
#include "kernel/tap_device.h"

namespace cw::kernel {

// The two devices on which a program has Linux finish or cut a copy of a frame (programs/sample.h).
class Sampler {
 public:
  static Result<std::unique_ptr<Sampler>> open(const Program& program);

  // Brings up or replaces a device that has been set down or removed.
  void mend(bool interfaces_changed);
  bool needs_mending() const;                       // Even if none has changed.
  const Status& status() const { return status_; }  // Why that has not helped.

  // Whether both devices have been up from then until now. It asks the kernel.
  bool has_worked_since(Nanos time) const { return time > mended_at_ && works(); }

 private:
  explicit Sampler(Program program) : program_(std::move(program)) {}

  bool works() const;
  Status provide(OwnDevice which);
  Status provide_both();

  Program program_;
  std::array<std::optional<TapDevice>, 2> devices_;  // By OwnDevice.
  Status status_;
  Nanos mended_at_ = kLongAgo;  // Or tried to be.
};

}  // namespace cw::kernel

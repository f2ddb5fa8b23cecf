#pragma once

#include <sched.h>

#include <memory>
#include <thread>

#include "base/result.h"

namespace cw::lab {

// One core for the processes under test, of which they get only a share. So the lab can overload them without
// overloading itself.
class SlowCore {
 public:
  // Takes the calling thread's last core from it, and from all that it starts. It needs two.
  static Result<std::unique_ptr<SlowCore>> take();

  void confine(pid_t process) const;

  // A real-time thread spins for the rest of each millisecond, until this is destroyed.
  Status slow_to(double share);

 private:
  cpu_set_t core_{};
  std::jthread rival_;
};

}  // namespace cw::lab

#pragma once

#include <sched.h>

#include <memory>
#include <thread>
#include <vector>

#include "base/result.h"
#include "base/time.h"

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

// Takes a share of each of the calling thread's cores in slices of 5 to 50 ms, as a host does from a virtual
// machine.
struct Theft {
  double share = 0;
  bool together = false;  // All cores at the same moments, so that no thread can move to another.
  uint64_t seed = 0;

  // Real-time threads do that between two of the lab's times, or until they are destroyed.
  Result<std::vector<std::jthread>> start(Nanos from, Nanos to) const;
};

}  // namespace cw::lab

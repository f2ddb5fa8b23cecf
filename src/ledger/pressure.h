#pragma once

#include <array>

#include "base/runtime.h"

namespace cw::ledger {

// How long work waits for a ledger node's thread, which is how late its timers run. It must last until the
// runtime has stopped.
class Pressure {
 public:
  explicit Pressure(Runtime& runtime);

  // The least time that a verifier should leave between two reports: 0 unless work has lately always waited.
  Nanos report_gap() const;

 private:
  void sample();

  Runtime& runtime_;
  std::array<Nanos, 3> waits_{};  // The latest. One long turn is no queue, so the least of them counts.
  size_t samples_ = 0;
};

}  // namespace cw::ledger

#pragma once

#include <deque>

#include "verify/captures/stage.h"

namespace cw::verify {

// One side of a witness, or the exit. Its log keeps the capture's own times, from which the timing code is
// read; each run has an offset to the timeline, and a run ends where that offset must change.
class CaptureStage : public Stage {
 public:
  // `extend` is as for Aligner. `name` is for errors.
  CaptureStage(ChainVerifier& verifier, size_t point, tap::Role role, std::string name, PacketSource capture,
               std::function<Nanos()> extend, Announce announce);

  void add(Landmark landmark);

  Status step() override;
  void answer(const tap::Question& question) override;

 private:
  void log(const Aligner::Placed& placed);
  void send_closed_run();

  std::string name_;
  Aligner aligner_;
  Nanos offset_ = 0;           // Of the open run.
  std::deque<Nanos> offsets_;  // Of the last runs sent, back to the log's oldest at least.
  uint64_t runs_sent_ = 0;
};

}  // namespace cw::verify

#pragma once

#include <functional>

#include "captures/doubts.h"
#include "tap/logs.h"
#include "verify/chain_verifier.h"

namespace cw::verify {

// Stands in for the tap at one point of the chain, and feeds the verifier from files.
class Stage {
 public:
  static constexpr uint32_t kSettingsVersion = 1;

  // Passes a landmark to the stages that follow.
  using Announce = std::function<void(Landmark)>;

  virtual ~Stage() = default;

  // Reads one more run, or ends the point's input. Needs covered() < kForever.
  virtual Status step() = 0;

  // Every landmark before this time on the timeline has been announced.
  Nanos covered() const { return covered_; }

  // From the packets that have been logged; empty if there are none.
  void answer(tap::Question question) {
    const LogId asked = std::exchange(question.log, log_.id());
    tap::Evidence evidence = log_.answer(question);
    evidence.question.log = asked;
    verifier_.answer(point_, std::move(evidence));
  }

  // Frees what the verifier can no longer ask for.
  void release() { log_.release(verifier_.oldest_needed(point_)); }

 protected:
  // A file can wait where a live tap cannot, so this log evicts nothing.
  Stage(ChainVerifier& verifier, Doubts& doubts, size_t point, tap::Role role, Announce announce)
      : verifier_(verifier),
        doubts_(doubts),
        point_(point),
        announce_(std::move(announce)),
        logs_(role, point, SIZE_MAX),
        log_(logs_.begin({}, kSettingsVersion, kLongAgo)) {}

  void end_input() {
    covered_ = kForever;
    verifier_.progress(point_, kForever);
  }

  ChainVerifier& verifier_;
  Doubts& doubts_;
  size_t point_;
  Announce announce_;
  tap::Logs logs_;
  tap::Log& log_;
  Nanos covered_ = kLongAgo;
};

}  // namespace cw::verify

#pragma once

#include <deque>

#include "captures/driver.h"
#include "captures/stage.h"

namespace cw::verify {

// One side of a witness, or the exit. Its log keeps the capture's own times, from which the timing code is
// read; each run has an offset to the timeline, and a run ends where that offset must change.
class CaptureStage : public Stage {
 public:
  // `extend` and `by_markers` are as for Aligner. `capture` gives the packets of `file`, on a clock that
  // never falls.
  CaptureStage(ChainVerifier& verifier, Doubts& doubts, size_t point, tap::Role role, const Capture& file,
               PacketSource capture, std::function<Nanos()> extend, bool by_markers, Announce announce);

  void add(Landmark landmark);

  // `watch` hears of each packet before the verifier does, and then of null.
  using Watch = std::function<void(const Aligner::Placed*)>;
  void watch(Watch watch) { watches_.push_back(std::move(watch)); }

  Status step() override;

 private:
  // A closed run, kept from the verifier while packets that it overtook may still be on their way.
  struct Held {
    Nanos offset = 0;
    Nanos last_time = 0;  // On the timeline.
    Nanos closed_at = 0;  // By `busy_time_`.
  };

  void log(const Aligner::Placed& placed);
  void log_ties(const CapturedPacket& packet);
  void excuse_if_just_overtaken(const Aligner::Placed& placed);
  void excuse_missed(Nanos from, Nanos to, uint64_t packets);
  void hold_closed_run();
  void send_oldest_run();

  std::string name_;
  packet::CaptureGaps gaps_;
  uint32_t most_merged_ = 1;
  std::vector<Watch> watches_;
  Aligner aligner_;
  std::optional<Aligner::Placed> last_;
  Nanos offset_ = 0;     // Of the open run.
  Nanos busy_time_ = 0;  // By the capture's clock, with every long gap cut short, since it may be a step.

  std::deque<Held> held_;
  uint64_t runs_sent_ = 0;
  Nanos sent_through_ = kLongAgo;
  std::optional<tap::Lapse> excuse_;
  Nanos excused_until_ = kLongAgo;
};

}  // namespace cw::verify

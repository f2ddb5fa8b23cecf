#pragma once

#include <deque>

#include "captures/driver.h"
#include "captures/stage.h"

namespace cw::verify {

// One side of a witness, or the exit. Its log keeps the capture's own times, from which the timing code is
// read. The deciding core gets the aligner's bounds instead.
class CaptureStage : public Stage {
 public:
  enum class Nat : uint8_t { kNone, kBefore, kAfter };  // Which side of a NAT or normalizer.

  // `extend` and `by_markers` are as for Aligner. `capture` gives the packets of `file`, on a clock that
  // never falls.
  CaptureStage(Context context, tap::Role role, Nat nat, const Capture& file, PacketSource capture,
               std::function<Nanos()> extend, bool by_markers);

  // From the earlier stages.
  void add(Landmark landmark);
  void enter(const Passage& passage);
  void note_longest_hold(Nanos hold) { aligner_.note_longest_hold(hold); }
  void note_policy_drops() { aligner_.note_policy_drops(); }

  // `watch` hears of each packet before the verifier does, and then of null.
  using Watch = std::function<void(const Aligner::Placed*)>;
  void watch(Watch watch) { watches_.push_back(std::move(watch)); }

  Status step() override;

 private:
  void log(const Aligner::Placed& placed);
  void log_ties(const CapturedPacket& packet);
  void excuse_if_just_overtaken(const Aligner::Placed& placed);
  void excuse_missed(Nanos from, Nanos to, uint64_t packets);
  void hold_closed_run();
  void send_oldest_run();

  std::string name_;
  Nat nat_;
  packet::CaptureGaps gaps_;
  uint32_t most_merged_ = 1;
  std::vector<Watch> watches_;
  Aligner aligner_;
  std::optional<Aligner::Placed> last_;
  Nanos busy_time_ = 0;  // By the capture's clock, with every long gap cut short, since it may be a step.

  // Closed runs are kept from the verifier while packets that they overtook may still be on their way. These
  // are the `busy_time_` at which each closed.
  std::deque<Nanos> held_;
  uint64_t runs_sent_ = 0;
  Nanos sent_through_ = kLongAgo;
  Nanos excused_until_ = kLongAgo;
};

}  // namespace cw::verify

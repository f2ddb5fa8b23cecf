#pragma once

#include <vector>

#include "timing/decoder.h"
#include "verify/trace_stream.h"

namespace cw::verify {

// How the evidence for one MAC added up, carrier by carrier.
struct Reading {
  struct Carrier {
    uint32_t gap_us;  // Since the carrier before it, at the exit.
    int16_t error_us;
    int16_t centibits;
  };

  uint32_t period_us = 0;
  uint32_t needed_bits = 0;
  std::vector<Carrier> carriers;
};

// One try at confirming a MAC from the timing of one lane.
class Carry {
 public:
  Carry(const timing::Keys& keys, const timing::Mac& mac, const timing::Plan& plan, double bits,
        std::optional<Nanos> usual_delay, bool record)
      : decoder_(keys, mac, plan, bits),
        reading_{plan.mark_bits == 0 ? plan.period_us : 2 * plan.period_us, static_cast<uint32_t>(bits), {}},
        planned_(plan.carriers),
        record_(record),
        over_(decoder_.spent()) {
    if (usual_delay) decoder_.expect_delay(*usual_delay);
  }

  // `sent` is when the packet's run began, on the tagger's clock.
  void offer(const Trace& trace, Nanos sent) {
    if (!over_ && decoder_.offer(trace.digest, trace.tag,
                                 trace.delivered() ? std::optional(trace.exit_time) : std::nullopt)) {
      scored(trace.exit_time, sent);
    }
  }

  void end() { over_ = ended_ = true; }
  bool ended() const { return ended_; }
  bool over() const { return over_ || decoder_.spent(); }
  bool matched_by(Nanos sent) const { return matched_at_ <= sent; }

  // Whether so many more packets could still confirm it.
  bool within_reach(uint64_t packets) const {
    return decoder_.bits() + kMostBitsEach * static_cast<double>(packets) >= reading_.needed_bits;
  }

  // Whether the MAC had a fair chance.
  bool had_carriers() const { return planned_ > 0 && 4 * decoder_.carriers_seen() >= 3 * planned_; }

  Reading take_reading() { return std::move(reading_); }

 private:
  static constexpr size_t kMostRecorded = 256;
  static constexpr double kMostBitsEach = 5;  // The narrowest Density gives 4.3.

  void scored(Nanos exit_time, Nanos sent) {
    if (decoder_.matched()) matched_at_ = sent;
    over_ = decoder_.matched() || decoder_.spent();
    if (!record_ || reading_.carriers.size() == kMostRecorded) return;
    const auto narrow = [](double value) {
      return static_cast<int16_t>(std::clamp(value, -32'000.0, 32'000.0));
    };
    const Nanos gap =
        reading_.carriers.empty() ? 0 : std::clamp<Nanos>(exit_time - last_exit_, 0, kSecond * 60);
    reading_.carriers.push_back({static_cast<uint32_t>(gap / kMicrosecond),
                                 narrow(static_cast<double>(decoder_.last_error()) / kMicrosecond),
                                 narrow(100 * decoder_.bits())});
    last_exit_ = exit_time;
  }

  timing::Decoder decoder_;
  Reading reading_;
  Nanos matched_at_ = kForever;
  Nanos last_exit_ = 0;
  uint32_t planned_;
  bool record_;
  bool over_;
  bool ended_ = false;
};

}  // namespace cw::verify

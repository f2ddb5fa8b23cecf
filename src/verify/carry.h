#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace cw::verify {

// How the evidence for one MAC added up, carrier by carrier.
struct Reading {
  struct Carrier {
    uint32_t gap_us;  // Since the carrier before it, at the exit.
    int16_t error_us;
    int16_t centibits;
  };

  uint32_t period_us = 0;  // The range over which errors are worth showing.
  uint32_t needed_bits = 0;
  std::vector<Carrier> carriers;
};

// How far the timing of the tagger's packets has been read. Times are on the tagger's clock.
struct TimingProgress {
  Nanos read = kLongAgo;    // Every carrier before this has been offered.
  Nanos listed = kLongAgo;  // The manifest is complete up to this.
  uint64_t waiting = 0;     // Packets that it lists, and that have not been offered.
};

// The tries at confirming one round's blocks from the timing of the packets that follow it. A MacReader makes
// and feeds it.
class Carry {
 public:
  virtual ~Carry() = default;

  // When the last packet that it took to confirm the MAC of the flow's block reached the tagger, or kForever.
  virtual Nanos confirmed_at(uint64_t flow) const = 0;

  // Whether later packets still could.
  virtual bool may_confirm(uint64_t flow) const = 0;

  // By how it has fared so far, no packet that reaches the tagger before this will confirm the round's MAC.
  // It is a forecast, and a wrong one costs only coverage.
  virtual Nanos no_hope_until(const TimingProgress& /*progress*/) const { return kLongAgo; }

  // Whether the MAC had a fair chance.
  virtual bool had_carriers() const = 0;

  // Call it when no packet of the chain's own is left that could confirm the MAC by that time. Whether more
  // is still to be heard, from the tagger or from another chain.
  virtual bool awaited(Nanos /*deadline*/, const TimingProgress& /*progress*/) { return false; }

  // They have all come, and its verdicts wait behind an earlier round's.
  virtual void note_queued() {}

  // Whether the packets are another chain's. There is then no reading.
  virtual bool by_neighbour() const { return false; }

  // Its blocks have their verdicts, so it reads no more.
  virtual void end() = 0;

  Reading take_reading() { return std::move(reading_); }

 protected:
  explicit Carry(double bits) : reading_{.needed_bits = static_cast<uint32_t>(bits)} {}

  void forget_reading() { reading_ = {.needed_bits = reading_.needed_bits}; }

  void record(Nanos exit_time, Nanos error, Nanos period, double bits) {
    if (reading_.carriers.size() == kMostRecorded) return;
    const auto narrow = [](double value) {
      return static_cast<int16_t>(std::clamp(value, -32'000.0, 32'000.0));
    };
    const Nanos gap =
        reading_.carriers.empty() ? 0 : std::clamp<Nanos>(exit_time - last_exit_, 0, kSecond * 60);
    reading_.carriers.push_back({static_cast<uint32_t>(gap / kMicrosecond),
                                 narrow(static_cast<double>(error) / kMicrosecond), narrow(100 * bits)});
    reading_.period_us = std::max<uint32_t>(reading_.period_us, period / kMicrosecond);
    last_exit_ = exit_time;
  }

 private:
  static constexpr size_t kMostRecorded = 256;

  Reading reading_;
  Nanos last_exit_ = 0;
};

}  // namespace cw::verify

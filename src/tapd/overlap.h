#pragma once

#include <set>

#include "kernel/reader.h"
#include "tap/tap.h"

// A tap's hooks change hands one by one, so for a moment some frames go to the old process and some to the
// new. The old one logs none from that moment. It sends them on, and the new one logs them among its own.
namespace cw::node {

// The old process's end. Lapses still go to its own tap.
class OverlapWriter : public kernel::Sink {
 public:
  explicit OverlapWriter(tap::Tap& tap) : tap_(tap) {}

  void take(tap::Side side, std::span<const tap::Arrival> arrivals) override;
  void add_lapse(const tap::Lapse& lapse) override { tap_.add_lapse(lapse); }
  void miss_unselected(ChainId chain, uint64_t packets, Nanos time) override {
    tap_.miss_unselected(chain, packets, time);
  }

  const std::string& bytes() const { return bytes_; }

 private:
  void write(tap::Side side, const tap::Arrival& arrival);

  tap::Tap& tap_;
  std::string bytes_;
};

// The new process's end. It passes on what it is given, and before each packet the earlier ones of `bytes`
// that are of these chains. So times never fall, and a packet enters a function before it leaves.
class OverlapMerger : public kernel::Sink {
 public:
  // `bytes` and `sink` must outlive it.
  OverlapMerger(std::string_view bytes, const std::set<ChainId>& chains, kernel::Sink& sink);

  void take(tap::Side side, std::span<const tap::Arrival> arrivals) override;
  void add_lapse(const tap::Lapse& lapse) override { sink_.add_lapse(lapse); }
  void miss_unselected(ChainId chain, uint64_t packets, Nanos time) override {
    sink_.miss_unselected(chain, packets, time);
  }

  // Call it once no packet is to come that is earlier than any of `bytes`.
  void finish() { pass_through(kForever); }

 private:
  void pass_through(Nanos time);

  kernel::Sink& sink_;
  std::vector<std::pair<tap::Side, tap::Arrival>> inherited_;
  size_t next_ = 0;
};

}  // namespace cw::node

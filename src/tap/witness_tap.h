#pragma once

#include "tap/tap.h"
#include "tap/witness.h"

namespace cw::tap {

// Logs each packet on its way to a chain's function and again on its way back. If it is inline, it sends
// each on at once.
class WitnessTap : public Tap {
 public:
  WitnessTap(const TapOptions& options, Outlet& outlet) : Tap(options, outlet) {}

  void handle(Side side, std::span<const Arrival> arrivals, Nanos now) override;
  void miss_unselected(ChainId id, uint64_t packets, Nanos time) override;

 private:
  struct WitnessChain;

  std::unique_ptr<Chain> begin(const pb::Chain& settings, const Key& key, const Place& place,
                               Nanos now) override;
  void hand_over(Chain& chain) override;
  void see_unselected(Chain& chain, Side side, const Arrival& arrival,
                      const packet::Digested& packet) override;
  std::string save_memory(Chain& chain) override;
  bool restore_memory(Chain& chain, std::string_view saved, LogId log) override;

  Witness::Knowledge handed_over_;  // Until the begin() that follows.
};

}  // namespace cw::tap

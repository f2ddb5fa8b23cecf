#pragma once

#include "tap/tap.h"

namespace cw::tap {

// Logs each packet with its time of arrival, and if it is inline sends it out of the chain at once.
class ExitTap : public Tap {
 public:
  ExitTap(const TapOptions& options, Outlet& outlet) : Tap(options, outlet) {}

  void handle(Side side, std::span<const Arrival> arrivals, Nanos now) override;

 private:
  struct ExitChain;

  std::unique_ptr<Chain> begin(const pb::Chain& settings, const Key& key, const Place& place,
                               Nanos now) override;
};

}  // namespace cw::tap

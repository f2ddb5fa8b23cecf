#pragma once

#include <thread>

#include "lab/failover/tapless_cluster.h"

namespace cw::lab {

// What the heirs of the first verifier say of themselves, ten times a second from a disturbance on.
class Timeline {
 public:
  // Summed over the heirs.
  struct Moment {
    Nanos time = 0;
    double chains = 0;
    double replays = 0;  // One begins as each chain is claimed.
    double questions = 0;
    double decided = 0;  // Verdicts.
    double saved = 0;
    double chains_behind = 0;
    double lag = 0;  // The worst, in seconds.
  };

  Timeline(const TaplessCluster& cluster, std::vector<std::string> heirs);

  std::vector<Moment> finish();

 private:
  std::vector<Moment> moments_;
  std::jthread thread_;
};

}  // namespace cw::lab

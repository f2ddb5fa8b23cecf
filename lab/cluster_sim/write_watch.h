#pragma once

#include "lab/cluster_sim/report.h"
#include "lab/sim/network.h"
#include "ledger/protocol.h"

namespace cw::cluster_sim {

// Watches the ledger's answers to verifiers, to see that no owner writes once another has claimed its chain.
class WriteWatch {
 public:
  // It must last as long as the world runs.
  WriteWatch(sim::Network& network, Report& report);

  void check();

  std::function<void(ChainId)> on_undated_claim = [](ChainId) {};  // Its answer had no checkpoint's age.

 private:
  struct Epoch {
    uint64_t owner = 0;  // 0 if the claim's answer was never given.
    uint64_t begin = UINT64_MAX;
    uint64_t end = 0;  // Past its last acknowledged verdict.
  };

  void take(uint64_t owner, const pb::LedgerCommand::Write& write, const pb::LedgerResult::Write& answer);

  Report& report_;
  std::map<ChainId, std::map<uint64_t, Epoch>> chains_;
};

}  // namespace cw::cluster_sim

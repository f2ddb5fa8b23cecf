#pragma once

#include "ledger/expiry.h"

// A chain whose tagger or verifier is dead saves no verdict, so no verdict can raise its incident. Its
// group's leader does that, once for each time that the chain stays behind for kStalledAfter.
namespace cw::ledger {

inline constexpr Nanos kStalledAfter = 30 * kSecond;

// Lasts for one leader's time in office.
class StallWatch {
 public:
  // Adds the chains whose stalls are yet to be told. Those that were `given` to the group count even if no
  // verifier has claimed them.
  void look(const Chains& chains, const std::vector<ChainId>& given,
            const std::function<Age(const ChainList&)>& age_of_chain, Nanos clock,
            pb::LedgerCommand::Tick& tick);

 private:
  std::map<ChainId, Nanos> behind_from_;  // On the ledger's clock.
};

void tell_stalls(Chains& chains, const Layout& layout, const pb::LedgerCommand::Tick& tick,
                 Transaction& transaction);

}  // namespace cw::ledger

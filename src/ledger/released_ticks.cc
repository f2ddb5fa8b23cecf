#include "ledger/released_ticks.h"

#include <set>

#include "ledger/incident_writer.h"

namespace cw::ledger {

void apply_released_tick(const pb::LedgerCommand::Tick& tick, Chains& chains, Transaction& transaction) {
  const std::set<ChainId> unseen(tick.unseen().begin(), tick.unseen().end());
  for (auto& [id, chain] : chains) {
    pb::ChainHead& head = chain.head();
    bool changed = tick.clocks().contains(id) || unseen.contains(id);
    if (tick.clocks().contains(id)) *head.mutable_released_clock() = tick.clocks().at(id);
    if (unseen.contains(id)) head.mutable_released_clock()->set_unseen(true);
    if (tick.wall() != 0 && head.has_released_clock() && !head.released_clock().unseen()) {
      const Nanos seen = bounded(tick.wall()) + bounded(head.released_clock().skew());
      IncidentWriter incidents(id, head, transaction.meta, transaction.changes, kPageVersion, std::nullopt);
      changed |= incidents.settle_blackouts(seen - kSecond - kBehindAfter);
    }
    if (changed) chain.save(transaction.changes);
  }
}

}  // namespace cw::ledger

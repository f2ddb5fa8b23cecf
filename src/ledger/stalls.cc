#include "ledger/stalls.h"

#include "ledger/incident_writer.h"

namespace cw::ledger {
namespace {

constexpr int kStallsPerTick = 2'000;

}  // namespace

void StallWatch::look(const Chains& chains, const std::vector<ChainId>& given,
                      const std::function<Age(const ChainList&)>& age_of_chain, Nanos clock,
                      pb::LedgerCommand::Tick& tick) {
  const auto before = std::exchange(behind_from_, {});
  const auto look_at = [&](ChainId id, const pb::ChainHead& head, Nanos complete_at) {
    if (head.has_retired_at() || !is_behind(complete_at, clock)) return;
    const Nanos from = before.contains(id) ? before.at(id) : complete_at == kLongAgo ? clock : complete_at;
    behind_from_[id] = from;
    if (clock - from >= kStalledAfter && head.stalled_at() <= from && tick.stalled_size() < kStallsPerTick)
      (*tick.mutable_stalled())[id] = age_of(from, clock);
  };
  for (const auto& [id, chain] : chains) look_at(id, chain.head(), moment_of(age_of_chain(chain), clock));
  for (const ChainId id : given) {
    if (!chains.contains(id)) look_at(id, pb::ChainHead::default_instance(), kLongAgo);
  }
}

void tell_stalls(Chains& chains, const Layout& layout, const pb::LedgerCommand::Tick& tick,
                 Transaction& transaction) {
  // In the order of their ids, since each takes a position.
  for (const auto& [id, age] : std::map<ChainId, Age>(tick.stalled().begin(), tick.stalled().end())) {
    const std::optional<Arrival> arrival = transaction.arrival(age);
    if (!arrival) continue;
    ChainList& chain = chains.try_emplace(id, id, pb::ChainHead(), layout).first->second;
    IncidentWriter(id, chain.head(), transaction.meta, transaction.changes, kPageVersion, arrival)
        .add_stall(chain.next_sequence(), transaction.calendar.date_of_present(arrival->clock));
    chain.save(transaction.changes);
  }
}

}  // namespace cw::ledger

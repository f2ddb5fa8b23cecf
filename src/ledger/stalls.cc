#include "ledger/stalls.h"

#include "ledger/incident_writer.h"

namespace cw::ledger {
namespace {

constexpr int kStallsPerTick = 2'000;

}  // namespace

void StallWatch::look(const Chains& chains, const std::function<Age(const ChainList&)>& age_of_chain,
                      Nanos clock, pb::LedgerCommand::Tick& tick) {
  const auto before = std::exchange(behind_from_, {});
  for (const auto& [id, chain] : chains) {
    const pb::ChainHead& head = chain.head();
    const Nanos complete_at = moment_of(age_of_chain(chain), clock);
    if (head.has_retired_at() || !is_behind(complete_at, clock)) continue;
    const Nanos from = before.contains(id) ? before.at(id) : complete_at == kLongAgo ? clock : complete_at;
    behind_from_[id] = from;
    if (clock - from >= kStalledAfter && head.stalled_at() <= from && tick.stalled_size() < kStallsPerTick)
      (*tick.mutable_stalled())[id] = age_of(from, clock);
  }
}

void tell_stalls(Chains& chains, const pb::LedgerCommand::Tick& tick, Transaction& transaction) {
  // In the order of their ids, since each takes a position.
  for (const auto& [id, age] : std::map<ChainId, Age>(tick.stalled().begin(), tick.stalled().end())) {
    const auto chain = chains.find(id);
    const std::optional<Arrival> arrival = transaction.arrival(age);
    if (chain == chains.end() || !arrival) continue;
    IncidentWriter(id, chain->second.head(), transaction.meta, transaction.changes, kPageVersion, arrival)
        .add_stall(chain->second.next_sequence(), transaction.calendar.date_of_present(arrival->clock));
    chain->second.save(transaction.changes);
  }
}

}  // namespace cw::ledger

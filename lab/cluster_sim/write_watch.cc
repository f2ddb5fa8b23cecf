#include "lab/cluster_sim/write_watch.h"

#include "ledger/command.h"
#include "ledger/page.h"
#include "raft/framing.h"

namespace cw::cluster_sim {

WriteWatch::WriteWatch(sim::Network& network, Report& report) : report_(report) {
  network.watchers[ledger::kWrite] = [this](std::string request, std::string reply) {
    if (!raft::framing::take_group(request) ||
        !raft::framing::take_kind(reply, raft::framing::Reply::kAnswer))
      return;
    const pb::LedgerCommand command = *ledger::parse_command(request);
    const pb::LedgerResult result = *parse_message<pb::LedgerResult>(reply);
    for (int i = 0; i < command.writes_size(); ++i)
      take(command.owner(), command.writes(i), result.writes(i));
  };
}

void WriteWatch::take(uint64_t owner, const pb::LedgerCommand::Write& write,
                      const pb::LedgerResult::Write& answer) {
  if (!answer.refusal().empty()) {
    ++report_.counts[write.has_claim() ? "claims_refused" : "appends_refused"];
    return;
  }
  const ChainId chain = write.has_claim() ? write.claim().chain() : write.append().chain();
  Epoch& epoch = chains_[chain][write.has_claim() ? answer.epoch() : write.append().epoch()];
  if (write.has_claim() && epoch.owner == 0) epoch.owner = owner;
  if (epoch.owner != owner) report_.violate("chain {}: two verifiers were let into one epoch", chain);
  if (write.has_claim()) {
    epoch.begin = std::min(epoch.begin, answer.next_sequence());
    if (!answer.has_checkpoint_age()) on_undated_claim(chain);
    return;
  }
  uint64_t end = write.append().first_sequence();
  ledger::PageReader page(write.append().page());
  for (Verdict verdict; page.next(verdict);) ++end;
  epoch.end = std::max(epoch.end, end);
}

void WriteWatch::check() {
  for (const auto& [chain, epochs] : chains_) {
    uint64_t written = 0;
    for (const auto& [number, epoch] : epochs) {
      if (written > epoch.begin) {
        report_.violate("chain {}: epoch {} began at verdict {}, but a former owner's run to {}", chain,
                        number, epoch.begin, written);
      }
      written = std::max(written, epoch.end);
    }
    report_.counts["owners"] += epochs.size();
  }
}

}  // namespace cw::cluster_sim

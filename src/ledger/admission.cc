#include "ledger/admission.h"

#include "raft/beat.h"

namespace cw::ledger {
namespace {

// Each batch of proposals costs every replica a sync and some messages. A quiet server's command is tiny, and
// a group may serve hundreds, so those that come this soon after a batch wait for each other.
constexpr Nanos kProposalGap = 12 * kMillisecond;
constexpr Nanos kUnhurriedGap = 2 * raft::kBeat;
constexpr size_t kWorthABatch = 64 << 10;

// The window halves while commits take longer than this, and grows while they do not.
constexpr Nanos kTargetDelay = 100 * kMillisecond;
constexpr size_t kLeastWindow = 256 << 10;
constexpr size_t kLargestWindow = 4 << 20;

// Well within the sender's timeout, after which it would send the command again while this copy waited.
constexpr Nanos kLongestWait = 2 * kSecond;

}  // namespace

Admission::Admission(Runtime& runtime, Propose propose)
    : runtime_(runtime),
      propose_(std::move(propose)),
      gather_alarm_(runtime, [this] { propose_due(); }),
      window_(kLeastWindow),
      shed_alarm_(runtime, [this] { shed(); }) {}

void Admission::add(Proposal proposal) { gather(std::move(proposal), proposed_at_ + kProposalGap); }

// Beside bulk commands it has a line to stand in, and waiting first would spare no sync.
void Admission::add_unhurried(Proposal proposal) {
  if (bulk_bytes_in_ > 0) return add(std::move(proposal));
  gather(std::move(proposal), proposed_at_ - proposed_at_ % kUnhurriedGap + kUnhurriedGap);
}

void Admission::gather(Proposal proposal, Nanos due) {
  Gathered& gathered = gathered_[proposal.group];
  gathered.bytes += proposal.command.size();
  gathered.proposals.push_back(std::move(proposal));
  gathered.due = std::min(gathered.due, gathered.bytes >= kWorthABatch ? runtime_.now() : due);
  runtime_.now() >= gathered.due ? propose_due() : gather_alarm_.ring_by(gathered.due);
}

void Admission::propose_due() {
  const Nanos now = runtime_.now();
  for (auto& [group, gathered] : gathered_) {
    if (gathered.proposals.empty()) continue;
    if (now < gathered.due) {
      gather_alarm_.ring_by(gathered.due);
      continue;
    }
    proposed_at_ = now;
    for (Proposal& proposal : std::exchange(gathered, {}).proposals)
      propose_(group, std::move(proposal.command), std::move(proposal.reply));
  }
}

void Admission::add_bulk(const std::string& tenant, Proposal proposal) {
  bulk_.push(tenant, {std::move(proposal), runtime_.now()});
  admit_bulk();
  if (!bulk_.empty()) shed_alarm_.ring_within(kLongestWait / 4);
}

void Admission::admit_bulk() {
  while (!bulk_.empty() && bulk_bytes_in_ < window_) {
    auto [tenant, waiting] = bulk_.pop();
    Proposal& proposal = waiting.proposal;
    const size_t bytes = proposal.command.size();
    bulk_.charge(tenant, static_cast<int64_t>(bytes));
    bulk_bytes_in_ += bytes;
    proposal.reply = [this, bytes, began = runtime_.now(),
                      reply = std::move(proposal.reply)](Result<std::string> result) {
      const bool committed = static_cast<bool>(result);
      reply(std::move(result));
      on_bulk_done(bytes, runtime_.now() - began, committed);
    };
    add(std::move(proposal));
  }
}

void Admission::on_bulk_done(size_t bytes, Nanos took, bool committed) {
  if (took > kTargetDelay) {
    window_ -= std::min(window_ - kLeastWindow, bytes / 2);
  } else if (committed && bulk_bytes_in_ >= window_) {
    window_ = std::min(window_ + bytes / 2, kLargestWindow);
  }
  bulk_bytes_in_ -= bytes;
  admit_bulk();
}

void Admission::shed() {
  bulk_.shed([this](const Waiting& waiting) {
    if (runtime_.now() - waiting.since < kLongestWait) return false;
    waiting.proposal.reply(fail(Code::kLimit, "the ledger is overloaded, and this tenant writes the most"));
    return true;
  });
  if (!bulk_.empty()) shed_alarm_.ring_within(kLongestWait / 4);
}

}  // namespace cw::ledger

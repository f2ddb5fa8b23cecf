#include "lab/rig/memory_ledger.h"

namespace cw::lab {

constexpr Nanos kOneWay = 15 * kMillisecond;

void MemorySink::later(ChainId chain, Runtime::Task task) {
  runtime_.after(kOneWay, [this, chain, releases = releases_[chain], task = std::move(task)]() mutable {
    if (releases != releases_[chain]) return;
    ledger_.down ? later(chain, std::move(task)) : task();
  });
}

void MemorySink::claim(ChainId chain, uint32_t /*group*/, uint64_t /*assignment*/, Completeness completeness,
                       std::function<void(Result<SavedChain>)> done) {
  later(chain, [this, chain, completeness = std::move(completeness), done = std::move(done)] {
    MemoryLedger::Chain& stored = ledger_.chains[chain];
    ++stored.saved.epoch;
    if (stored.marked_at) stored.saved.mark_age = ledger_.now() - *stored.marked_at;
    stored.saved.checkpoint_age.reset();
    if (stored.checkpointed_at) stored.saved.checkpoint_age = ledger_.now() - *stored.checkpointed_at;
    stored.completeness = completeness;
    later(chain, [done, saved = stored.saved] { done(saved); });
  });
}

void MemorySink::append(VerdictBatch batch, std::function<void(Status)> done) {
  const ChainId chain = batch.chain;
  later(chain, [this, batch = std::move(batch), done = std::move(done)]() mutable {
    MemoryLedger::Chain& stored = ledger_.chains[batch.chain];
    if (batch.epoch != stored.saved.epoch || batch.first_sequence != stored.saved.next_sequence) {
      return done(fail(Code::kConflict, "old epoch or wrong sequence"));
    }
    std::ranges::move(batch.verdicts, std::back_inserter(stored.verdicts));
    stored.saved_at.resize(stored.verdicts.size(), ledger_.now());
    stored.saved.next_sequence += batch.verdicts.size();
    stored.saved.mark = std::move(batch.mark);
    stored.marked_at = ledger_.now();
    if (!batch.checkpoint.empty()) {
      stored.saved.checkpoint = std::move(batch.checkpoint);
      stored.checkpointed_at = ledger_.now();
    }
    later(batch.chain, [done] { done({}); });
  });
}

void MemorySink::release(ChainId chain) {
  ++releases_[chain];
  ledger_.chains[chain].completeness = nullptr;
}

}  // namespace cw::lab

#include "ledger/loss_watch.h"

namespace cw::ledger {

void LossWatch::claim(ChainId chain, uint32_t group, uint64_t assignment, Completeness completeness,
                      std::function<void(Result<SavedChain>)> done) {
  sink_.claim(chain, group, assignment, std::move(completeness),
              [this, chain, assignment, done = std::move(done)](Result<SavedChain> list) {
                if (list && list->next_sequence < saved_[chain]) {
                  gone_back_[chain] = assignment;
                  sink_.release(chain);
                  return done(fail(Code::kConflict, "the ledger has lost verdicts of chain {}", chain));
                }
                if (list) saved_[chain] = list->next_sequence;
                done(std::move(list));
              });
}

void LossWatch::append(VerdictBatch batch, std::function<void(Status)> done) {
  auto note = [&saved = saved_[batch.chain], end = batch.first_sequence + batch.verdicts.size(),
               done = std::move(done)](Status status) {
    if (status) saved = end;
    done(std::move(status));
  };
  sink_.append(std::move(batch), std::move(note));
}

}  // namespace cw::ledger

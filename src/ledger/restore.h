#pragma once

#include "ledger/chain_list.h"

// What a restore does to a verdict group. base/restore_stamp.h has the idea.
namespace cw::ledger {

// Whether a claim is a chain's first since a restore.
bool follows_restore(const pb::ChainHead& head, uint64_t assignment);

// Skips the chain's numbers up to `stamp`, and there appends the record of the span whose verdicts are lost.
void record_loss(ChainList& chain, uint64_t stamp, Transaction& transaction);

// For the rows of a group that is not running. Takes every chain from its owner, so that no verifier writes
// until it has heard of the restore. Gives the greatest id of a chain.
Result<ChainId> disown_chains(const raft::View& state, uint64_t stamp, raft::Batch& changes);

}  // namespace cw::ledger

#pragma once

#include "ledger/expiry.h"

// What a restore does to a verdict group. base/restore_stamp.h has the idea.
namespace cw::ledger {

// Whether a claim is a chain's first since a restore.
bool follows_restore(const pb::ChainHead& head, uint64_t assignment);

// Skips the chain's numbers up to `stamp`, and there appends the record of the span whose verdicts are lost.
void record_loss(ChainList& chain, uint64_t stamp, Transaction& transaction);

// For each verdict of a chain. That record ends by the ledger's clock, but periods are read on the tagger's.
// So the span reaches on to the first block, or end of a log, that follows it.
void note_lost_span(const Verdict& verdict, pb::ChainHead& head);

// The greatest stamp that this row of a group's state shows, or 0.
uint64_t stamp_in(std::string_view key, const std::string& value);

// The first command of a group that a restore has founded.
std::string restore_command(uint64_t stamp);

// Applies it. Takes every chain from its owner, and makes the group's counters leap.
void disown_chains(Chains& chains, uint64_t stamp, Transaction& transaction);

}  // namespace cw::ledger

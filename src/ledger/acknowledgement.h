#pragma once

#include "ledger/chain_list.h"

namespace cw::ledger {

inline constexpr size_t kMaxNoteBytes = 1000;

// Puts the note on the incident, in place of any earlier one. The incident keeps its position. Fails with
// kUnavailable if the incident has moved and closed since the asker read it.
Status acknowledge(const pb::Acknowledge& asked, ChainList& chain, Transaction& transaction);

// An acknowledgement holds until the incident grows more severe than it was.
bool is_acknowledged(const pb::Incident& incident);

}  // namespace cw::ledger

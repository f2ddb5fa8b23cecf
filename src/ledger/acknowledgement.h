#pragma once

#include "ledger/chain_list.h"
#include "ledger/withdrawals.h"

// An acknowledgement covers what its author saw, and is never changed. A later one is an entry of its own,
// and erases none but the one that it names. The provider's counts only for the provider.
namespace cw::ledger {

inline constexpr size_t kMaxNoteBytes = 1000;

// The tenant's room in one incident. The provider has as much.
inline constexpr size_t kMaxAcknowledgements = 200;  // With a note or without, and mere notes too.
inline constexpr size_t kMaxNotes = 20;
inline constexpr size_t kMaxBytesOfNotes = 5 * kMaxNoteBytes;

// The incident keeps its position. Fails if, since the asker read it, it has had another acknowledgement or
// has moved and closed, or if a token of the asker's account has been withdrawn since the request came.
Status acknowledge(const pb::Acknowledge& asked, const Withdrawals& withdrawals, ChainList& chain,
                   Transaction& transaction);

// A repeat changes nothing. One for which there is no room fails with kConflict.
Status add_acknowledgement(const pb::Acknowledge& asked, pb::Incident& incident);

uint64_t last_acknowledgement_id(const pb::Incident& incident);

// The packets that its findings name, or all of its packets if it has no findings.
uint64_t harm_of(const pb::Incident& incident);

bool is_replaced(const pb::Incident::Acknowledgement& old, const pb::Acknowledge& asked);

// Whether it still spares its side repeated pushes. It does until the severity rises, or the harm or the
// length of lost coverage grows tenfold.
bool quiets(const pb::Incident::Acknowledgement& seen, const pb::Incident& incident);

// The one that holds for such a reader, or null. It lapses when it no longer quiets, and with any later harm
// to a critical incident.
const pb::Incident::Acknowledgement* acknowledgement_of(const pb::Incident& incident, bool for_provider);

}  // namespace cw::ledger

#pragma once

#include <optional>

#include "ledger/expiry.h"

// What a chain's list shows of its tagger's clock, whether or not a leader saw that clock go wrong.
//
// The list is in the order of real time, to within kMostLateness, and the ledger's own clock never runs
// ahead. So dates that go back mark a set-back of the tagger's clock. What follows one is no older than a
// period's start if it was saved since, and what precedes it is no newer than the set-back. Neither needs a
// date.
namespace cw::ledger {

// A verdict counts as a set-back if it is dated this long before an earlier one, or before a moment at which
// its chain was current. Only a long fault of a tap makes one so late.
inline constexpr Nanos kMostLateness = 15 * kSecond;

// Takes the list's next verdict. Returns whether the head must be saved, since note_date_again() would not
// do.
bool note_date(const Verdict& verdict, uint64_t sequence, const pb::LedgerMeta& meta, pb::ChainHead& head);
void note_date_again(const Verdict& verdict, pb::ChainHead& head);

// Takes what a tick saw of the clocks, before the tick has changed anything else. A chain whose clock it saw
// was current, so the tick also tells the blackouts that no verdict can spoil any more.
void note_sightings(const pb::LedgerCommand::Tick& tick, Chains& chains, Transaction& transaction);

// The least that a clock which has gone unseen can show when the ledger's shows `ledger_now`, if it has run
// on.
std::optional<Nanos> reckoned_clock(const pb::ChainHead& head, const pb::LedgerMeta& meta, Nanos ledger_now,
                                    bool retired);

// Whether `time` may lie between the clock's last sighting before a set-back and the saving of that set-back.
bool is_set_back_over(const pb::Dating& dating, const pb::LedgerMeta& meta, Nanos time);

// Whether the set-back surely came within the period.
bool lies_within(const pb::Dating::SetBack& set_back, const pb::LedgerMeta& meta, Nanos since, Nanos until);

// Exempts from a period's start what follows the first set-back that was saved at `ledger_time` or later.
void exempt_from_since(const pb::Dating& dating, Nanos ledger_time, pb::Exempt& exempt);

// Exempts from a period's end what precedes the last set-back that may have come before it. The end is at
// `until` on the asker's clock, and `ledger_time` on the ledger's. A list that is dated ahead of `present`,
// on the tagger's, ends in a set-back that no tick has noted.
void exempt_from_until(const ChainList& chain, const pb::LedgerMeta& meta, Nanos present, Nanos until,
                       Nanos ledger_time, pb::Exempt& exempt);

}  // namespace cw::ledger

#pragma once

#include "ledger/coverage.h"

// What a chain's blocks leave out: the times in which a tagger was not watching, and the packets of those
// times. From rules 3. All dates are on the chain's clock.
//
// Each moment of each tagger is in an outage at most once, however many records tell of it. An outage's
// packets are those that a count or the tagger itself has counted. If nobody has, it is taken to be as busy
// as the same length of that tagger's watched time before it, or as the first seconds after it if those are
// far busier. A packet of that time that turns up in a verdict is not missed as well.
namespace cw::ledger {

// Whether the verdict stands for a time of which its tagger has no blocks, or may have none.
bool tells_of_outage(const Verdict& verdict);

// Each of these returns what to add to the chain's coverage. `arrived` is on the ledger's clock.
TimedCoverage note_outage(const Verdict& record, Nanos arrived, pb::Outages& outages);
TimedCoverage note_packets(const Verdict& verdict, Nanos arrived,
                           pb::Outages& outages);  // Any other verdict.
TimedCoverage note_count(const pb::LedgerCommand::Count& count, Nanos arrived, pb::Outages& outages);

// Whether it is of a tagger that was silent, and which other taggers' verdicts have overtaken.
bool is_overtaken(const Verdict& verdict, const pb::Outages& outages);

// When that tagger's last block arrived, or kForever if it has had none.
Nanos heard_at(uint8_t tagger, const pb::Outages& outages);

// How many packets the taggers would let in between these times of the ledger's clock, as in an outage.
uint64_t expected_packets(const pb::Outages& outages, Nanos from, Nanos until);

}  // namespace cw::ledger

#pragma once

#include <optional>

#include "ledger/protocol.h"

// Verdicts are dated by their tagger's wall clock. When that steps, some blocks of a period may be dated
// outside it. So a leader compares each tagger's clock with its own, and logs what changes.
namespace cw::ledger {

// A smaller change may be a report that was held up.
inline constexpr Nanos kLeastStep = 5 * kSecond;

// So that a sum of two cannot overflow.
inline Nanos bounded(Nanos time) { return std::clamp(time, kLongAgo / 2, kForever / 2); }

// What else a leader knows of a clock that it has had word of.
struct Sighting {
  Nanos looked_at = 0;  // As in LedgerMeta.
  bool fresh = true;    // Or else the clock may have stepped since that word.
  std::optional<Nanos> verifiers_skew;
};

// What a chain's head should say, now that its tagger's clock shows `clock` and the leader's `wall`. Nothing
// if it does. The leader's is `shift` ahead of the one by which the head's skew was taken. `booted` is as in
// TaggersClock.
std::optional<pb::TaggersClock> clock_news(const pb::ChainHead& head, Nanos clock, Nanos wall,
                                           Nanos shift = 0, Nanos booted = 0, const Sighting& sighting = {});

// The least and the most that the clock may have shown at a past moment, which is `time` if counted back from
// what it shows now.
std::pair<Nanos, Nanos> shown_at(const pb::TaggersClock& clock, Nanos time);

// Whether that clock, which now dates its machine's boot so, has not stepped since the head was told of it.
bool has_run_on(const pb::TaggersClock& saved, Nanos booted);

// Keeps the list short by joining its oldest.
void add_span(Nanos first, Nanos last, google::protobuf::RepeatedPtrField<pb::TaggersClock::Span>& spans);

// Whether the clock skipped that time, or showed it twice. A period that ends there may lack blocks.
bool is_stepped_over(const pb::TaggersClock& clock, Nanos time);

}  // namespace cw::ledger

#pragma once

#include <algorithm>
#include <string_view>

#include "base/verdict.h"

// What a verdict says, as every check reads it.
namespace cw::lab {

inline bool vouches(const Verdict& verdict) {
  return verdict.outcome == Outcome::kClean || (verdict.outcome == Outcome::kUnverifiable && verdict.intact);
}
inline bool is_unknown(const Verdict& verdict) {
  return verdict.outcome == Outcome::kUnverifiable && !verdict.intact;
}

// Whether it blames evidence that is gone altogether, for which no budget can be given.
inline bool pleads_blindness(const Verdict& verdict) {
  return is_unknown(verdict) && verdict.reason != Reason::kTapOverflow &&
         verdict.reason != Reason::kIdenticalCopies && verdict.reason != Reason::kFunctionSilent;
}

// Whether it is the record of a time in which packets passed the tagger and are in no block.
inline bool records_unlogged(const Verdict& verdict) {
  return verdict.flow == kStrayFlow && is_unknown(verdict) && verdict.where == "tagger" &&
         (verdict.reason == Reason::kTapOverflow || verdict.reason == Reason::kTapBlind);
}

inline bool same_flow(const Verdict& one, const Verdict& other) {
  return one.log == other.log && one.flow == other.flow;
}

inline bool in_range(const Verdict& told, const Verdict& other) {
  return same_flow(told, other) && other.block + told.blocks_before >= told.block &&
         other.block <= told.block + told.blocks_after;
}

// Packets that a finding shows beside its count, since each may be the other half of a deed already counted.
inline uint32_t sequels_of(const Finding& finding) { return finding.sequels; }

// The finding that sums those past a verdict's limit may give no place.
inline bool states(const Finding& finding, Kind kind, std::string_view where) {
  return finding.kind == kind && (finding.where == where || (finding.where.empty() && !finding.connection));
}

inline bool allows(const Finding& finding, Kind kind, std::string_view where) {
  return states(finding, kind, where) || std::ranges::any_of(finding.others, [&](const Alternative& other) {
           return other.kind == kind && other.where == where;
         });
}

}  // namespace cw::lab

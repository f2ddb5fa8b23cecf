#pragma once

#include "tests/verify/tap_logs.h"

// What the promises allow and require of a history's verdicts. It knows all that happened, and shares no
// logic with the verifier. A block is "vouched for" if it is clean or intact.
namespace cw::verify::histories {

struct Objection {
  std::string rule;
  std::string detail;
};

// The first rule that the verdicts break. If `evidence_lost`, a restarted tap's whole earlier log counts as
// blind time, as it is for a verifier that must read it again.
std::optional<Objection> object_to(const std::vector<Verdict>& verdicts, const History& history,
                                   const Course& course, const TapLogs& logs, bool evidence_lost = false);

}  // namespace cw::verify::histories

#pragma once

#include <map>
#include <span>

#include "lab/cloud/truth.h"
#include "lab/live/follower.h"

namespace cw::cloud {

struct CriticalIncident {
  std::string summary;
  Nanos first_time = 0;
  Nanos last_time = 0;
  std::vector<Finding> findings;  // Only their kinds and places.
};

std::string describe(const Harm& harm);

struct Audit {
  uint64_t timely = 0;    // Packets with a right `clean` or `tampered` verdict, in time.
  uint64_t unjudged = 0;  // Packets that no verdict counts.
  std::map<std::string, uint64_t> packets_by_outcome;
  uint64_t deeds = 0;
  uint64_t deeds_as_sequels = 0;    // Told, but with no count of their own.
  std::vector<std::string> untold;  // Deeds with no finding. Those that nothing owns up to are `wrong` too.
  std::vector<std::string> wrong;
  std::vector<std::string> incidents_without_deed;  // Or that would have been raised without theirs.
};

// Holds a chain's whole list of verdicts, and its critical incidents, against the truth. These are wrong:
// - a finding for which no harm of its kind, place, connection and time is left;
// - a harm with no finding, unless a verdict of that time says that its contents are unknown;
// - a block of a harmed packet's own connection and time that calls its contents whole;
// - a hole or a repeat in the list, more packets than were sent, or fewer than its gaps explain.
//
// It does not know which packets a pooled block holds, nor which server a gap is of.
Audit audit(const Truth& truth, std::span<const lab::Heard> verdicts,
            std::span<const CriticalIncident> incidents);

}  // namespace cw::cloud

#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

// An edition is one set of all the formats that nodes send and store, and of the rules by which they apply
// commands and name packets. Every node writes the cluster's edition, whatever its program, and the operator
// raises that once all can speak the next. README.md in this folder says how to add one.
namespace cw {

using Edition = uint32_t;

// This release's, and the one before if it can still write that.
inline constexpr Edition kEdition = 6;
inline constexpr Edition kPreviousEdition = 5;

// No later release works beside one that is older than this. A record that names no edition is of this one.
inline constexpr Edition kFirstRollingEdition = 5;

inline Edition stated_edition(Edition stated) { return stated == 0 ? kFirstRollingEdition : stated; }
inline Edition edition_to_state(Edition edition) { return edition > kFirstRollingEdition ? edition : 0; }

struct Editions {
  Edition previous = kPreviousEdition;
  Edition own = kEdition;
  Edition cluster = previous;  // As far as this node has heard. It only rises.

  bool speaks(Edition edition) const { return edition == previous || edition == own; }

  // Fails unless it speaks that edition, which `what` is of, and says what the operator can do.
  Status check(Edition edition, std::string_view what) const;
};

// Those of the running program, before it has heard of any cluster.
const Editions& program_editions();

// For the lab's next release (rehearsal.h), before main().
void set_program_editions(Editions editions);

}  // namespace cw

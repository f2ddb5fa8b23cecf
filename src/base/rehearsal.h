#pragma once

#include <string>

#include "base/edition.h"
#include "base/key.h"

// A made-up next edition, with which tests and the lab rehearse an upgrade. The released program does not
// speak it: only build/next/chainwitness and simulated nodes do. It changes one thing of each kind that a
// real edition may, so each use of this header marks a place where a real one branches.
namespace cw::rehearsal {

// No release will have this number, so none can take a rehearsal's data for its own.
inline constexpr Edition kNext = 1000 + kEdition;
inline constexpr Editions kNextRelease{.previous = kEdition, .own = kNext};

// A pull, its answer, a checkpoint or a handover, in the form of `edition`.
std::string in_edition(Edition edition, std::string bytes);

// The edition whose form those bytes have, and the reverse of in_edition(). Bytes of an edition that the
// reader does not speak are left as they are, and no decoder takes them.
Edition edition_of(std::string_view bytes, const Editions& reader);
std::string from_edition(Edition edition, std::string bytes);

// Taps give the same packet another envelope.
inline Key envelope_key(const Key& key, Edition edition) {
  return edition == kNext ? key.derive("rehearsal") : key;
}

}  // namespace cw::rehearsal

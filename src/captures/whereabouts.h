#pragma once

#include <optional>

#include "captures/aligner.h"

namespace cw::verify {

// Where a frame falls among the reference's packets. A sender repeats bytes, so several originals may fit one
// frame, and this says which it most likely is.
struct Whereabouts {
  enum class Place : uint8_t { kOnTime, kAhead, kPassed };

  std::optional<Nanos> due;  // By its capture's clock, which may have stepped.
  Nanos passed = kLongAgo;   // The time of the last original that its capture has shown.

  Place place_of(Nanos original) const {
    if (due && std::abs(original - *due) <= Aligner::kTolerance) return Place::kOnTime;
    return original >= passed - Aligner::kTolerance ? Place::kAhead : Place::kPassed;
  }

  // Less is likelier.
  std::pair<Place, Nanos> rank_of(Nanos original) const {
    const Place place = place_of(original);
    if (due && place == Place::kOnTime) return {place, std::abs(original - *due)};
    return {place, place == Place::kPassed ? -original : original};
  }
};

}  // namespace cw::verify

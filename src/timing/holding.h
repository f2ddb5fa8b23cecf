#pragma once

#include <cstdint>

namespace cw::timing {

// What a chain's spells do to packets.
enum class Holding : uint8_t {
  kFree,    // They hold its own.
  kShared,  // They hold other chains' too, and those chains' spells hold its own.
  kNever,   // They hold none.
};

}  // namespace cw::timing

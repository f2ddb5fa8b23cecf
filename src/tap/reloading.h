#pragma once

#include "base/result.h"
#include "base/time.h"

namespace cw::tap {

// A handover that stands still for this long has hung, and nobody waits for it.
inline constexpr Nanos kLongestHandover = 15 * kSecond;

// What a pull gets while a tap's logs pass to its next process. They will go on, so the tap is worth waiting
// for. To release 0.7.0 it is a failure like any other.
inline Error being_reloaded() { return {Code::kUnavailable, "it is being reloaded"}; }

inline bool is_being_reloaded(const Error& error) {
  return error.code == being_reloaded().code && error.message == being_reloaded().message;
}

}  // namespace cw::tap

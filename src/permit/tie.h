#pragma once

#include <cstdint>

namespace cw::packet {

// What a packet that left a function has to do with those that entered it.
enum class TieKind : uint8_t {
  kUnknown,  // Nothing that the function is allowed.
  kSame,
  kChanged,    // It is one that entered, changed as allowed, or the last piece of one or more.
  kPiece,      // It is a part of one that has yet to leave whole.
  kAnswer,     // It rejects one.
  kRefused,    // It leaves as it entered, though the function has rejected or cut it, or had to change it.
  kForgotten,  // It may be allowed, but the witness lacks the state or the budget to tell.
  kChatter,    // It is the function's own, for its neighbours (packet/chatter.h), as `link_talk` allows.
};

}  // namespace cw::packet

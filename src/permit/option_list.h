#pragma once

#include <algorithm>
#include <utility>

#include "base/wire.h"

// Lists of options in the format of IPv4 and TCP.
namespace cw::packet {

inline constexpr uint8_t kEndOfOptions = 0;
inline constexpr uint8_t kNoOperation = 1;

// Takes the first option off a list that is not empty. What is malformed counts as one.
inline Bytes take_option(Bytes& list) {
  size_t size = list.size();
  if (list[0] <= kNoOperation) {
    size = 1;
  } else if (size >= 2 && list[1] >= 2) {
    size = std::min<size_t>(size, list[1]);
  }
  return std::exchange(list, list.subspan(size)).first(size);
}

}  // namespace cw::packet

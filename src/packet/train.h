#pragma once

#include <algorithm>
#include <cstddef>

// A train is what the kernel sends as one message (UDP_SEGMENT): datagrams of one destination and size, and
// then perhaps a shorter one, the tail. Its cost is mostly for each train.
namespace cw::packet {

inline constexpr size_t kMaxTrainDatagrams = 64;
inline constexpr size_t kMaxTrainBytes = 65000;

// With the tail.
constexpr size_t train_capacity(size_t size) {
  return size == 0 ? 1 : std::clamp<size_t>(kMaxTrainBytes / size, 1, kMaxTrainDatagrams);
}

}  // namespace cw::packet

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace cw::io {

// Sorts datagrams into groups that the kernel can send as one message (UDP_SEGMENT): the same destination
// and size, but for a shorter last one. A message costs about as much as twenty datagrams within one.
//
// Groups are sent in the order of their numbers. Datagrams with the same `order` never pass each other.
class SizeGrouper {
 public:
  static constexpr size_t kMaxSegments = 64;
  static constexpr size_t kMaxBytes = 65000;

  // The datagram's group, from 0. A new group takes the next number.
  size_t place(uint64_t destination, size_t size, uint64_t order);

  void clear();
  size_t groups() const { return groups_.size(); }

 private:
  struct Group {
    uint64_t destination = 0;
    uint32_t size = 0;
    uint32_t room = 0;  // In datagrams.
  };

  static constexpr int kTableBits = 12;
  static size_t slot(uint64_t key) { return key * 0x9e3779b97f4a7c15 >> (64 - kTableBits); }

  static uint32_t capacity(size_t size);
  Group* open_group(uint64_t serial, uint64_t destination);

  // The tables hold serial numbers, which go on rising through clear(), so they need no clearing. A
  // collision can only cost a chance to join a group.
  std::array<uint64_t, 1 << kTableBits> latest_of_size_{};
  std::array<uint64_t, 1 << kTableBits> latest_of_order_{};
  std::vector<Group> groups_;
  uint64_t first_serial_ = 1;
};

}  // namespace cw::io

#pragma once

#include <boost/container/static_vector.hpp>

#include "permit/change.h"

namespace cw::packet {

// An IP packet or fragment as a part of its datagram. It points into the packet.
struct DatagramPart {
  // None if it cannot be cut or joined. Two for a whole IPv6 packet whose last extension header may be either
  // repeated in each fragment, or cut with the rest.
  static boost::container::static_vector<DatagramPart, 2> of(const Parsed& packet);

  // Whether their headers let `piece` hold some of this one's bytes.
  bool goes_with(const DatagramPart& piece) const;

  // Whether so many bytes from this offset in the datagram on differ, other than in the fields
  // that some permission lets change.
  bool differs(const DatagramPart& piece, uint32_t from, uint32_t size) const;

  uint32_t end() const { return offset + bytes.size(); }

  uint32_t offset = 0;
  bool last = false;
  boost::container::small_vector<uint8_t, 16> shared;  // What of its IP header every fragment repeats.
  boost::container::small_vector<uint8_t, 16> own;     // The options that only the first one needs.
  std::optional<Ports> ports;
  Bytes bytes;
};

// For a whole packet or a first fragment: what of its datagram's first 8 bytes no cut or translation changes.
// `seq_offset` is what has been added to a TCP segment's sequence number.
uint64_t opening_of(const Parsed& packet, uint32_t seq_offset = 0);

}  // namespace cw::packet

#pragma once

#include <deque>

#include "base/permissions.h"
#include "packet/digester.h"
#include "packet/segmenter.h"
#include "permit/recent_table.h"

namespace cw::tap {

// A packet's place in a merged frame of plain TCP, if it is in one. A frame's segments come in a row.
struct Segment {
  const packet::Segmenter* merged = nullptr;
  size_t index = 0;

  bool is_last() const { return index + 1 == merged->count(); }
  bool begins_several() const { return merged != nullptr && index == 0 && !is_last(); }
};

// A copy of such a frame, which is inside a function.
struct Parcel {
  std::unique_ptr<uint8_t[]> bytes;  // NOLINT(*-avoid-c-arrays)
  packet::Segmenter merged;
  Nanos time = 0;
  Permissions denied = 0;
  std::vector<packet::Digested> identities;  // By segment.
  uint64_t overtakes = 0;                    // As in packet::Interior.
};

// The parcels inside one function, as they entered.
class Parcels {
 public:
  // Call it for each IP packet that enters, but for a parcel's later segments. Returns whether it begins a
  // frame that may be a parcel: one with only data, all past what its connection has sent so far. No other
  // packet can then be its lookalike.
  bool advance(const packet::Parsed& packet, Tag tag, Segment segment, Nanos time);

  Parcel& add(const packet::Segmenter& merged, Nanos time,
              Permissions denied);  // It lasts until one is taken.

  bool empty() const { return parcels_.empty(); }
  bool has_stale(Nanos time) const;  // Or too many.

  Parcel take_oldest();
  std::vector<Parcel> take_all_of(Tag tag);
  // The one that begins so, if `left` is cut like it.
  std::optional<Parcel> take(const Connection& connection, uint32_t seq, const packet::Segmenter& left);

 private:
  static constexpr Nanos kLongestStay = 100 * kMillisecond;
  static constexpr size_t kMostParcels = 256;
  static constexpr size_t kLongest = 1 << 17;
  static constexpr Nanos kStreamMemory = 60 * kSecond;  // Longer than any packet is remembered.

  std::deque<Parcel> parcels_;
  bool has_streams_ = false;
  packet::RecentTable<uint32_t> ends_{
      kStreamMemory};  // By tag, of the connections that have had such frames.
};

}  // namespace cw::tap

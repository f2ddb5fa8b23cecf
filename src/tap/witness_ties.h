#pragma once

#include "permit/interior.h"
#include "tap/parcels.h"
#include "tap/ties.h"

namespace cw::tap {

// Ties the frames that leave a live function to those that entered, of which it keeps copies.
//
// Most merged frames of a TCP stream leave as they entered, but for their headers. So each is kept aside as a
// parcel, and only its first segment is tied in full: the others go as that one did. A parcel's segments
// enter the Interior only when something else may concern them.
class WitnessTies {
 public:
  static constexpr size_t kMostBytes = 64 << 20;

  struct Tied {
    boost::container::small_vector<Digest, 1>
        entered;  // What has now left, as it was logged when it entered.
    boost::container::small_vector<Edit, 1> edits;
    uint32_t untied = 0;  // So many that entered will seem lost, and may not be.
    bool is_unknown = false;
  };

  // The function may hold packets that entered before `began`.
  WitnessTies(const Key& chain_key, Permissions allowed, Nanos began, packet::Interior::Tables earlier = {})
      : digester_(chain_key),
        code_(chain_key),
        interior_(digester_, {.allowed = allowed,
                              .most_bytes = kMostBytes,
                              .began = began,
                              .lacks_past = allowed != 0 && began != kLongAgo,
                              .earlier = std::move(earlier)}) {}

  packet::Interior::Tables tables() const { return interior_.tables(); }

  // A tie leads to a packet as it was logged, under whichever key.
  void change_key(const Key& chain_key) {
    unpack_all();
    code_ = packet::FieldCode(chain_key);
  }

  // Returns its family, or 0 if that is its digest.
  Digest enter(Bytes frame, const packet::Digested& packet, Nanos time, Permissions denied = 0,
               Segment segment = {});
  void missed_until(Nanos time) { interior_.missed_until(time); }
  void missed(uint64_t packets, Nanos time) { interior_.missed(packets, time); }
  void stalled_until(Nanos time) { interior_.stalled_until(time); }
  Tied leave(Bytes frame, const packet::Digested& packet, Nanos time, Segment segment = {});

  // If not, the `frame` of a merged frame's next segment may be any.
  bool reads_next_segment() const { return filling_ == nullptr && !leaving_; }

  // Call change_key() after reading it.
  void keep(auto& snapshot) {
    unpack_all();
    snapshot(digester_, interior_);
  }

 private:
  packet::Entered copy_of(packet::Parsed parsed, const packet::Digested& packet, Nanos time,
                          Permissions denied) const;
  Tied tied_by(const packet::Interior::Tie& tie, const packet::Parsed& parsed,
               const packet::Digested& packet) const;
  Edit change_from(const packet::Parsed& entered, const packet::Digested& identity,
                   const packet::Parsed& left, const packet::Digested& packet) const;

  void unpack_one(const Parcel& parcel, size_t index, uint64_t overtakes);
  void unpack(const Parcel& parcel, size_t from = 0);
  void unpack_all();
  void unpack_stale(Nanos time);
  std::optional<Parcel> take_parcel(const packet::Parsed& first, const packet::Segmenter& merged, Nanos time);
  Tied leave_in_parcel(const packet::Digested& packet, Segment segment);

  packet::Digester digester_;  // Knows packets through every change of the chain's key.
  packet::FieldCode code_;
  packet::Interior interior_;
  Parcels parcels_;
  Parcel* filling_ = nullptr;      // Its segments are entering,
  std::optional<Parcel> leaving_;  // and this one's are leaving.
  bool leaves_changed_ = false;
  std::vector<uint8_t> segment_;
};

}  // namespace cw::tap

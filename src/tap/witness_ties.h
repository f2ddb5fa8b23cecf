#pragma once

#include "permit/interior.h"
#include "tap/ties.h"

namespace cw::tap {

// Ties the frames that leave a live function to those that entered, of which it keeps copies.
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
  void change_key(const Key& chain_key) { code_ = packet::FieldCode(chain_key); }

  // Returns its family, or 0 if that is its digest.
  Digest enter(Bytes frame, const packet::Digested& packet, Nanos time, Permissions denied = 0);
  void missed_until(Nanos time) { interior_.missed_until(time); }
  void missed(uint64_t packets, Nanos time) { interior_.missed(packets, time); }
  void stalled_until(Nanos time) { interior_.stalled_until(time); }
  Tied leave(Bytes frame, const packet::Digested& packet, Nanos time);

  // Call change_key() after reading it.
  void keep(auto& snapshot) { snapshot(digester_, interior_); }

 private:
  packet::Digester digester_;  // Knows packets through every change of the chain's key.
  packet::FieldCode code_;
  packet::Interior interior_;
};

}  // namespace cw::tap

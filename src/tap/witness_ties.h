#pragma once

#include "packet/interior.h"
#include "tap/ties.h"

namespace cw::tap {

// Ties the frames that leave a live function to those that entered, of which it keeps copies.
class WitnessTies {
 public:
  static constexpr size_t kMostBytes = 64 << 20;

  struct Tied {
    boost::container::small_vector<Digest, 1> entered;  // What has now left, for the witness to tick off.
    boost::container::small_vector<Edit, 1> edits;
    std::optional<Digest> rejected;
  };

  WitnessTies(const Key& chain_key, Permissions allowed)
      : code_(chain_key), interior_({.allowed = allowed, .most_bytes = kMostBytes}) {}

  void enter(Bytes frame, const packet::Digested& packet, Nanos time);
  Tied leave(Bytes frame, const packet::Digested& packet, Nanos time);

 private:
  packet::FieldCode code_;
  packet::Interior interior_;
};

}  // namespace cw::tap

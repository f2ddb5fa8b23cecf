#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/permissions.h"
#include "captures/dissection.h"

namespace cw::verify {

// What functions with these permissions leave of a packet to tell it by; 0 if that is enough. A connection's
// TCP numbers are taken to tell, since they are all shifted alike.
uint64_t fixed_contents(const Dissected& frame, Permissions allowed, const packet::Digester& digester);

// Packets that differ only in what a function may change. Past it, nothing shows which of them is which, so
// they are counted together, as a family that has the digest of its first member.
class Lookalikes {
 public:
  void add(Digest digest, uint64_t fixed_contents, Nanos time);

  Digest family_of(Digest digest) const {
    const auto found = by_digest_.find(digest);
    return found == by_digest_.end() ? digest : found->second.family;
  }

  // Whether several packets have these contents.
  bool are_several(uint64_t fixed_contents) const {
    const auto found = by_contents_.find(fixed_contents);
    return found != by_contents_.end() && found->second.has_others;
  }

  // No point has a packet from before this time left. They are forgotten in time.
  void forget_before(Nanos time);

 private:
  struct Member {
    Digest family = 0;
    Nanos time = 0;  // Of the latest.
    bool has_others = false;
  };

  boost::unordered_flat_map<uint64_t, Member> by_contents_;
  boost::unordered_flat_map<Digest, Member> by_digest_;  // But for first members.
  size_t kept_ = 0;
};

}  // namespace cw::verify

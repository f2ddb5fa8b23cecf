#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "captures/dissection.h"

namespace cw::verify {

// What no NAT may change of a datagram; 0 for any other frame. It has the IPv4 id if `keeps_ids`.
uint64_t fixed_contents(const Dissected& frame, bool keeps_ids, const packet::Digester& digester);

// Datagrams that differ only in their ends. Past a NAT, nothing shows which of them is which, so they are
// counted together, as a family that has the digest of its first member.
class Lookalikes {
 public:
  void add(Digest digest, uint64_t fixed_contents, Nanos time);

  Digest family_of(Digest digest) const {
    const auto found = by_digest_.find(digest);
    return found == by_digest_.end() ? digest : found->second.family;
  }

  // No point has a packet from before this time left. They are forgotten in time.
  void forget_before(Nanos time);

 private:
  struct Member {
    Digest family = 0;
    Nanos time = 0;  // Of the latest.
  };

  boost::unordered_flat_map<uint64_t, Member> by_contents_;
  boost::unordered_flat_map<Digest, Member> by_digest_;  // But for first members.
  size_t kept_ = 0;
};

}  // namespace cw::verify

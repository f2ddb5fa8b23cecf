#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "base/result.h"

namespace cw::verify {

// To whom each link sends packets. A capture does not say whose an address is, so a link that has two next
// hops for what came to one receiver may be diverting some to a stranger.
class Receivers {
 public:
  // One packet's. The addresses are hashes, as in Uncovered.
  struct Choice {
    uint64_t given = 0;  // The link, and to whom the packet was sent on entering it.
    uint32_t receiver = 0;
    uint32_t host = 0;  // Its IP destination.
  };

  // An Ethernet address that the user knows.
  Status name(std::string_view address);
  bool is_named(const Choice& choice) const { return named_.contains(choice.receiver); }
  void take_names_of(const Receivers& other) { named_ = other.named_; }

  void count(const Choice& choice, bool is_kept);

  // Whether nearly all go to this receiver, or else each host has its own, as on a subnet.
  bool needs_no_name(const Choice& choice) const;

 private:
  std::set<uint32_t> named_;
  boost::unordered_flat_map<uint64_t, uint64_t> counts_;
};

}  // namespace cw::verify

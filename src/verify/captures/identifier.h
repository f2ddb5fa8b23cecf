#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/captured_frame.h"
#include "packet/digester.h"
#include "packet/layers.h"

namespace cw::verify {

// How `tag` knew a packet. Its manifest says which, since the MACs and flows rest on it.
enum class Identity : uint8_t {
  kOutermost,  // Whatever follows the link header and VLAN tags, and that packet's connection.
  kWrapped,    // The same after MPLS, PPPoE and switch tags, with the innermost connection in its VLAN.
};

// Gives the frames of one capture, in order, their digests and tags.
class Identifier {
 public:
  Identifier(const packet::Digester& digester, Identity identity)
      : digester_(digester), identity_(identity) {}

  packet::Digested operator()(const packet::CapturedFrame& frame);

 private:
  using Seen = boost::unordered_flat_map<Tag, boost::container::small_vector<Vlans, 2>>;

  uint32_t rank_of_vlans(const packet::Digested& packet);

  const packet::Digester& digester_;
  Identity identity_;
  Seen recent_;
  Seen older_;
};

}  // namespace cw::verify

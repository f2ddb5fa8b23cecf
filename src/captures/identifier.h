#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "captures/captured_frame.h"
#include "packet/digester.h"
#include "packet/layers.h"

namespace cw::verify {

// How `tag` knew a packet. Its manifest says which, since the MACs and flows rest on it.
enum class Identity : uint8_t {
  kOutermost,  // Whatever follows the link header and VLAN tags, and that packet's connection.
  kWrapped,    // The same after MPLS, PPPoE and switch tags, with the innermost connection in its VLAN.
};

// The outermost layer that no link writes anew.
const packet::Parsed& covered_layer(const packet::Layers& layers);

// Gives the frames of one capture, in order, their digests and tags.
class Identifier {
 public:
  Identifier(const packet::Digester& digester, Identity identity)
      : digester_(digester), identity_(identity) {}

  packet::Digested operator()(const packet::CapturedFrame& frame);

 private:
  struct Ranks {
    Vlans first{};
    std::shared_ptr<boost::unordered_flat_map<Vlans, uint32_t>> others;
  };
  using Seen = boost::unordered_flat_map<Tag, Ranks>;

  uint32_t rank_of_vlans(const packet::Digested& packet);

  const packet::Digester& digester_;
  Identity identity_;
  Seen recent_;
  Seen older_;
};

}  // namespace cw::verify

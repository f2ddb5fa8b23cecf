#pragma once

#include "chain.pb.h"
#include "packet/parser.h"

namespace cw::tap {

// The frames that belong to a chain's links, and begin and end anywhere. Unless the chain's `link_talk` is
// off, its taps only count them. A link can then forge these, so none may be of use to it.
//
// With a plain point they are IGMP, MLD and what no bridge forwards. ARP and its IPv6 kin join them only if
// the points lead to routers. Those points know the right Ethernet addresses, and so show what a false answer
// does.
class LinkTalk {
 public:
  explicit LinkTalk(const pb::Chain& settings);

  // `packet` was parsed from `frame`.
  bool has(Bytes frame, const packet::Parsed& packet) const { return any_ && matches(frame, packet); }

 private:
  bool matches(Bytes frame, packet::Parsed packet) const;

  bool any_ = false;
  bool neighbours_ = false;
};

}  // namespace cw::tap

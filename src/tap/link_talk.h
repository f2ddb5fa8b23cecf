#pragma once

#include "chain.pb.h"
#include "packet/parser.h"

namespace cw::tap {

bool has_plain_point(const pb::Chain& settings);

// Whether the frame goes to one of IEEE's addresses for one link, or to Cisco's.
bool is_for_one_link(Bytes frame);

// Whether it is ARP or its IPv6 kin. Routers' advertisements and redirects are not, since those set a host's
// routes and name servers.
bool finds_neighbour(Bytes frame, const packet::Parsed& packet);

// The frames that belong to a chain's links, and begin and end anywhere. Unless the chain's `link_talk` is
// off, its taps only count them. A link can then forge these, so none may be of use to it.
//
// With a plain point they are IGMP, MLD and what no bridge forwards. ARP and its IPv6 kin join them only if
// the points lead to routers. Those points know the right Ethernet addresses, and so show what a false answer
// does. Elsewhere they are logged and marked (tap/marked.h), so that those which pass are judged.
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

#pragma once

#include <span>

#include "packet/parser.h"

// Linux gives some packets an IP id on their way: the fragments into which it cuts a guest's IPv6 datagram
// (UFO), and IPv4 datagrams that it has merged. So a tap above may have logged them with another id.
namespace cw::packet {

// Whether it is, or is a tunnel around, an IPv6 fragment of UDP with an id that Linux may have chosen.
bool may_have_chosen_id(const Parsed& packet);

// An IPv4 id that may have been so much lower before its datagram was merged, and its place in the frame.
struct RaisedId {
  uint16_t by = 0;
  uint16_t at = 0;
};

// Makes an Ethernet frame what it may have been before. If no id is `raised`, it must be such a fragment, and
// gets the id 0.
void restore_id(std::span<uint8_t> frame, RaisedId raised);

}  // namespace cw::packet

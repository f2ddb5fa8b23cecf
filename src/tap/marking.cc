#include "tap/marking.h"

#include "base/stages.h"
#include "packet/checksum.h"
#include "packet/group.h"
#include "packet/layers.h"
#include "packet/quote.h"
#include "permit/scrubbing.h"
#include "tap/link_talk.h"
#include "tap/records.h"

namespace cw::tap {
namespace {

using packet::Parsed;

enum class Icmp : uint8_t { kOther, kTooBig, kExpired, kRefused, kReply, kRedirect, kAdvertisement };

// A reply may come in fragments, of which only the first has a type.
Icmp icmp_of(const Parsed& packet) {
  const bool is_ipv4 = packet.connection.family == 4;
  if (packet.connection.proto != (is_ipv4 ? packet::kIcmp : packet::kIcmp6)) return Icmp::kOther;
  if (packet.fragment) return Icmp::kReply;
  const Bytes message = packet.body.subspan(packet.transport);
  if (message.size() < packet::kIcmpHeaderSize) return Icmp::kOther;
  const uint8_t type = message[0];
  if (is_ipv4 ? type == 3 && message[1] == 4 : type == 2) return Icmp::kTooBig;
  if (type == (is_ipv4 ? 11 : 3)) return Icmp::kExpired;
  if (is_ipv4 ? type == 3 || type == 12 : type == 1 || type == 4) return Icmp::kRefused;
  if (is_ipv4 ? type == 0 || type == 14 : type == 129) return Icmp::kReply;
  if (type == (is_ipv4 ? 5 : 137)) return Icmp::kRedirect;
  return !is_ipv4 && type == 134 ? Icmp::kAdvertisement : Icmp::kOther;
}

// An error goes to the sender of what it quotes.
bool fits_its_quote(const Parsed& error) {
  const Connection quoted = quote_in(error).connection;
  return quoted.family == error.connection.family && quoted.src == error.connection.dest;
}

// Linux ends a connect on "time exceeded", so only an error about a traceroute's usual probe is harmless.
bool quotes_a_probe(const Parsed& error) {
  const uint8_t proto = quote_in(error).connection.proto;
  return proto == packet::kUdp || proto == packet::kIcmp || proto == packet::kIcmp6;
}

// As br_handle_frame() decides, and br_netfilter, which checks each IP header. On the loopback both addresses
// are zeros.
bool is_unforwardable(Bytes frame, const Parsed& packet, Health health) {
  const auto is_zero = [&](size_t at) {
    return std::ranges::max(frame.subspan(at, packet::kLinkAddressSize)) == 0;
  };
  if (packet::is_group(frame[packet::kLinkAddressSize]) ||
      (is_zero(packet::kLinkAddressSize) && !is_zero(0)) || is_for_one_link(frame))
    return true;
  if (packet.ether_type != packet::kEtherIpv4 && packet.ether_type != packet::kEtherIpv6) return false;
  return packet.connection.family == 0 || packet.cut ||
         (health == Health::kSpoilt && packet.connection.family == 4 &&
          packet::fold(packet::sum_words(packet.body.first(packet.transport))) != packet::kRightSum);
}

}  // namespace

Marking::Marking(const pb::Chain& settings)
    : is_on_(stated_edition(settings.edition()) >= kMarkingEdition && has_plain_point(settings)),
      has_link_talk_(!settings.no_link_talk()) {
  for (int stage = 1; is_on_ && stage <= exit_stage(settings); ++stage)
    may_refuse_ |= is_routed_to(settings, stage);
  may_refuse_ |= has_switched_link(settings);
}

// A tunnel on any link says that a packet is too big. All else takes a router, or a switch with a job of its
// own.
std::optional<Marked::Kind> Marking::kind_of_icmp(const Parsed& packet) const {
  constexpr size_t kLongestError4 = 576;
  constexpr size_t kLongestError6 = 1280;
  const Icmp icmp = icmp_of(packet);
  if (icmp == Icmp::kOther || (icmp != Icmp::kTooBig && !may_refuse_)) return std::nullopt;
  if (icmp == Icmp::kRedirect || icmp == Icmp::kAdvertisement) return Marked::Kind::kSwitchs;
  if (icmp != Icmp::kReply && !fits_its_quote(packet)) return std::nullopt;
  const size_t longest = packet.connection.family == 4 ? kLongestError4 : kLongestError6;
  return icmp == Icmp::kExpired && packet.body.size() <= longest && quotes_a_probe(packet)
             ? Marked::Kind::kExpiry
             : Marked::Kind::kAnswer;
}

std::optional<Marked::Kind> Marking::kind_of(Bytes frame, const Parsed& packet, Health health) const {
  using enum Marked::Kind;
  if (!is_on_ || frame.size() < packet::kEthernetSize) return std::nullopt;
  if (is_unforwardable(frame, packet, health)) return kUnforwardable;
  if (has_link_talk_ && finds_neighbour(frame, packet)) return kTalk;
  const std::optional<Marked::Kind> icmp = kind_of_icmp(packet);
  if (packet::is_group(frame[0]) && icmp != kSwitchs)
    return packet.connection.family == 0 || packet::may_be_for_group(packet.connection) ? kGroup : kElsewhere;
  if (icmp) return icmp;
  const bool is_reset = packet.connection.proto == packet::kTcp &&
                        packet.payload >= packet.transport + packet::kTcpSize &&
                        (packet.body[packet.transport + packet::kTcpFlagsAt] & packet::kTcpRst) != 0;
  if (is_reset && may_refuse_) return kAnswer;
  return std::nullopt;
}

uint64_t Marking::about(Marked::Kind kind, Bytes datagram, const Parsed& packet, Namer& namer) {
  using enum Marked::Kind;
  if (kind == kGroup) {
    const uint64_t sender = packet::load<uint64_t>(&datagram[packet::kVxlanSize + 4]) >> 16;
    return static_cast<uint16_t>(bound(uint64_t{packet.ttl} + 1, sender));
  }
  if (kind == kAnswer || kind == kExpiry) {
    // A ping to a group or an anycast address is answered from another address.
    if (packet.connection.family != 4 && icmp_of(packet) == Icmp::kReply) return Marked::kAnyConnection;
    if (packet.connection.proto == packet::kTcp || icmp_of(packet) == Icmp::kReply)
      return namer.tag_of(packet::reversed(packet.connection));
    const Parsed quoted = quote_in(packet);
    return packet::may_wrap(quoted) ? Marked::kAnyConnection : namer.tag_of(quoted.connection);
  }
  return 0;
}

}  // namespace cw::tap

#pragma once

#include <optional>

#include "chain.pb.h"
#include "permit/change.h"
#include "tap/marked.h"
#include "tap/namer.h"

namespace cw::tap {

inline constexpr Edition kMarkingEdition = 6;

// Which of a chain's frames its taps mark, by their own bytes. How a sender addressed one is for Receivers.
class Marking {
 public:
  // It marks nothing unless the chain is of kMarkingEdition and has a plain point. Other links are tunnels
  // with one far end.
  explicit Marking(const pb::Chain& settings);

  bool is_on() const { return is_on_; }

  // Whether kind_of() may give something for a frame that Digester::digest_usual() has taken.
  bool may_mark_usual(const uint8_t* frame) const {
    using packet::load;
    if (!is_on_) return false;
    const uint8_t* ip = frame + packet::kEthernetSize;
    const uint8_t* tcp = ip + packet::kIpv4Size;
    const bool is_from_nobody = (load<uint32_t>(frame + 6) | load<uint16_t>(frame + 10)) == 0 &&
                                (load<uint32_t>(frame) | load<uint16_t>(frame + 4)) != 0;
    return ((frame[0] | frame[6]) & 1) != 0 || is_from_nobody ||
           (may_refuse_ && ip[9] == packet::kTcp && (tcp[packet::kTcpFlagsAt] & packet::kTcpRst) != 0);
  }

  // `packet` was parsed from `frame`, and has that `health`.
  std::optional<Marked::Kind> kind_of(Bytes frame, const packet::Parsed& packet, Health health) const;

  // A mark's `about`, by that namer's key. `packet` was parsed from the frame in `datagram`.
  static uint64_t about(Marked::Kind kind, Bytes datagram, const packet::Parsed& packet, Namer& namer);

 private:
  std::optional<Marked::Kind> kind_of_icmp(const packet::Parsed& packet) const;

  bool is_on_ = false;
  bool has_link_talk_ = false;
  bool may_refuse_ = false;  // Some link is routed or switched.
};

}  // namespace cw::tap

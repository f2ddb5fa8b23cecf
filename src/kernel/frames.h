#pragma once

#include "kernel/addressing.h"
#include "kernel/ip_ids.h"
#include "tap/cutter.h"

namespace cw::kernel {

// Turns what an interface had into the VXLAN datagrams that a wire would carry, so that taps agree whatever
// their offloads. It cuts trains and merged frames, fills in checksums, and puts VLAN tags back.
class Frames {
 public:
  enum class Outcome : uint8_t {
    kRead,
    kDamaged,     // Its outer headers are wrong, so whoever receives it will discard it.
    kUnreadable,  // It stands for packets that cannot be worked out.
  };

  // Appends the datagrams of the record that fills `room`, if they can be read. Its bytes may be any. Those
  // that are not addressed as `ends` says are astray. The datagrams last as long as the record does, and
  // until clear().
  Outcome read(Bytes room, const Ends& ends, Nanos time, std::vector<tap::Arrival>& out);
  void clear() { cutter_.clear(); }

 private:
  Outcome read_tunnel(const Record& record, const Ends& ends, Bytes frame, Nanos time,
                      std::vector<tap::Arrival>& out);
  Outcome read_datagram(const Record& record, const tap::Arrival& arrival, bool unfinished,
                        std::vector<tap::Arrival>& out);
  Bytes with_vlan_tag(const Record& record, Bytes datagram);
  Bytes finished(Bytes datagram);

  tap::Cutter cutter_;
  IpIds ip_ids_;
};

}  // namespace cw::kernel

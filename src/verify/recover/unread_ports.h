#pragma once

#include <deque>
#include <map>

#include "chain.pb.h"
#include "permit/recent_table.h"
#include "verify/recover/point_log.h"
#include "verify/recover/port_doubts.h"
#include "verify/recover/trace.h"
#include "verify/spells.h"

namespace cw::recover {

// A migrating guest has a port on two servers, and reads only one. A packet that the switch gives to the
// other alone has passed an exit, and may never reach the guest. This finds those, so that they are not
// vouched for.
//
// An exit says when a port was not read. What came for it then is in doubt if another exit has lately had
// frames with those Ethernet addresses, and none has had the packet itself. So a guest that is only paused,
// or booting, loses nothing.
class UnreadPorts {
 public:
  explicit UnreadPorts(const pb::Chain& chain);

  bool is_wanted() const { return is_wanted_; }

  void add(uint8_t instance, Slice run, Bounds time);
  void add_unread(uint8_t instance, const tap::PortAddresses& port, Bounds time);

  // Every exit's runs and lapses have been added up to `complete`. Gives the arrivals that are in doubt.
  std::vector<std::pair<uint8_t, Bounds>> weigh(Nanos complete, const PortDoubts& headers);

  // No core may go past this, since a later arrival may yet be in doubt.
  Nanos through() const { return last_unread_ > weighed_ ? weighed_ : kForever; }

  size_t bytes() const { return packets_ * sizeof(Trace) + receivers_.bytes(); }

 private:
  static constexpr Nanos kMemory = 30 * kSecond;

  // A twin counts if it has come by so long after an arrival, or so long before.
  static constexpr Nanos kTwinLags = 20 * kMillisecond;
  static constexpr Nanos kTwinLeads = 100 * kMillisecond;

  struct Run {
    uint8_t instance = 0;
    Slice packets;
    Bounds time;
  };

  // The last two instances that have had frames with one header, and when.
  using Receivers = std::array<std::pair<uint8_t, Nanos>, 2>;

  bool is_also_elsewhere(const Trace& packet, uint8_t instance, Nanos time) const;
  std::vector<Digest> twins_for(uint8_t instance, Bounds time) const;

  bool is_wanted_;
  std::deque<Run> runs_;
  size_t packets_ = 0;
  packet::RecentTable<Receivers> receivers_{kMemory};
  std::map<uint8_t, std::map<tap::PortAddresses, verify::Spells>> unread_;  // By instance.
  Nanos last_unread_ = kLongAgo;
  Nanos weighed_ = kLongAgo;
};

}  // namespace cw::recover

#pragma once

#include <map>
#include <span>

#include "chain.pb.h"
#include "decide/input.h"
#include "decide/output.h"
#include "permit/recent_table.h"
#include "tap/records.h"
#include "verify/spells.h"

namespace cw::recover {

// A link answers alone only for frames that were addressed to their next stage, and to nobody else. This says
// which senders may have caused a link's finding by another address. They are listed under `or`.
class Addressing {
 public:
  explicit Addressing(const pb::Chain& chain);

  // A lapse of the kind kElsewhere, on the timeline. Taps of edition 5 give those in place of marks.
  void add(decide::Source sender, Nanos from, Nanos to) { elsewhere_[sender].add(from, to); }
  // Any tap's run. `offset` leads to the timeline.
  void add(std::span<const Sighting> packets, Nanos offset);
  // Whether that source sent such a frame then. If so, give it the run's packets as the core names them.
  bool has_sent_elsewhere(decide::Source source, Nanos from, Nanos to) const;
  void note_sent(decide::Source sender, std::span<const decide::Sighting> packets);
  void advance(Nanos now);  // The core's present.

  // `back` says that the packet may be on the way back.
  std::vector<decide::Source> senders_of(const decide::Finding& found, bool back) const;

  // Whether such a lapse leaves it open that the packet was for a group, and that it turned up once more or a
  // router discarded it.
  bool may_be_flooded(const decide::Finding& found) const;

 private:
  static constexpr Nanos kMemory = 40 * kSecond;  // Every finding is told by then.

  bool may_be_for_nobody(const decide::Finding& found, bool back) const;

  std::map<decide::Source, verify::Spells> elsewhere_;
  packet::RecentTable<Nanos> sent_{kMemory};  // By when each packet of those times had been sent.
  std::vector<bool> is_bridge_;               // By leg.

  // By link, and then by direction. A sender's tap knows no address of a router on the link, or of a port.
  enum class Receivers : uint8_t { kKnown, kPorts, kRouter };
  std::vector<std::array<Receivers, 2>> links_;

  // An exit logs only frames for its own ports, so their headers have right addresses.
  bool has_ports_ = false;
  packet::RecentTable<bool> delivered_{kMemory};
};

}  // namespace cw::recover

#pragma once

#include <map>
#include <optional>

#include "decide/chain.h"
#include "decide/output.h"
#include "permit/recent_table.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// The lapses that are one port's (tap/port_addresses.h). A gap would excuse any packet of its time. Such a
// lapse excuses only those that may be its guest's: an extra one on a link from the taggers, or a missing one
// on the link to the exits. A packet whose addresses are not known may be anyone's.
class PortDoubts {
 public:
  explicit PortDoubts(const pb::Chain& chain);

  // Returns false if it cannot take the lapse, which is then a gap.
  bool add(decide::Source source, const tap::Lapse& lapse, Bounds time);
  void learn(decide::Source source, std::span<const tap::Header> headers, Nanos time);
  void advance(Nanos now);  // The core's present.

  const tap::Header* header_of(Envelope envelope) const { return headers_.find(envelope & kHeaderMask); }

  // The tap whose lapse excuses the packet, if any. That uses up one of its count.
  std::optional<decide::Source> take_missing(int hop, const decide::Seen& entry, Envelope envelope);
  std::optional<decide::Source> take_extra(int hop, const decide::Seen& exit, Envelope envelope);
  bool may_excuse_missing(int hop, Envelope envelope) const;  // For a packet that is inside now.

  // The taggers with a port that they did not watch then. Its guest may have sent under a neighbour's
  // address.
  std::vector<decide::Source> senders_of(const decide::Finding& found) const;

  size_t bytes() const { return headers_.bytes() + senders_.bytes() + receivers_.bytes(); }

 private:
  static constexpr size_t kMostDoubts = 512;
  static constexpr Nanos kMemory = 600 * kSecond;

  enum class Excuses : uint8_t { kExtra, kMissing, kMissingIfUnlogged };

  struct Doubt {
    decide::Source source;
    Excuses excuses = Excuses::kExtra;
    Bounds time;
    tap::PortAddresses guest;
    uint64_t count = 0;
    std::map<int, uint64_t> used;  // By hop, since a mirror has a copy of each packet.

    bool spend(int hop) { return used[hop]++ < count; }
  };

  bool is_from_taggers(int hop) const;
  const tap::Header* header_of(int hop, Envelope envelope) const;
  bool may_be_for(const Doubt& doubt, int hop, Envelope envelope) const;
  static bool may_have_sent(const Doubt& doubt, const decide::Seen& exit);

  decide::Chain shape_;
  std::vector<MacAddress> of_settings_;
  std::vector<Doubt> doubts_;
  Nanos now_ = kLongAgo;
  packet::RecentTable<tap::Header> headers_{kMemory};
  packet::RecentTable<bool> senders_{kMemory};    // The addresses that taggers have logged frames from,
  packet::RecentTable<bool> receivers_{kMemory};  // and exits for.
};

}  // namespace cw::recover

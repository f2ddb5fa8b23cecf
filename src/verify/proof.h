#pragma once

#include "verify/copies.h"

namespace cw::verify {

// The one place where a difference becomes a finding. Its rules:
//
// 1. A finding needs every point concerned to have been watching.
// 2. A blind point excuses whatever it may have missed. A lapse excuses as many packets as its budget, of its
//    own time. Each packet that passed a point in such trouble may stand for one missed copy of itself.
// 3. Where the logs allow other kinds, hops or blocks, the finding says so.
//
// Ask once for each difference, and for each hop in the order of time, since asking spends budgets.
class Proof {
 public:
  struct Lost {
    uint8_t hop;
    Nanos sent;
    bool excused = false;
  };

  explicit Proof(Evidence& evidence) : evidence_(evidence) {}

  void spend_on_bypass(uint8_t hop, Missing& missing);  // As soon as that is its fate.

  // The extra packet is taken for the missing one, late.
  void note_arrival(uint8_t hop, const Missing& missing, const Extra& extra, bool blocked);

  // Whether an extra packet is left over because an earlier copy took an arrival from before the replay, or
  // one whose sending was not logged.
  bool spend_on_old(uint8_t hop, const Extra& extra);
  bool spend_on_surplus(uint8_t hop, const Extra& extra);

  // The packet has its fate, other than kArrived, and its home.
  Ruling of_missing(uint8_t hop, const Missing& missing, bool blocked);

  // Charges the lost packets of a shed record to the lapses of its time. Returns those that are left over,
  // each of which needs of_missing().
  std::vector<Shed::Packet> spend_on_shed(uint8_t hop, const Missing& record, const Shed::Batch& batch);

  // `lost` is set if this packet had been lost, and that has been ruled on. `group` may be null.
  Ruling of_extra(uint8_t hop, const Extra& extra, std::optional<Lost> lost, CopyGroup* group);

  // Whether a tap's trouble may explain the packet. These spend nothing.
  bool in_doubt(uint8_t hop, const Missing& missing, bool blocked) const;
  bool in_doubt(uint8_t hop, const Extra& extra) const;
  bool may_be_unlogged(size_t point, const Extra& extra) const {
    return trouble(point).passed_unlogged(extra.earliest_sent, extra.seen);
  }

 private:
  using Lapses =
      boost::container::small_vector<std::pair<Trouble::Budget*, size_t>, 8>;  // With their points.

  Lapses lapses_that_lose(uint8_t hop, Nanos from, Nanos to) const;
  void add_readings(Ruling& ruling, const CopyGroup& group, Nanos known_by) const;
  Ruling of_lost(uint8_t hop, const Missing& missing, bool blocked);
  Ruling of_bypass(uint8_t hop, const Missing& missing, bool blocked);
  std::optional<Ruling> excuse_extra(uint8_t hop, const Extra& extra);
  Exposure::Entry* exposed_copies(uint8_t hop, const Missing& missing) const;
  Exposure::Entry* exposed_copies(uint8_t hop, const Extra& extra) const;
  bool may_be_forgotten(uint8_t hop, const Extra& extra) const;
  Nanos earliest_copy(uint8_t hop, const Missing& missing) const;
  Nanos earliest_sent(uint8_t hop, const Extra& extra) const;
  // A tap sends a packet as soon as it has logged it, unless it is stalled.
  Nanos sent_on_by(uint8_t hop, const Missing& missing) const {
    return trouble(hop).deadline(missing.sent_by, 0);
  }
  Trouble& trouble(size_t point) const { return evidence_.logs[point].trouble; }

  Evidence& evidence_;
};

}  // namespace cw::verify

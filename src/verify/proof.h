#pragma once

#include <map>

#include "verify/early_findings.h"
#include "verify/excuses.h"
#include "verify/inheritance.h"
#include "verify/missed_parts.h"

namespace cw::verify {

// The one place where a difference becomes a finding. Its rules:
//
// 1. A finding needs every point concerned to have been watching.
// 2. A blind point excuses whatever it may have missed. A lapse excuses as many packets as its budget, of its
//    own time. Each packet that passed a point in such trouble may stand for one missed copy of itself.
// 3. Where the logs allow other kinds, hops or blocks, the finding says so. See readings.h.
//
// Ask once for each difference, and for each hop in the order of time, since asking spends budgets.
class Proof {
 public:
  struct Lost {
    uint8_t hop;
    Nanos sent;
    bool excused = false;
  };

  Proof(Evidence& evidence, const Copies& copies) : evidence_(evidence), copies_(copies) {}

  void spend_on_bypass(Missing& missing, const Extra& extra);  // As soon as that is its fate.

  // The packet has its fate, other than kArrived, and its home.
  Ruling of_missing(uint8_t hop, const Missing& missing, bool blocked);

  // Charges the lost packets of a shed record to the lapses of its time. Returns those that are left over,
  // each of which needs of_missing().
  std::vector<Shed::Packet> spend_on_shed(uint8_t hop, const Missing& record, const Shed::Batch& batch);

  // `lost` is set if this packet had been lost, and that has been ruled on.
  Ruling of_extra(uint8_t hop, const Extra& extra, std::optional<Lost> lost);

  // For a function's own packet, should it leave the exit. This spends nothing.
  Ruling of_chatter(uint8_t hop, const Extra& extra) const;

  // Whether a tap's trouble may explain the packet. These spend nothing.
  bool in_doubt(uint8_t hop, const Missing& missing, bool blocked) const;
  bool in_doubt(uint8_t hop, const Extra& extra) const;
  bool is_blind_to(uint8_t hop, const Missing& missing, bool blocked) const;
  bool is_blind_to(uint8_t hop, const Extra& extra) const;
  bool may_have_passed(const Missing& missing, uint8_t hop,
                       const Extra& extra) const;  // Every point between.
  bool may_be_unlogged(size_t point, uint8_t hop, const Extra& extra) const {
    return trouble(point).passed_unlogged(std::min(extra.earliest_sent, earliest_copy(hop, extra)),
                                          extra.seen);
  }

  // Whether it may be a late one that the tap below has forgotten.
  bool may_be_forgotten(uint8_t hop, const Extra& extra) const;

 private:
  using Claim = Trouble::Claim;

  Claim claim_of(const Missing& missing, bool blocked) const;
  Claim claim_of(uint8_t hop, const Extra& extra) const;
  void share_blame(Ruling& ruling, const Missing& missing, const Excuses::Sources& sources) const;
  void refund(const Excuses::Sources& sources, Points skipped);
  Ruling accuse_bypass(const Missing& missing, bool blocked) const;
  Ruling accuse_extra(uint8_t hop, const Extra& extra, std::optional<Lost> lost);
  Ruling of_lost(uint8_t hop, const Missing& missing, bool blocked);
  Ruling of_bypass(uint8_t hop, const Missing& missing, bool blocked);
  std::optional<Ruling> excuse_extra(uint8_t hop, const Extra& extra);
  bool take_unseen_copy(uint8_t hop, const Extra& extra);
  Inheritance inheritance(uint8_t hop, const Missing& missing, size_t last_point) const;
  Inheritance inheritance(uint8_t hop, const Extra& extra) const;
  bool in_step(uint8_t hop, const Copies::Window& window, Nanos from, Nanos to) const;
  std::optional<uint8_t> misdirected_by(uint8_t hop, const Extra& extra) const;
  std::optional<uint8_t> blind_point_on_bypass(const Missing& missing) const;
  std::optional<uint8_t> missed_a_part(uint8_t hop, Nanos from, Nanos to) const;
  std::optional<Ruling> excuse_part(uint8_t hop, Tag tag, Nanos from, Nanos to, const Trouble::Blame& blame);
  std::optional<Ruling> excuse_for_altering(uint8_t hop, const Missing& missing, Nanos limit) const;
  Nanos earliest_copy(const Missing& missing) const;
  Nanos earliest_copy(uint8_t hop, const Extra& extra) const;
  Nanos earliest_sent(uint8_t hop, const Extra& extra) const;
  Trouble& trouble(size_t point) const { return evidence_.logs[point].trouble; }

  Evidence& evidence_;
  const Copies& copies_;
  Excuses excuses_{evidence_};
  EarlyFindings early_;
  std::map<uint8_t, MissedParts> missed_parts_;                   // By hop.
  std::map<std::pair<uint8_t, Digest>, uint64_t> unseen_copies_;  // How many have come, by hop and digest.
  Nanos last_unseen_copy_ = kLongAgo;
};

}  // namespace cw::verify

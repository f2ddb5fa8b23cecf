#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "packet/sighting.h"
#include "timing/modulator.h"
#include "timing/planner.h"

namespace cw::tap {

// A block that has just closed, of a flow that looks likely to go on.
struct SteadyBlock {
  Tag tag = 0;
  timing::Mac mac;
  timing::Rate rate;
  Nanos last = 0;
};

// Which MAC each packet of one chain carries: the last round's, or on an own lane its flow's last block's.
class Lanes {
 public:
  struct Own {
    timing::Modulator modulator;
    timing::Rate rate;
    double share_held = 0;
    bool opened = false;  // The manifest has told of it.
  };

  // When a packet that arrives now should leave, as for Modulator::schedule().
  timing::Modulator::Slot schedule(Tag tag, const timing::Modulator::Offer& packet) {
    if (Own* own = find(tag)) return own->modulator.schedule(packet);
    return shared_.schedule(packet);
  }

  Own* find(Tag tag) {
    if (own_.empty()) return nullptr;
    const auto found = own_.find(tag);
    return found == own_.end() ? nullptr : &found->second;
  }

  // The round's MAC has had its carriers, or its time.
  bool shared_done(Nanos now) const { return shared_.done(now); }

  // The shared lane has fallen far behind its plan, and there are own lanes to recall.
  bool starving(Nanos now) const { return now >= starving_from_ && shared_is_behind(now); }

  // Ends every own lane. Returns those that the manifest has told of.
  std::vector<Tag> recall();

  // An own lane ends with its block.
  void end(Tag tag) { own_.erase(tag); }

  // At the end of a round: gives own lanes to those of `steady` that the shared lane can spare, up to `most`
  // lanes in all. Returns how many.
  size_t grant(const timing::Planner& planner, const timing::Rate& chain_rate,
               const std::vector<SteadyBlock>& steady, size_t most);

  // Then starts to carry the round's MAC, which covers packets up to `last`.
  timing::Plan carry(const timing::Planner& planner, const timing::Rate& chain_rate, const timing::Mac& mac,
                     Nanos last, Nanos now);

  // How long the shared lane would take to carry a MAC, as things stand.
  Nanos time_to_carry(const timing::Planner& planner, const timing::Rate& chain_rate) const;

 private:
  timing::Rate shared_rate(timing::Rate chain_rate) const;
  bool shared_is_behind(Nanos now) const;

  Nanos starving_from_ = kForever;
  boost::unordered_flat_map<Tag, Own> own_;
  timing::Modulator shared_{{}, {}, {}};  // It carries nothing before the first round.
  Nanos shared_began_ = 0;
  Nanos shared_expected_ = 0;
};

}  // namespace cw::tap

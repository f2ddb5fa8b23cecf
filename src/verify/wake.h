#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>
#include <map>
#include <optional>

#include "packet/sighting.h"
#include "verify/spells.h"

namespace cw::verify {

// What is known of the chain just after packets passed the tagger unlogged. See stand_ins.h.
class Wake {
 public:
  // A logged packet took at least so long on the first link. The first of each slot of time is kept.
  void note_crossing(Nanos sent, Nanos delay) {
    Crossing& kept = crossings_[sent / kSlot];
    if (sent < kept.sent) kept = {sent, delay};
  }

  // The median of the first crossings from this time on, if there are so many.
  std::optional<Nanos> usual_delay(Nanos from, size_t fewest) const {
    boost::container::static_vector<Nanos, kMostCrossings> delays;
    for (auto next = crossings_.lower_bound(from / kSlot);
         next != crossings_.end() && delays.size() < kMostCrossings; ++next)
      delays.push_back(next->second.delay);
    if (delays.size() < fewest) return std::nullopt;
    std::ranges::sort(delays);
    return delays[delays.size() / 2];
  }

  // A packet that may have passed unlogged was inside for this time, and was then harmed.
  void note_harm(Tag tag, Nanos from, Nanos to) {
    harms_[tag].add(from, to);
    harms_[std::nullopt].add(from, to);
  }

  // Without a tag, of any connection.
  bool harmed(std::optional<Tag> tag, Nanos from, Nanos to) const {
    const auto found = harms_.find(tag);
    return found != harms_.end() && found->second.overlap(from, to);
  }

  // One was counted as blocked. If it is only slow, it leaves in a later copy's place, and that as a stray.
  // So the packets that were in the chain at some time may not all have left until the time returned.
  void note_blocked(Nanos from, Nanos to) { blocked_.add(from, to + kSlowQueue); }
  Nanos inside_until(Nanos from, Nanos to) const { return blocked_.overlap(from, to) ? to + kSlowQueue : to; }

  void forget_before(Nanos time) {
    crossings_.erase(crossings_.begin(), crossings_.lower_bound(time / kSlot));
    for (auto& [tag, spells] : harms_) spells.forget_before(time);
    std::erase_if(harms_, [](const auto& each) { return each.second.empty(); });
    blocked_.forget_before(time);
  }

 private:
  static constexpr Nanos kSlot = 20 * kMillisecond;
  static constexpr Nanos kSlowQueue = 600 * kMillisecond;  // Longer would make verdicts late.
  static constexpr size_t kMostCrossings = 9;

  struct Crossing {
    Nanos sent = kForever;
    Nanos delay = 0;
  };

  boost::container::flat_map<Nanos, Crossing> crossings_;
  std::map<std::optional<Tag>, Spells> harms_;
  Spells blocked_;
};

}  // namespace cw::verify

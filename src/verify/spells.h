#pragma once

#include <span>

#include "verify/fifo.h"
#include "verify/limits.h"

namespace cw::verify {

// Stretches of the timeline. They are kept apart and in order.
class Spells {
 public:
  struct Spell {
    Nanos from;
    Nanos to;
  };

  void add(Nanos from, Nanos to) {
    if (to <= kLongAgo) return;
    Spell spell{std::min(from, to), to};
    const auto joined = overlapping(spell.from, spell.to);
    if (!joined.empty()) spell = {std::min(spell.from, joined.front().from), std::max(to, joined.back().to)};
    const auto place = spells_.begin() + (joined.data() - spells_.data());
    spells_.insert(spells_.erase(place, place + std::ssize(joined)), spell);
  }

  std::span<const Spell> overlapping(Nanos from, Nanos to) const {
    const auto first = std::ranges::lower_bound(spells_, from, {}, &Spell::to);
    return {first, std::ranges::upper_bound(first, spells_.end(), to, {}, &Spell::from)};
  }

  bool overlap(Nanos from, Nanos to) const { return !empty() && !overlapping(from, to).empty(); }
  bool empty() const { return spells_.empty(); }

  void forget_before(Nanos time) {
    spells_.erase(spells_.begin(), std::ranges::lower_bound(spells_, time, {}, &Spell::to));
  }

 private:
  std::vector<Spell> spells_;
};

}  // namespace cw::verify

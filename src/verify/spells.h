#pragma once

#include "verify/fifo.h"
#include "verify/limits.h"

namespace cw::verify {

// Stretches of the timeline, which are known only to within kClockError.
class Spells {
 public:
  void add(Nanos from, Nanos to) {
    if (to <= kLongAgo) return;
    end_ = std::max(end_, to);
    if (!spells_.empty() && from <= spells_.back().to + kClockError && to >= spells_.back().from) {
      spells_.back() = {std::min(from, spells_.back().from), std::max(to, spells_.back().to)};
    } else {
      spells_.push({from, to});
      std::ranges::sort(spells_, {}, &Spell::to);
    }
  }

  bool overlap(Nanos from, Nanos to) const {
    return std::ranges::any_of(spells_, [&](const Spell& spell) {
      return spell.from - kClockError <= to && from <= spell.to + kClockError;
    });
  }

  Nanos end() const { return end_; }  // Of any, forgotten or not.

  void forget_before(Nanos time) {
    while (!spells_.empty() && spells_.front().to < time) spells_.pop();
  }

 private:
  struct Spell {
    Nanos from;
    Nanos to;
  };

  Fifo<Spell> spells_;  // Rising by `to`.
  Nanos end_ = kLongAgo;
};

}  // namespace cw::verify

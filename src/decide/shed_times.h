#pragma once

#include <vector>

#include "decide/archive.h"

namespace cw::decide {

// Until when the taps at either end of one hop have shed each connection. The hop is judged only for those
// that both ends log.
class ShedTimes {
 public:
  struct Spell {
    ShedShare share;
    Nanos until = kLongAgo;
    Cause cause = 0;
  };

  void add(Spell spell);
  void forget_before(Nanos time);

  bool empty() const { return spells_.empty(); }

  // The last spell that had this connection, or any. It lasted until kLongAgo if there is none.
  const Spell& last_of(uint32_t connection) const {
    for (const Spell& spell : spells_) {
      if (spell.share.has(connection)) return spell;
    }
    return none_;
  }
  const Spell& last() const { return empty() ? none_ : spells_.front(); }

  ShedShare since(Nanos time) const;  // All that were shed then or later.

  // Under a new key, a share says nothing of which connections it had.
  void lose_names();

  void transfer(Archive& archive);

 private:
  static constexpr size_t kMostSpells = 16;
  static const Spell none_;

  std::vector<Spell> spells_;  // The latest first. None is within an earlier one of the list.
};

void transfer(Archive& archive, ShedShare& share);

}  // namespace cw::decide

#include "decide/shed_times.h"

#include <functional>

namespace cw::decide {

const ShedTimes::Spell ShedTimes::none_;

void ShedTimes::add(Spell spell) {
  const auto covers = [](const Spell& one, const Spell& other) {
    return one.until >= other.until && one.share.has(other.share);
  };
  if (std::ranges::any_of(spells_, [&](const Spell& old) { return covers(old, spell); })) return;
  std::erase_if(spells_, [&](const Spell& old) { return covers(spell, old); });
  spells_.insert(std::ranges::upper_bound(spells_, spell.until, std::greater(), &Spell::until), spell);
  if (spells_.size() <= kMostSpells) return;
  spells_[kMostSpells - 1].share.add(spells_.back().share);
  spells_.pop_back();
}

void ShedTimes::forget_before(Nanos time) {
  while (!spells_.empty() && spells_.back().until < time) spells_.pop_back();
}

ShedShare ShedTimes::since(Nanos time) const {
  ShedShare share;
  for (const Spell& spell : spells_) {
    if (spell.until >= time) share.add(spell.share);
  }
  return share;
}

void ShedTimes::lose_names() {
  if (!empty()) add({ShedShare::all(), last().until, last().cause});
}

void ShedTimes::transfer(Archive& archive) {
  archive.list(spells_, [&](Spell& spell) {
    decide::transfer(archive, spell.share);
    archive.time(spell.until);
    archive.number(spell.cause);
    archive.require(spells_.size() <= kMostSpells);
  });
  archive.require(std::ranges::is_sorted(spells_, std::greater(), &Spell::until));
}

void transfer(Archive& archive, ShedShare& share) {
  archive.number(share.level, uint16_t{ShedShare::kLevels});
  std::vector<uint32_t> named(share.named.begin(), share.named.end());
  archive.list(named, [&](uint32_t& tag) { archive.number(tag); });
  for (const uint32_t tag : named) share.add(tag);
}

}  // namespace cw::decide

#include "verify/trouble.h"

namespace cw::verify {
namespace {

constexpr Nanos kError = kClockError / 2;

}  // namespace

void Trouble::Blame::add(Tag tag) {
  if (tags.size() < 2) tags.insert(tag);
}

void Trouble::Blame::add(Flow flow, uint64_t block) {
  Blocks& blocks = by_flow.try_emplace(flow, Blocks{block, block}).first->second;
  blocks = {std::min(blocks.first, block), std::max(blocks.last, block)};
}

void Trouble::Blame::add(const Blame& other) {
  for (const Tag tag : other.tags) add(tag);
  for (const auto& [flow, blocks] : other.by_flow) {
    add(flow, blocks.first);
    add(flow, blocks.last);
  }
  skipped_with |= other.skipped_with;
  harms.insert(other.harms.begin(), other.harms.end());
}

void Trouble::add(const tap::Lapse& lapse) {
  const Nanos from = lapse.from - kError;
  const Nanos to = lapse.to + kError;
  if (lapse.kind == tap::Lapse::Kind::kStall) return stalls_.add(from, to);
  if (lapse.kind == tap::Lapse::Kind::kUnwatched) return add_blind(lapse.from, lapse.to);
  if (lapse.packets == 0) return;
  using enum tap::Lapse::Kind;
  (lapse.kind == kOverflow ? overflows_ : lapse.kind == kUnlogged ? unlogged_ : send_failures_).add(from, to);
  longest_ = std::max(longest_, to - from);
  const uint64_t passed_on = lapse.kind == kUnlogged ? lapse.packets : 0;
  budgets_.insert(std::ranges::upper_bound(budgets_, to, {}, &Budget::to),
                  {lapse.kind, from, to, lapse.packets, passed_on, lapse.packets});
}

void Trouble::add_blind(Nanos from, Nanos to) {
  if (to > kLongAgo) blind_.add(from - kError, to + kError);
}

void Trouble::add_guess(Nanos from, Nanos to, bool short_of_some) {
  guessed_.add(from, to);
  if (short_of_some) guessed_short_.add(from, to);
}

Nanos Trouble::deadline(Nanos time, Nanos limit) const {
  if (stalls_.empty()) return time + limit;
  const Nanos sent = std::max(time, stalls_.end_of_those_begun_by(time));
  return std::max(sent, stalls_.end_of_those_begun_by(sent + limit)) + limit;
}

Nanos Trouble::stalled_from(Nanos from, Nanos to) const {
  const Nanos start = stalls_.start_of_those_lasting_to(from);
  return start <= to ? std::min(from, start) : from;
}

std::optional<Nanos> Trouble::unsure_until(Nanos from, Nanos to) const {
  std::optional<Nanos> until;
  if (const auto blind = blind_.overlapping(from, to); !blind.empty()) until = blind.back().to - kError;
  if (const auto guessed = guessed_.overlapping(from, to); !guessed.empty())
    until = std::max(until.value_or(kLongAgo), guessed.back().to);
  return until;
}

Nanos Trouble::last_lapse_by(Nanos time) const {
  Nanos last = kLongAgo;
  for (const Spells* spells : {&overflows_, &unlogged_, &send_failures_}) {
    if (const auto earlier = spells->overlapping(kLongAgo, time); !earlier.empty())
      last = std::max(last, std::min(earlier.back().to, time));
  }
  return last;
}

void Trouble::forget_before(Nanos time) {
  for (const Spells* spells : {&overflows_, &unlogged_, &send_failures_}) {
    for (const Spells::Spell& spell : spells->overlapping(kLongAgo, time))
      forgotten_ = std::max(forgotten_, std::min(spell.to, time));
  }
  for (const Spells::Spell& spell : blind_.overlapping(kLongAgo, time - kLateLimit))
    blindness_forgotten_ = std::max(blindness_forgotten_, std::min(spell.to, time - kLateLimit));
  blind_.forget_before(time - kLateLimit);
  for (Spells* spells : {&guessed_, &guessed_short_, &overflows_, &unlogged_, &send_failures_})
    spells->forget_before(time);
  stalls_.forget_before(time);
  budgets_.erase(budgets_.begin(), std::ranges::lower_bound(budgets_, time, {}, &Budget::to));
  longest_ = 0;
  for (const Budget& budget : budgets_) longest_ = std::max(longest_, budget.to - budget.from);
}

}  // namespace cw::verify

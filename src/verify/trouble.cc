#include "verify/trouble.h"

namespace cw::verify {
namespace {

constexpr Nanos kError = kClockError / 2;
constexpr size_t kMostFlowsKept = 1024;

// Since when the missing packets that it has paid for may have been lost.
Nanos paid_from(const Trouble::Budget& budget) {
  Nanos from = kForever;
  for (const std::optional<Trouble::Claim>& claim : budget.paid) {
    if (claim && claim->use != Trouble::Claim::kExtra) from = std::min(from, claim->from);
  }
  return from;
}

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
  lacks_flows |= other.lacks_flows;
}

void Trouble::Blame::keep_few() {
  lacks_flows |= by_flow.size() > kMostFlowsKept;
  if (lacks_flows) by_flow = {};
}

void Trouble::Budget::spend(RunId before, uint64_t count) {
  missing -= count;
  if (spent.empty() || spent.back().first != before) spent.emplace_back(before, 0);
  spent.back().second += count;
}

void Trouble::Budget::refund() {
  ++missing;
  if (!spent.empty() && --spent.front().second == 0) spent.erase(spent.begin());
}

void Trouble::add(const tap::Lapse& lapse, Nanos ended) {
  const Nanos from = lapse.from - kError;
  const Nanos to = lapse.to + kError;
  if (lapse.kind == tap::Lapse::Kind::kStall) return stalls_.add(from, to);
  if (tap::spoils_its_time(lapse)) unwatched_.add(from, to);
  if (lapse.kind == tap::Lapse::Kind::kDoubt) return;
  if (tap::is_boundless(lapse)) return add_blind(lapse.from, lapse.to);
  if (lapse.packets == 0) return;
  using enum tap::Lapse::Kind;
  (lapse.kind == kOverflow ? overflows_ : lapse.kind == kUnlogged ? unlogged_ : send_failures_).add(from, to);
  longest_ = std::max(longest_, to - from);
  const uint64_t passed_on = lapse.kind == kUnlogged ? lapse.packets : 0;
  charge(*budgets_.insert(std::ranges::upper_bound(budgets_, to, {}, &Budget::to),
                          {lapse.kind, from, to, lapse.packets, passed_on, lapse.packets, ended}));
}

void Trouble::borrow(const tap::Lapse& lapse) {
  const Nanos from = lapse.from - kError;
  const Nanos to = lapse.to + kError + kOvertakenLimit;
  longest_ = std::max(longest_, to - from);
  budgets_.insert(
      std::ranges::upper_bound(budgets_, to, {}, &Budget::to),
      {lapse.kind, from, to, lapse.packets, lapse.packets, lapse.packets, kLongAgo, /*borrowed=*/true});
}

// Of that budget, and of the earlier ones whose packets it may have paid for, and so on.
Trouble::Blame Trouble::blame_through(const Budget& last) const {
  Blame blame;
  Nanos from = last.to;
  for (const Budget& budget : std::span(budgets_.data(), &last + 1) | std::views::reverse) {
    if (budget.to < from) break;
    blame.add(budget.blame);
    blame.keep_few();
    from = std::min(from, paid_from(budget));
  }
  return blame;
}

Debt Trouble::debt(tap::Lapse::Kind kind, RunId cursor, Nanos from, uint32_t life) const {
  Debt debt{.kind = kind, .first = kForever, .last = kLongAgo};
  const Budget* last = nullptr;
  for (const Budget& budget :
       std::span(std::ranges::lower_bound(budgets_, from, {}, &Budget::to), budgets_.end())) {
    for (const auto& [before, packets] : budget.spent) {
      if (budget.kind != kind || budget.borrowed || before > cursor) continue;
      debt.packets += packets;
      debt.first = std::min(debt.first, budget.ended);
      debt.last = std::max(debt.last, budget.ended);
      last = &budget;
    }
  }
  if (last == nullptr) return debt;
  const Blame blame = blame_through(*last);
  for (const auto& [flow, blocks] : blame.by_flow) {
    if (flow.first == life) debt.first_blocks.push_back({flow.second, blocks.first});
  }
  debt.tags.assign(blame.tags.begin(), blame.tags.end());
  debt.lacks_flows = blame.lacks_flows;
  return debt;
}

void Trouble::owe(const Debt& debt, Nanos offset) {
  owed_.push_back({debt, debt.last + offset + kError});
  for (Budget& budget : budgets_) charge(budget);
}

// The earliest budgets pay, and the packets may move on to the later ones. That leaves the replay's own
// packets at least the room that they had.
void Trouble::charge(Budget& budget) {
  for (auto& [debt, until] : owed_) {
    const uint64_t packets = std::min(debt.packets, budget.missing);
    if (debt.kind != budget.kind || budget.ended < debt.first || budget.ended > debt.last || packets == 0)
      continue;
    debt.packets -= packets;
    budget.spend({}, packets);
    const Nanos to = std::max(budget.to, until);
    budget.paid[Claim::kLost] = {Claim::kLost, budget.to, to,
                                 budget.kind == tap::Lapse::Kind::kSendFailed ? to : kLongAgo};
    for (const BlockName& block : debt.first_blocks) budget.blame.add({0, block.flow}, block.number);
    for (const Tag tag : debt.tags) budget.blame.add(tag);
    budget.blame.lacks_flows |= debt.lacks_flows;
  }
}

void Trouble::add_blind(Nanos from, Nanos to) {
  if (to > kLongAgo) blind_.add(from - kError, to + kError);
}

void Trouble::add_unset(Nanos from, Nanos to) {
  if (to > kLongAgo) unset_.add(from - kError, to + kError);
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

std::optional<Nanos> Trouble::unlogged_until(Nanos from, Nanos to) const {
  std::optional<Nanos> until;
  for (const Spells* spells : {&blind_, &unlogged_}) {
    if (const auto found = spells->overlapping(from, to); !found.empty())
      until = std::max(until.value_or(kLongAgo), found.back().to - kError);
  }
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
  for (Spells* spells : {&blind_, &unset_}) spells->forget_before(time - kLateLimit);
  for (Spells* spells : {&unwatched_, &guessed_, &guessed_short_, &overflows_, &unlogged_, &send_failures_})
    spells->forget_before(time);
  stalls_.forget_before(time);
  wake.forget_before(time);
  const auto kept = std::ranges::lower_bound(budgets_, time, {}, &Budget::to);
  // A finding at the end of a long overload may still be about a packet from its start.
  if (kept != budgets_.begin()) {
    const Budget& last = *std::prev(kept);
    const auto heir =
        std::find_if(kept, budgets_.end(), [&](const Budget& each) { return paid_from(each) <= last.to; });
    if (heir != budgets_.end()) heir->blame.add(blame_through(last));
  }
  budgets_.erase(budgets_.begin(), kept);
  longest_ = 0;
  for (const Budget& budget : budgets_) longest_ = std::max(longest_, budget.to - budget.from);
}

}  // namespace cw::verify

#include "captures/guesses.h"

namespace cw::verify {

void Guesses::note(const Guess& guess, const Original& chosen, Original& left) {
  if (read_) return;
  std::shared_ptr<Run>& run = open_[guess.contents];
  if (!run) run = std::make_shared<Run>(Run{guess.contents});
  run->from = std::min(run->from, chosen.time);
  run->to = std::max(run->to, chosen.time);
  if (run->has_loss) note_loss(*run);
  if (awaited_.erase(&chosen) != 0) --run->awaited;
  for (const packet::Interior::Packet* packet : guess.passed_over) {
    const std::shared_ptr<Original>& original = Given::of(*packet).original;
    if (!awaited_.insert(original.get()).second) continue;
    ++run->awaited;
    passed_over_.push_back({original, run});
  }
  // Once nothing else holds a packet, no later point can take it.
  while (!left_.empty() && left_.front().fate.use_count() == 1) settle_oldest_left();
  left_.push_back({left.fates.emplace_back(std::make_shared<Original::Fate>()), run, chosen.time});
  if (run->awaited == 0) open_.erase(guess.contents);
}

void Guesses::note_stranger(Nanos time) {
  if (!read_) harms_.add(time - kOvertakenLimit, time + kOvertakenLimit);
}

void Guesses::settle(Nanos before, const std::function<bool(Original&)>& has_left) {
  for (; !passed_over_.empty() && passed_over_.front().original->time < before; passed_over_.pop_front()) {
    const auto& [original, run] = passed_over_.front();
    if (awaited_.erase(original.get()) == 0) continue;
    if (!has_left(*original)) {
      note_loss(*run);
      if (!may_drop_) harms_.add(run->from, run->to);
    }
    if (--run->awaited == 0) open_.erase(run->contents);
  }
}

void Guesses::note_loss(Run& run) {
  run.has_loss = true;
  losses_[run.contents].add(run.from, run.to);
}

void Guesses::settle_oldest_left() {
  const auto& [fate, run, time] = left_.front();
  const uint32_t missed = later_.all & ~fate->taken;
  const uint32_t first_missed = missed & -missed;
  if (fate->harmed || missed != 0) note_loss(*run);
  if (fate->harmed || (first_missed & ~later_.after_dropper) != 0) harms_.add(time, time);
  left_.pop_front();
}

void Guesses::read_again() {
  settle(kForever, [](const Original&) { return false; });
  while (!left_.empty()) settle_oldest_left();
  read_ = true;
}

bool Guesses::is_doubtful(const Guess& guess, const Original& chosen) const {
  const auto losses = losses_.find(guess.contents);
  if (!read_ || losses == losses_.end()) return false;
  return std::ranges::any_of(losses->second.overlapping(chosen.time, chosen.time),
                             [&](Spells::Spell run) { return harms_.overlap(run.from, run.to); });
}

}  // namespace cw::verify

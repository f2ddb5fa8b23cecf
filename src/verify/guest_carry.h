#pragma once

#include <memory>

#include "verify/carry.h"
#include "verify/fold_board.h"

namespace cw::verify {

// A round whose MAC another chain carries. It is confirmed only if the timing confirmed a folded MAC that has
// this very share in it.
class GuestCarry : public Carry {
 public:
  GuestCarry(const FoldBoard::Desk& desk, tap::Seat seat, tap::Sum share)
      : Carry(0), desk_(desk), seat_(seat), share_(share) {
    desk_.offer(seat, share);
  }

  Nanos confirmed_at(uint64_t /*flow*/) const override {
    const FoldBoard::Result result = desk_.result(seat_);
    return result.share == share_ ? result.confirmed_at : kForever;
  }

  bool may_confirm(uint64_t /*flow*/) const override { return is_open(); }
  bool had_carriers() const override { return desk_.result(seat_).had_carriers; }
  bool by_neighbour() const override { return true; }
  void end() override {}

  // A fold that no host has begun to read yet takes a while.
  Nanos no_hope_until(const TimingProgress& progress) const override {
    const auto [folds, until] = desk_.outlook(seat_, kLongAgo);
    if (folds == 0 || progress.listed <= kLongAgo) return kLongAgo;
    return folds == timing::kMostFolds
               ? until
               : std::min(until, std::min(progress.listed, kForever - kQuickestFold) + kQuickestFold);
  }

  // The host's logs are read apart from this chain's, so it may be a poll behind, and more in a replay.
  bool awaited(Nanos deadline, const TimingProgress& progress) override {
    const auto [folds, hopeless_until] = desk_.outlook(seat_, deadline);
    if (folds == timing::kMostFolds && hopeless_until > deadline) return false;
    const Nanos now = desk_.now();
    const Nanos replayed = desk_.opened() + kHostReplays;
    give_up_at_ = std::min(give_up_at_, std::max(now + patience_, replayed));
    // The next log goes on by the same clock.
    if (patience_ == kNextFold && now >= replayed && progress.read - kHostBehind > deadline) return false;
    return is_open() && now < give_up_at_ && !was_passed_over();
  }

  void precede(const std::shared_ptr<GuestCarry>& next) { next_ = next; }

  // Its log has ended, and the tagger has taken its share along to the next.
  void outlive_log() { patience_ = kNextFold; }

  // Or a backlog whose hosts never report would cost a poll for each round.
  void note_queued() override {
    if (give_up_at_ == kForever) give_up_at_ = desk_.now() + kHostReplays;
  }

 private:
  static constexpr Nanos kHostBehind = 70 * kMillisecond;
  static constexpr Nanos kQuickestFold = 100 * kMillisecond;
  static constexpr Nanos kNextFold = 1400 * kMillisecond;  // A beat, its MAC and a poll.
  static constexpr Nanos kHostReplays = 3 * kSecond;

  bool is_open() const {
    const FoldBoard::Result result = desk_.result(seat_);
    return !result.final && result.share.value_or(share_) == share_;
  }

  // A tagger folds a chain's shares in order, so no host will come for one whose successor is confirmed.
  bool was_passed_over() const {
    for (auto later = next_.lock(); later != nullptr; later = later->next_.lock()) {
      if (later->confirmed_at(0) != kForever) return true;
    }
    return false;
  }

  FoldBoard::Desk desk_;
  tap::Seat seat_;
  tap::Sum share_;
  std::weak_ptr<GuestCarry> next_;
  Nanos patience_ = kHostBehind;
  Nanos give_up_at_ = kForever;
};

}  // namespace cw::verify

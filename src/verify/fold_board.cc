#include "verify/fold_board.h"

#include <boost/container_hash/hash.hpp>

#include "timing/mac.h"

namespace cw::verify {
namespace {

constexpr Nanos kKeptFor = 15 * kSecond;  // Longer than a chain that is set aside waits for its taps.
constexpr Nanos kLongestTick = 300 * kMillisecond;

}  // namespace

FoldBoard::Desk::Desk(FoldBoard& board, const pb::Chain& chain)
    : board_(&board),
      pair_(boost::hash_value(std::tuple(chain.tagger().node(), chain.exit().node(), chain.mac_bits()))),
      chain_(chain.id()),
      opened_(now()) {}

FoldBoard::Entry& FoldBoard::entry(const Key& key) {
  const auto [place, is_new] = entries_.try_emplace(key);
  if (is_new) ages_.push({now_, key});
  return place->second;
}

void FoldBoard::Desk::offer(tap::Seat seat, tap::Sum share) const {
  const std::scoped_lock lock(board_->mutex_);
  Entry& entry = board_->entry({pair_, seat});
  entry.guest = chain_;
  entry.offered = share;
}

FoldBoard::Result FoldBoard::Desk::result(tap::Seat seat) const {
  const std::scoped_lock lock(board_->mutex_);
  const auto found = board_->entries_.find({pair_, seat});
  return found == board_->entries_.end() ? Result() : found->second.result;
}

std::optional<std::vector<tap::Sum>> FoldBoard::Desk::shares(std::span<const tap::Seat> seats) const {
  const std::scoped_lock lock(board_->mutex_);
  std::vector<tap::Sum> shares;
  for (const tap::Seat seat : seats) {
    const auto found = board_->entries_.find({pair_, seat});
    if (found == board_->entries_.end() || !found->second.offered) return std::nullopt;
    shares.push_back(*found->second.offered);
  }
  return shares;
}

// A host that replays reads again what it has confirmed.
void FoldBoard::Desk::publish(tap::Seat seat, const Result& result) const {
  const std::scoped_lock lock(board_->mutex_);
  Entry& entry = board_->entry({pair_, seat});
  if (entry.result.confirmed_at != kForever) return;
  entry.folds_read += result.final ? 1 : 0;
  const bool is_last = result.confirmed_at != kForever || entry.folds_read >= timing::kMostFolds;
  entry.result = {result.share, result.confirmed_at, result.had_carriers || entry.result.had_carriers,
                  is_last};
  if (entry.offered && (is_last || result.share != entry.offered)) board_->woken_.push_back(entry.guest);
}

void FoldBoard::Desk::wake_later() const {
  const std::scoped_lock lock(board_->mutex_);
  board_->woken_.push_back(chain_);
}

Nanos FoldBoard::Desk::now() const {
  const std::scoped_lock lock(board_->mutex_);
  return board_->now_;
}

void FoldBoard::tick(Nanos now) {
  const std::scoped_lock lock(mutex_);
  now_ += std::min(now - std::exchange(ticked_, now), kLongestTick);
  for (; !ages_.empty() && ages_.front().first < now_ - kKeptFor; ages_.pop())
    entries_.erase(ages_.front().second);
}

bool FoldBoard::has_woken() const {
  const std::scoped_lock lock(mutex_);
  return !woken_.empty();
}

std::vector<ChainId> FoldBoard::take_woken() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(woken_, {});
}

}  // namespace cw::verify

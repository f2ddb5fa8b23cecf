#include "decide/unnamed.h"

#include <algorithm>
#include <cassert>

namespace cw::decide {
namespace {

constexpr Nanos kDueTogether = 5 * kTick;  // So that the debts are few.
constexpr uint32_t kMostOwed = 1 << 24;

}  // namespace

void Unnamed::add(std::span<const Debt> debts, uint64_t spoken_for) {
  assert(!debts.empty());
  Nanos hi = debts_.empty() ? kLongAgo : debts_.back().hi;
  for (const Debt& debt : debts) hi = std::max(hi, debt.hi);
  for (const Debt& debt : debts) {
    debts_.emplace_back(debt).hi = hi;
    since_ = std::min(since_, debt.lo);
  }
  ++checkpoints_;
  spoken_for_ += spoken_for;
}

bool Unnamed::add_copies(uint64_t key, uint32_t copies) {
  if (streams_.size() >= kMostStreams) return false;
  streams_[key].copies += copies;
  return true;
}

bool Unnamed::try_to_pay(std::optional<uint64_t> way) {
  const auto debt = std::ranges::find_if(
      debts_, [&](const Debt& each) { return each.packets > 0 && each.way == way.value_or(each.way); });
  if (debt != debts_.end()) --debt->packets;
  return debt != debts_.end();
}

// Its envelope may have been changed. One that takes an entry has that entry's way, as its copies have.
void Unnamed::pay(uint64_t way) {
  if (!try_to_pay(way)) try_to_pay(std::nullopt);
}

void Unnamed::pay_by_twin(uint64_t key, const Debt& entry, bool in_filter) {
  if (const auto stream = streams_.find(key); stream != streams_.end()) {
    if (stream->second.paid >= stream->second.copies + checkpoints_) return;
    ++stream->second.paid;
    try_to_pay(entry.way);
    return;
  }
  if (!in_filter || !try_to_pay(entry.way) || streams_.size() >= kMostStreams) return;
  streams_[key] = {};
  auto debt = std::ranges::find_if(debts_, [&](const Debt& each) {
    return each.way == entry.way && each.hi >= entry.hi && each.hi <= entry.hi + kDueTogether;
  });
  if (debt == debts_.end()) {
    const Nanos hi = entry.hi + kDueTogether;
    debt = debts_.insert(std::ranges::upper_bound(debts_, hi, {}, &Debt::hi),
                         {entry.source, entry.way, entry.lo, hi});
  }
  ++debt->packets;
  since_ = std::min(since_, entry.lo);
}

std::vector<Unnamed::Debt> Unnamed::take_before(Nanos time) {
  const auto end = std::ranges::lower_bound(debts_, time, {}, &Debt::hi);
  std::vector<Debt> due(debts_.begin(), end);
  debts_.erase(debts_.begin(), end);
  return due;
}

uint32_t Unnamed::take_spoken_for(uint32_t missing) {
  const auto taken = static_cast<uint32_t>(std::min<uint64_t>(missing, spoken_for_));
  spoken_for_ -= taken;
  return taken;
}

Nanos Unnamed::first_owed() const {
  Nanos first = kForever;
  for (const Debt& debt : debts_) {
    if (debt.packets + debt.altered > 0) first = std::min(first, debt.lo);
  }
  return first;
}

// A class's key cannot be renamed, so what its copies may yet pay is let off.
void Unnamed::rename() {
  for (const auto& [key, stream] : std::exchange(streams_, {})) {
    for (uint32_t paid = stream.paid; paid < stream.copies + checkpoints_ && try_to_pay(std::nullopt);)
      ++paid;
  }
}

void Unnamed::transfer(Archive& archive, int hop) {
  archive.list(debts_, [&](Debt& debt) {
    archive.number(debt.source.point, static_cast<uint8_t>(hop));
    archive.number(debt.source.instance);
    archive.number(debt.way);
    archive.bounds(debt.lo, debt.hi);
    archive.number(debt.packets, kMostOwed);
    archive.number(debt.altered, static_cast<uint32_t>(Caps().inside));
  });
  if (empty()) return;
  archive.require(std::ranges::is_sorted(debts_, {}, &Debt::hi));
  archive.time(since_);
  archive.require(since_ <= std::ranges::min(debts_, {}, &Debt::lo).lo);
  archive.number(checkpoints_, kMostOwed);
  archive.number(spoken_for_);
  std::vector<std::pair<uint64_t, Stream>> streams(streams_.begin(), streams_.end());
  archive.list(streams, [&](auto& each) {
    archive.word(each.first);
    for (uint32_t* count : {&each.second.copies, &each.second.paid}) archive.number(*count, kMostOwed);
  });
  if (archive.reading()) streams_.insert(streams.begin(), streams.end());
}

}  // namespace cw::decide

#include "tap/batch_planner.h"

#include <algorithm>
#include <utility>

#include "packet/train.h"

// The fewest trains would be a shortest common supersequence, which is too hard to find. So this sends a kind
// when it can go whole, and otherwise the one that holds up most. See journal/data-plane.md.
namespace cw::tap {
namespace {

// Bounds the work for each train when a batch has hundreds of sizes.
constexpr size_t kKindsToCompare = 16;

}  // namespace

void BatchPlanner::add(const Parcel& parcel) {
  const uint32_t number = items_.size();
  Item& item = items_.emplace_back(Item{.kind = kind_of(parcel), .stretch = stretch_for(parcel)});
  ++kinds_[item.kind].unsent;

  Stretch& stretch = stretches_[item.stretch];
  (stretch.unsent++ == 0 ? stretch.first : items_[stretch.last].next_of_stretch) = number;
  stretch.last = number;
  item.blockers = stretch.open ? 0 : 1;
  if (parcel.pinned) return;

  const auto [last, is_first] =
      last_of_order_.try_emplace(parcel.order + item.stretch, number);  // A chance match only costs freedom.
  if (is_first) return;
  items_[std::exchange(last->second, number)].next_of_order = number;
  ++item.blockers;
}

uint32_t BatchPlanner::kind_of(const Parcel& parcel) {
  if (!items_.empty()) {
    const uint32_t last = items_.back().kind;
    if (kinds_[last].size == parcel.size && kinds_[last].route == parcel.route) return last;
  }
  const auto [entry, is_new] =
      kind_numbers_.try_emplace(uint64_t{parcel.route} << 32 | parcel.size, kinds_.size());
  if (is_new)
    kinds_.push_back({parcel.route, parcel.size, static_cast<uint32_t>(packet::train_capacity(parcel.size))});
  return entry->second;
}

uint32_t BatchPlanner::stretch_for(const Parcel& parcel) {
  const uint32_t fresh = stretches_.size();
  const auto [last, is_first] = last_stretches_.try_emplace(parcel.chain, fresh);
  if (!is_first) {
    if (!parcel.pinned && !stretches_[last->second].pinned) return last->second;
    stretches_[std::exchange(last->second, fresh)].next = fresh;
  }
  stretches_.push_back({.pinned = parcel.pinned, .open = is_first});
  return fresh;
}

// Roughly how many parcels wait for this one. It does not change until this one is sent.
uint32_t BatchPlanner::awaiting(const Item& item) const {
  const Stretch& stretch = stretches_[item.stretch];
  const uint32_t behind = stretch.next == kNone ? 0 : stretch.pinned ? stretches_[stretch.next].unsent : 1;
  return behind + (item.next_of_order == kNone ? 0 : 1);
}

// One that others wait for goes to the front, where it is also first in line for a tail.
void BatchPlanner::make_ready(uint32_t number) {
  Item& item = items_[number];
  Kind& kind = kinds_[item.kind];
  const uint32_t awaited = awaiting(item);
  kind.awaited += awaited;
  if (kind.ready++ == 0) {
    kind.first_ready = kind.last_ready = number;
  } else if (awaited > 0 && awaited >= awaiting(items_[kind.first_ready])) {
    item.next_ready = std::exchange(kind.first_ready, number);
  } else {
    items_[std::exchange(kind.last_ready, number)].next_ready = number;
  }
  if (!std::exchange(kind.listed, true)) candidates_.push_back(item.kind);
}

void BatchPlanner::unblock(uint32_t number) {
  if (--items_[number].blockers == 0) make_ready(number);
}

void BatchPlanner::send_one(Kind& kind) {
  const Item& item = items_[planned_.emplace_back(kind.first_ready)];
  kind.first_ready = item.next_ready;
  kind.awaited -= awaiting(item);
  --kind.ready;
  --kind.unsent;
  if (item.next_of_order != kNone) unblock(item.next_of_order);
  if (Stretch& stretch = stretches_[item.stretch]; --stretch.unsent == 0 && stretch.next != kNone) {
    for (uint32_t number = stretches_[stretch.next].first; number != kNone;
         number = items_[number].next_of_stretch)
      unblock(number);
  }
}

// Some kinds that have a parcel ready; none only when all has been sent.
std::span<const uint32_t> BatchPlanner::shortlist() {
  size_t kept = 0;
  while (kept < std::min(kKindsToCompare, candidates_.size())) {
    Kind& kind = kinds_[candidates_[kept]];
    if (kind.ready > 0) {
      ++kept;
      continue;
    }
    kind.listed = false;
    candidates_[kept] = candidates_.back();
    candidates_.pop_back();
  }
  return std::span(candidates_).first(kept);
}

void BatchPlanner::send_train(Kind& kind) {
  uint32_t room = kind.capacity;
  for (; room > 0 && kind.ready > 0; --room) send_one(kind);
  if (room == 0) return;

  // The best tail is one that saves a train of its own.
  const auto worth = [this](const Kind& other) {
    return std::pair((other.unsent - 1) % other.capacity == 0, awaiting(items_[other.first_ready]));
  };
  Kind* tail = nullptr;
  for (const uint32_t number : shortlist()) {
    Kind& other = kinds_[number];
    if (other.route != kind.route || other.size >= kind.size) continue;
    if (tail == nullptr || worth(other) > worth(*tail)) tail = &other;
  }
  if (tail != nullptr) send_one(*tail);
}

std::span<const uint32_t> BatchPlanner::plan() {
  planned_.clear();
  if (items_.empty()) return {};
  for (uint32_t number = 0; number < items_.size(); ++number) {
    if (items_[number].blockers == 0) make_ready(number);
  }
  const auto worth = [this](uint32_t number) {
    const Kind& kind = kinds_[number];
    return std::tuple(kind.is_ripe(), kind.awaited, kind.size);
  };
  for (auto kinds = shortlist(); !kinds.empty(); kinds = shortlist())
    send_train(kinds_[std::ranges::max(kinds, {}, worth)]);

  items_.clear();
  stretches_.clear();
  kinds_.clear();
  kind_numbers_.clear();
  last_stretches_.clear();
  last_of_order_.clear();
  return planned_;
}

}  // namespace cw::tap

#include "decide/recall.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "decide/limits.h"

namespace cw::decide {

void Recall::append(Queue<Item>& items, uint64_t name, Nanos time, Nanos now) {
  if (!items.empty() && time <= items.back().time) return items.push_back({name, items.back().time});
  const Nanos past = (time - now) % kTick;
  items.push_back({name, time + (past > 0 ? kTick - past : -past)});
}

Recall::Condition& Recall::add(uint64_t name, Nanos time, Nanos now) {
  append(items_, name, time, now);
  return count(items_.back()).condition;
}

void Recall::index() {
  if (unindexed_.empty()) return;
  const size_t before = items_.size();
  for (const Item& item : std::exchange(unindexed_, {})) count(items_.emplace_back(item));
  std::ranges::inplace_merge(items_, items_.begin() + before, {}, &Item::time);
}

// How many of the unindexed ones, which go first, and how many of the others.
std::pair<size_t, size_t> Recall::excess(size_t most) const {
  const size_t all = size() - std::min(size(), most);
  const size_t unindexed = std::min(all, unindexed_.size());
  return {unindexed, all - unindexed};
}

Nanos Recall::last_of_oldest(size_t most) const {
  const auto [unindexed, indexed] = excess(most);
  return std::max(unindexed > 0 ? unindexed_[unindexed - 1].time : kLongAgo,
                  indexed > 0 ? items_[indexed - 1].time : kLongAgo);
}

Recall Recall::newest(size_t most) const {
  const auto [unindexed, indexed] = excess(most);
  Recall copy;
  copy.unindexed_.assign(unindexed_.begin() + unindexed, unindexed_.end());
  copy.items_.assign(items_.begin() + indexed, items_.end());
  for (const Item& item : copy.items_) copy.count(item);
  for (auto& [name, count] : copy.counts_) {
    count.taken = count.items - std::min(count.items, find(name));
    count.condition = counts_.at(name).condition;
  }
  return copy;
}

Recall::Count& Recall::count(const Item& item) {
  Count& count = counts_[item.name];
  ++count.items;
  return count;
}

uint32_t Recall::find(uint64_t name) const {
  const auto found = counts_.find(name);
  return found == counts_.end() ? 0 : found->second.items - found->second.taken;
}

void Recall::for_each_left(const std::function<void(uint64_t, Nanos)>& visit) const {
  boost::unordered_flat_map<uint64_t, uint32_t> passed;
  for (const Item& item : items_) {
    const uint32_t taken = counts_.at(item.name).taken;
    if (taken == 0 || passed[item.name]++ >= taken) visit(item.name, item.time);
  }
  for (const Item& item : unindexed_) visit(item.name, item.time);
}

bool Recall::take(uint64_t name) {
  if (!has(name)) return false;
  ++counts_[name].taken;
  return true;
}

void Recall::forget(size_t count) {
  for (size_t i = 0; i < count; ++i) {
    const auto found = counts_.find(items_[i].name);
    assert(found != counts_.end());
    if (found->second.taken > 0) --found->second.taken;
    if (--found->second.items == 0) counts_.erase(found);
  }
  pop(items_, count);
  if (count > 0 && counts_.empty()) counts_.rehash(0);
}

void Recall::expire(Nanos time) {
  if (items_.capacity() + unindexed_.capacity() == 0) return;
  // A search by halves would miss the cache all along a list of which little is due.
  const auto count_due = [&](const Queue<Item>& items) {
    return std::ranges::find_if(items, [&](const Item& item) { return item.time >= time; }) - items.begin();
  };
  forget(count_due(items_));
  pop(unindexed_, count_due(unindexed_));
}

void Recall::shed(size_t most) {
  if (size() <= most) return;
  const auto [unindexed, indexed] = excess(most);
  pop(unindexed_, unindexed);
  forget(indexed);
}

size_t Recall::bytes() const {
  return (items_.capacity() + unindexed_.capacity()) * sizeof(Item) +
         counts_.bucket_count() * (sizeof(uint64_t) + sizeof(Count));
}

void Recall::rename(const std::function<uint64_t(uint64_t)>& renamed) {
  index();
  for (Item& item : items_) item.name = renamed(item.name);
  for (const auto& [name, count] : std::exchange(counts_, {})) {
    Count& sum = counts_[renamed(name)];
    sum = {sum.items + count.items, sum.taken + count.taken, sum.condition};
    sum.condition.worsen(count.condition);
  }
}

// The counts are rebuilt from the items, and then each name that has had any taken says how many.
void Recall::transfer(Archive& archive, Nanos now) {
  index();
  Nanos before = now;
  const auto transfer_item = [&](Item& item) {
    archive.name(item.name);
    archive.tick(item.time, before);
    archive.require(&item == &items_.front() || item.time >= before);
    before = item.time;
    if (archive.reading()) count(item);
  };
  const auto transfer_items = [&] { archive.list(items_, transfer_item); };
  // The names that another list has had are only their numbers.
  items_.empty() || archive.has_name(items_[items_.size() / 2].name) ? transfer_items()
                                                                     : archive.random(transfer_items);
  std::vector<uint64_t> taken;
  for (const auto& [name, count] : counts_) {
    if (count.taken > 0) taken.push_back(name);
  }
  archive.list(taken, [&](uint64_t& name) {
    archive.name(name);
    Count& count = counts_[name];
    archive.require(count.items > 0);
    archive.number(count.taken, count.items);
  });
}

void Recall::transfer_conditions(Archive& archive) {
  for (const Item& item : items_) {
    archive.number(condition(item.name).ttl);
    archive.number(condition(item.name).health, Health::kSpoilt);
  }
}

}  // namespace cw::decide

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

void Recall::add(uint64_t name, Nanos time, Nanos now) {
  append(items_, name, time, now);
  count(items_.back());
}

void Recall::index(const std::function<bool(uint64_t)>& is_wanted) {
  if (unindexed_.empty()) return;
  const size_t before = items_.size();
  const auto rest = std::ranges::remove_if(unindexed_, [&](const Item& item) {
    if (is_wanted && !is_wanted(item.name)) return false;
    count(items_.emplace_back(item));
    return true;
  });
  unindexed_.erase(rest.begin(), rest.end());
  std::ranges::inplace_merge(items_, items_.begin() + before, {}, &Item::time);
}

Recall Recall::newest(size_t most) const {
  Recall copy;
  for (const auto list : {&Recall::items_, &Recall::unindexed_}) {
    const Queue<Item>& all = this->*list;
    (copy.*list).assign(all.end() - std::min(all.size(), most + 1), all.end());
  }
  for (const Item& item : copy.items_) copy.count(item);
  for (auto& [name, count] : copy.counts_) count.taken = count.items - std::min(count.items, find(name));
  return copy;
}

void Recall::count(const Item& item) {
  Count& count = counts_[item.name];
  ++count.items;
  count.newest = std::max(count.newest, item.time);
}

uint32_t Recall::find(uint64_t name) const {
  const auto found = counts_.find(name);
  return found == counts_.end() ? 0 : found->second.items - found->second.taken;
}

bool Recall::take(uint64_t name) {
  if (!has(name)) return false;
  ++counts_[name].taken;
  return true;
}

void Recall::renew(uint64_t name, Nanos time, Nanos now) {
  assert(has(name));
  if (counts_[name].newest >= time) return;
  for (uint32_t left = find(name); left > 0; --left) {
    take(name);
    add(name, now, now);
  }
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
  forget(std::ranges::lower_bound(items_, time, {}, &Item::time) - items_.begin());
  pop(unindexed_, std::ranges::lower_bound(unindexed_, time, {}, &Item::time) - unindexed_.begin());
}

Nanos Recall::shed(size_t most) {
  if (size() <= most) return kLongAgo;
  const size_t unindexed = std::min(size() - most, unindexed_.size());
  Nanos last = unindexed > 0 ? unindexed_[unindexed - 1].time : kLongAgo;
  pop(unindexed_, unindexed);
  const size_t count = size() - most;
  if (count > 0) last = std::max(last, items_[count - 1].time);
  forget(count);
  return last;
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
    sum = {sum.items + count.items, sum.taken + count.taken, std::max(sum.newest, count.newest)};
  }
}

// The counts are rebuilt from the items, and then each name that has had any taken says how many.
void Recall::transfer(Archive& archive, Nanos now) {
  index();
  Nanos before = now;
  archive.list(items_, [&](Item& item) {
    archive.name(item.name);
    archive.tick(item.time, before);
    archive.require(&item == &items_.front() || item.time >= before);
    before = item.time;
    if (archive.reading()) count(item);
  });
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

}  // namespace cw::decide

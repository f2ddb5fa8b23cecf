#pragma once

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <variant>

namespace cw {

// Work that waits, by who asked for it. Whoever has had the least goes next, so under overload only the
// heaviest wait. Time spent idle earns no credit, and a debt lasts until the others have had as much.
template <typename Who, typename Item>
class FairQueue {
 public:
  bool empty() const { return turns_.empty(); }

  void push(const Who& who, Item item) { join(who).push_back(std::move(item)); }
  void put_back(const Who& who, Item item) {
    join(who).push_front(std::move(item));
  }  // Ahead of their others.

  // Needs a queue that is not empty. Charge for each item before taking the next.
  std::pair<Who, Item> pop() {
    assert(!empty());
    return *pop_first([](const Who&) { return true; });
  }

  // The same among those that `may` go, if any of them waits.
  std::optional<std::pair<Who, Item>> pop_first(const auto& may) {
    const auto turn = std::ranges::find_if(turns_, may, &std::pair<int64_t, Who>::second);
    if (turn == turns_.end()) return std::nullopt;
    const auto [had, who] = *turn;
    level_ = std::max(level_, had);
    std::deque<Item>& items = lanes_.at(who).items;
    Item item = std::move(items.front());
    items.pop_front();
    if (items.empty()) turns_.erase(turn);
    return std::pair(who, std::move(item));
  }

  // In any one unit, such as bytes or nanoseconds.
  void charge(const Who& who, int64_t cost) {
    Lane& lane = lanes_[who];
    if (turns_.erase({lane.had, who}) > 0) turns_.emplace(lane.had + cost, who);
    lane.had += cost;
    if (lanes_.size() < tidy_at_) return;
    // With nobody waiting there is nobody to owe.
    std::erase_if(lanes_, [&](const auto& entry) {
      return entry.second.items.empty() && (empty() || entry.second.had <= level_);
    });
    tidy_at_ = 2 * lanes_.size() + kFewLanes;
  }

  // Offers each lane's oldest items to `take`, which may move from them, until it returns false.
  template <typename Take>
  void shed(Take take) {
    for (auto turn = turns_.begin(); turn != turns_.end();) {
      std::deque<Item>& items = lanes_.at(turn->second).items;
      while (!items.empty() && take(items.front())) items.pop_front();
      turn = items.empty() ? turns_.erase(turn) : std::next(turn);
    }
  }

 private:
  static constexpr size_t kFewLanes = 256;

  struct Lane {
    std::deque<Item> items;
    int64_t had = 0;
  };

  std::deque<Item>& join(const Who& who) {
    Lane& lane = lanes_[who];
    if (lane.items.empty()) {
      lane.had = std::max(lane.had, level_);
      turns_.emplace(lane.had, who);
    }
    return lane.items;
  }

  std::map<Who, Lane> lanes_;
  std::set<std::pair<int64_t, Who>> turns_;  // The lanes that have items, by what they have had.
  int64_t level_ = 0;                        // What the last one served had had.
  size_t tidy_at_ = kFewLanes;
};

// The same among groups, and then among the members of each.
template <typename Group, typename Member, typename Item>
class NestedFairQueue {
 public:
  using Taken = std::tuple<Group, Member, Item>;

  bool empty() const { return groups_.empty(); }

  void push(const Group& group, const Member& member, Item item) {
    groups_.push(group, {});
    members_[group].push(member, std::move(item));
  }

  void put_back(const Group& group, const Member& member, Item item) {
    groups_.push(group, {});
    members_[group].put_back(member, std::move(item));
  }

  std::optional<Taken> pop_first(const auto& group_may_go) {
    const auto next = groups_.pop_first(group_may_go);
    if (!next) return std::nullopt;
    auto [member, item] = members_.at(next->first).pop();
    return Taken(next->first, std::move(member), std::move(item));
  }

  void charge(const Group& group, const Member& member, int64_t cost) {
    groups_.charge(group, cost);
    FairQueue<Member, Item>& members = members_[group];
    members.empty() ? void(members_.erase(group)) : members.charge(member, cost);
  }

 private:
  FairQueue<Group, std::monostate> groups_;  // A ticket for each item.
  std::map<Group, FairQueue<Member, Item>> members_;
};

}  // namespace cw

#include "decide/transit.h"

#include <algorithm>
#include <cassert>

namespace cw::decide {
namespace {

constexpr size_t kPrefetchedNames = 12;
constexpr size_t kSmallTransit = 1 << 15;  // A larger table shrinks once it is nearly empty.

}  // namespace

// Rounded down. A count that lasted for weeks would find nothing overdue.
Transit::Millis Transit::millis(Nanos time) const {
  constexpr Nanos kFarthest = Nanos{INT32_MAX - 1} * kMillisecond;
  const Nanos since = std::clamp(time - epoch_, -kFarthest, kFarthest);
  return static_cast<Millis>(since / kMillisecond - (since % kMillisecond < 0 ? 1 : 0));
}

void Transit::advance(Nanos now, std::vector<Deeds>& out) {
  assert(now >= expired_at_);
  if (epoch_ == kLongAgo) epoch_ = now;
  recalled_.advance(now);
  if (now >= expired_at_ + kTransitGrain) expire(now, out);
}

size_t Transit::enter(std::span<const uint64_t> names, Time time, std::span<const uint64_t> states) {
  assert(states.empty() || states.size() == names.size());
  assert(epoch_ > kLongAgo);
  const size_t room = rules_.most_inside - std::min(inside_.size() + listed_copies_, rules_.most_inside);
  last_by_ = std::max(last_by_, millis(time.hi) + 1);
  Entry entry{millis(time.lo), last_by_};
  for (size_t index = 0; index < std::min(room, names.size()); ++index) {
    const uint64_t name = names[index];
    if (!states.empty()) entry.state = states[index];
    const auto [oldest, is_new] = inside_.try_emplace(name, entry);
    if (is_new) [[likely]]
      continue;
    oldest->second.since = std::min(oldest->second.since, entry.since);
    if (oldest->second.state != entry.state) oldest->second.state = kAnyState;
    std::vector<Copies>& copies = copies_[name];
    if (copies.empty() || copies.back().by != entry.by) {
      copies.push_back({entry.by, 0});
      ++listed_copies_;
    }
    ++copies.back().packets;
  }
  if (names.size() <= room) return 0;
  const size_t refused = names.size() - room;
  if (rules_.may_drop) return refused;
  Unnamed& unnamed = unnamed_.try_emplace(names.back() >> kNoteAt, Unnamed{entry.since}).first->second;
  unnamed.since = std::min(unnamed.since, entry.since);
  unnamed.entries.push_back({entry.by, static_cast<uint32_t>(refused)});
  return refused;
}

// An exit's note need not be its entry's, so it pays under each.
void Transit::take_unnamed(size_t exits) {
  for (auto& [note, unnamed] : unnamed_) {
    for (size_t left = exits; left > 0 && !unnamed.entries.empty();) {
      uint32_t& oldest = unnamed.entries.front().packets;
      const auto taken = static_cast<uint32_t>(std::min<size_t>(left, oldest));
      left -= taken;
      oldest -= taken;
      if (oldest == 0) unnamed.entries.pop_front();
    }
  }
  std::erase_if(unnamed_, [](const auto& each) { return each.second.entries.empty(); });
}

// Makes the name's next entry its oldest, if it has one.
bool Transit::take_copy(uint64_t name, Entry& entry) {
  const auto found = copies_.empty() ? copies_.end() : copies_.find(name);
  if (found == copies_.end()) return false;
  std::vector<Copies>& copies = found->second;
  entry.by = copies.front().by;
  if (--copies.front().packets > 0) return true;
  copies.erase(copies.begin());
  --listed_copies_;
  if (copies.empty()) copies_.erase(found);
  return true;
}

void Transit::leave(std::span<const uint64_t> names, Time time, bool in_shadow, std::vector<Deeds>& out,
                    std::span<const uint64_t> states, const Allows& allows) {
  assert(states.empty() || states.size() == names.size());
  take_unnamed(names.size());
  const size_t first_deeds = out.size();
  const bool recalls = !rules_.may_send && (in_shadow || !recalled_.empty());
  for (size_t index = 0; index < names.size(); ++index) {
    if (recalls && index + kPrefetchedNames < names.size())
      recalled_.prefetch_for(names[index + kPrefetchedNames] & kNameMask);
    const uint64_t name = names[index] & kNameMask;
    const uint64_t state = states.empty() ? 0 : states[index];
    const auto fits = [&](uint64_t entered) {
      return entered == state || entered == kAnyState || allows(entered, state);
    };
    if (const auto oldest = inside_.find(name); oldest != inside_.end() && fits(oldest->second.state)) {
      if (!take_copy(name, oldest->second)) inside_.erase(oldest);
      if (recalls && (in_shadow || recalled_.may_have(name))) recalled_.add(name);
    } else if (const bool is_unentered = (state & kUnentered) != 0;
               !rules_.may_send && (is_unentered || !recalls || !recalled_.may_have(name))) {
      const auto note = static_cast<uint8_t>(names[index] >> kNoteAt);
      const auto same = std::find_if(
          out.begin() + static_cast<ptrdiff_t>(first_deeds), out.end(),
          [&](const Deeds& each) { return each.note == note && each.are_unentered == is_unentered; });
      ++(same != out.end() ? *same : out.emplace_back(Deeds{Kind::kInject, note, 0, time, is_unentered}))
            .packets;
    }
  }
}

void Transit::expire(Nanos now, std::vector<Deeds>& out) {
  expired_at_ = now;
  if (inside_.bucket_count() > kSmallTransit && inside_.size() < inside_.bucket_count() / 64)
    inside_.rehash(inside_.bucket_count() / 2);
  if (inside_.empty() && unnamed_.empty()) return;
  const Millis due = millis(now - rules_.limit);
  std::map<std::tuple<Millis, Millis, uint8_t>, int64_t> overdue;
  boost::unordered::erase_if(inside_, [&](auto& each) {
    auto& [name, entry] = each;
    while (entry.by < due) {
      if (rules_.may_drop) {
        recall(name);
      } else {
        ++overdue[{entry.by, entry.since, name >> kNoteAt}];
      }
      if (!take_copy(name, entry)) return true;
    }
    return false;
  });
  for (auto& [note, unnamed] : unnamed_) {
    for (auto& entries = unnamed.entries; !entries.empty() && entries.front().by < due; entries.pop_front())
      overdue[{entries.front().by, unnamed.since, note}] += entries.front().packets;
  }
  take_unnamed(0);
  for (const auto& [key, packets] : overdue) {
    const auto [by, since, note] = key;
    out.push_back({Kind::kDrop, note, packets, {nanos(since), nanos(by)}});
  }
}

int64_t Transit::owed_since(Nanos time) const {
  if (rules_.may_drop || inside_.empty()) return 0;
  const Millis latest = millis(time);
  int64_t packets =
      std::ranges::count_if(inside_, [&](const auto& each) { return each.second.since <= latest; });
  for (const auto& [name, copies] : copies_) {
    for (const Copies& each : copies) packets += inside_.at(name).since <= latest ? each.packets : 0;
  }
  return packets;
}

}  // namespace cw::decide

#include "decide/transit.h"

#include <algorithm>
#include <cassert>

namespace cw::decide {
namespace {

constexpr size_t kPrefetchedNames = 12;
constexpr uint8_t kWeakTtl = 8;
constexpr size_t kSmallTransit = 1 << 15;  // A larger table shrinks once it is nearly empty.

// Under this a filter has that a packet of that name had that TTL, or was spoilt.
constexpr uint64_t with_trait(uint64_t name, uint64_t trait) {
  return (name & Transit::kNameMask) + (trait + 1) * 0xd6e8'feb8'6659'fd93;
}
constexpr uint64_t kWasSpoilt = UINT8_MAX + 1;

constexpr int kPeriodBits = 9;  // A refused name is kept with its time, to so many bits of milliseconds.

// For the filter of a period's refused names. 0 if there is no room for the smallest.
size_t words_a_period(const Transit::Rules& rules) {
  constexpr size_t kFewestWords = 1 << 11;
  const size_t periods = (rules.limit / kMillisecond >> kPeriodBits) + 2;
  const size_t words = std::max(rules.most_inside, rules.filter_bytes / sizeof(uint64_t)) / periods;
  return words < kFewestWords ? 0 : words;
}

}  // namespace

// Rounded down. A count that lasted for most of a day would find nothing overdue.
Transit::Millis Transit::millis(Nanos time) const {
  constexpr Nanos kFarthest = Nanos{(1 << (kMillisBits - 1)) - 2} * kMillisecond;
  const Nanos since = std::clamp(time - epoch_, -kFarthest, kFarthest);
  return static_cast<Millis>(since / kMillisecond - (since % kMillisecond < 0 ? 1 : 0));
}

void Transit::advance(Nanos now, std::vector<Deeds>& out) {
  assert(now >= expired_at_);
  if (epoch_ == kLongAgo) epoch_ = now;
  recalled_.advance(now);
  if (now < expired_at_ + kTransitGrain) return;
  size_filter();
  expire(now, out);
}

// A filter that is too small for its rate would mistake most packets, recall those anew, and so stay full.
void Transit::size_filter() {
  constexpr size_t kNamesInAWord = 2;
  constexpr size_t kBytesAWord = 2 * sizeof(uint64_t);  // In its two generations.
  const size_t names = std::exchange(recalled_lately_, 0) * (rules_.kept / kTransitGrain);
  recalled_.allow(std::min(names / kNamesInAWord, rules_.filter_bytes / kBytesAWord));
}

uint64_t Transit::merged(uint64_t state, uint64_t other) const {
  return rules_.low_ttl || state == other ? std::max(state, other) : kAnyState;
}

void Transit::shed(const ShedShare& share, Nanos until) {
  shed_until_.resize(kAnyLevel + 1, kLongAgo);
  const auto extend = [&](int level) { shed_until_[level] = std::max(shed_until_[level], until); };
  for (int level = 0; level < share.level; ++level) extend(level);
  for (const uint32_t tag : share.named) extend(ShedShare::level_of(tag));
  extend(kAnyLevel);
}

size_t Transit::enter(const Packets& packets, Time time, const Packets& former) {
  const std::span names = packets.names;
  assert(packets.states.empty() || packets.states.size() == names.size());
  assert(former.names.empty() || former.names.size() == names.size());
  assert(epoch_ > kLongAgo);
  size_t room = rules_.most_inside - std::min(inside_.size() + listed_copies_, rules_.most_inside);
  last_by_ = std::max(last_by_, millis(time.hi) + 1);
  const Millis since = millis(time.lo);
  const Nanos shed_by = packets.levels.empty() ? kForever : std::max(time.lo, time.hi - kShedSlack);
  size_t index = 0;
  for (; index < names.size() && room > 0; ++index) {
    if (shed_until(packets.level(index)) >= shed_by) [[unlikely]]
      continue;
    --room;
    const uint64_t name = names[index];
    Entry entry{since, last_by_, packets.level(index), packets.state(index)};
    if (const auto twin = former.names.empty() ? inside_.end() : inside_.find(former.names[index]);
        twin != inside_.end()) [[unlikely]] {
      entry.since = std::min<Millis>(since, twin->second.since);
      if (twin->second.state != former.state(index))
        entry.state = twin->second.state = merged(twin->second.state, former.state(index));
    }
    const auto [oldest, is_new] = inside_.try_emplace(name, entry);
    if (is_new) [[likely]]
      continue;
    oldest->second.since = std::min<Millis>(oldest->second.since, entry.since);
    if (oldest->second.level != entry.level) oldest->second.level = kAnyLevel;
    oldest->second.state = merged(oldest->second.state, entry.state);
    std::vector<Copies>& copies = copies_[name];
    if (copies.empty() || copies.back().by != entry.by) {
      copies.push_back({last_by_, 0});
      ++listed_copies_;
    }
    ++copies.back().packets;
  }
  const size_t refused = names.size() - index;
  if (rules_.may_drop) return refused;
  for (auto first = names.begin() + static_cast<ptrdiff_t>(index); first != names.end();) {
    const auto end =
        std::find_if(first, names.end(), [&](uint64_t name) { return (name ^ *first) >> kNoteAt != 0; });
    Unnamed& unnamed = unnamed_.try_emplace(*first >> kNoteAt, Unnamed{since}).first->second;
    unnamed.since = std::min(unnamed.since, since);
    if (unnamed.entries.empty() || unnamed.entries.back().by != last_by_)
      unnamed.entries.push_back({last_by_, 0});
    unnamed.entries.back().packets += end - std::exchange(first, end);
  }
  note_refused(names.last(refused));
  if (!former.names.empty()) note_refused(former.names.last(refused));
  return refused;
}

void Transit::note_refused(std::span<const uint64_t> names) {
  const size_t words = words_a_period(rules_);
  if (names.empty() || words == 0) return;
  RecentNames& filter = refused_.try_emplace(last_by_ >> kPeriodBits, kForever, words).first->second;
  for (const uint64_t name : names) filter.add(name & kNameMask);
}

// An exit pays for none from before the first period in which it may have been refused. Otherwise a dead link
// that is back would pay with its new packets for those that it has lost.
void Transit::pay_unnamed(const Packets& exits, const Packets& former) {
  if (words_a_period(rules_) == 0) return take_unnamed(exits.names.size(), INT32_MIN);
  std::map<Millis, size_t> by_period;
  for (size_t index = 0; index < exits.names.size(); ++index) {
    const auto first = std::ranges::find_if(refused_, [&](const auto& period) {
      const auto has = [&](std::span<const uint64_t> names) {
        return !names.empty() && period.second.may_have(names[index] & kNameMask);
      };
      return has(exits.names) || has(exits.aliases) || has(former.names) || has(former.aliases);
    });
    if (first != refused_.end()) ++by_period[first->first];
  }
  for (const auto& [period, count] : by_period) take_unnamed(count, period);
}

// An exit's note need not be its entry's, so it pays under each.
void Transit::take_unnamed(size_t exits, Millis period) {
  for (auto& [note, unnamed] : unnamed_) {
    size_t left = exits;
    for (Copies& entries : unnamed.entries) {
      const size_t taken = entries.by >> kPeriodBits < period ? 0 : std::min<size_t>(left, entries.packets);
      left -= taken;
      entries.packets -= taken;
    }
    std::erase_if(unnamed.entries, [](const Copies& entries) { return entries.packets == 0; });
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

// Returns the state of the entry that it has taken, if one fits.
[[gnu::always_inline]] inline std::optional<uint64_t> Transit::take(uint64_t name, uint64_t left,
                                                                    const Packets& packets) {
  const auto oldest = inside_.find(name);
  if (oldest == inside_.end()) return std::nullopt;
  const uint64_t entered = oldest->second.state;
  if (entered != left && entered != kAnyState && !packets.allows(entered, left)) return std::nullopt;
  if ((left & kPiece) == 0 && !take_copy(name, oldest->second)) inside_.erase(oldest);
  return entered;
}

// An exit that may be either of two entries takes both, and both names are recalled. So no other is excused.
[[gnu::always_inline]] inline std::optional<uint64_t> Transit::take(const Packets& packets, size_t index) {
  const std::optional<uint64_t> own = take(packets.names[index], packets.state(index), packets);
  if (packets.aliases.empty() || packets.aliases[index] == 0 ||
      packets.aliases[index] == packets.names[index]) [[likely]]
    return own;
  const std::optional<uint64_t> other = take(packets.aliases[index], packets.state(index), packets);
  if (!own || !other) return own ? own : other;
  recall(packets.names[index], *own);
  recall(packets.aliases[index], *other);
  return merged(*own, *other);
}

std::optional<uint64_t> Transit::recalled_state(const Packets& packets, size_t index) const {
  const std::optional<uint64_t> own = recalled_state(packets.names[index], packets.state(index));
  if (own || packets.aliases.empty() || packets.aliases[index] == 0) return own;
  return recalled_state(packets.aliases[index], packets.state(index));
}

void Transit::recall(uint64_t name, uint64_t state) {
  recalled_.add(name & kNameMask);
  ++recalled_lately_;
  if (!rules_.low_ttl) return;
  uint8_t ttl = state == kAnyState ? 0 : ttl_in(state);
  if (health_in(state) != Health::kHealthy) ttl = std::min(ttl, kWeakTtl);
  if (ttl <= *rules_.low_ttl) recalled_.add(with_trait(name, ttl));
  if (state == kAnyState || health_in(state) == Health::kSpoilt) recalled_.add(with_trait(name, kWasSpoilt));
}

void Transit::recall(const Packets& packets, const Packets& former) {
  for (const Packets* each : {&packets, &former}) {
    for (size_t index = 0; index < each->names.size(); ++index)
      recall(each->names[index], each->state(index));
  }
}

// Nothing unless a recalled packet may have left in that state. It errs only by saying that one was worse.
std::optional<uint64_t> Transit::recalled_state(uint64_t name, uint64_t left) const {
  if (!recalled_.may_have(name & kNameMask)) return std::nullopt;
  if (!rules_.low_ttl) return kAnyState;
  const Health health = health_in(left);
  if (health == Health::kHealthy && ttl_in(left) > *rules_.low_ttl) return kAnyState;
  if (recalled_.may_have(with_trait(name, kWasSpoilt))) return kAnyState;
  if (health == Health::kSpoilt) return std::nullopt;
  for (int ttl = 0; ttl <= *rules_.low_ttl; ++ttl) {
    if (!recalled_.may_have(with_trait(name, ttl))) continue;
    const Health was = ttl <= kWeakTtl ? Health::kWeak : Health::kHealthy;
    return is_harm(was, health) ? std::nullopt : std::optional(condition(was, ttl));
  }
  return health == Health::kDead ? std::nullopt : std::optional(condition(Health::kHealthy, UINT8_MAX));
}

void Transit::leave(const Packets& packets, Time time, bool in_shadow, std::vector<Deeds>& out,
                    const Packets& former, std::span<uint64_t> entered) {
  const std::span names = packets.names;
  assert(packets.states.empty() || packets.states.size() == names.size());
  assert(former.names.empty() || former.names.size() == names.size());
  assert(entered.empty() || entered.size() == names.size());
  if (!unnamed_.empty()) pay_unnamed(packets, former);
  const size_t first_deeds = out.size();
  const Nanos shed_since = time.lo - kShedSlack - rules_.kept;  // Such a packet may still come out.
  const bool was_any_shed = shed_until(kAnyLevel) >= shed_since;
  const bool recalls =
      !rules_.may_send && (in_shadow || was_any_shed || !recalled_.empty() || !packets.aliases.empty());
  const bool has_former = !former.names.empty();
  for (size_t index = 0; index < names.size(); ++index) {
    const bool was_shed = was_any_shed && shed_until(packets.level(index)) >= shed_since;
    if (was_shed && !packets.levels.empty() && shed_until(packets.level(index)) >= time.hi) [[unlikely]] {
      if (!entered.empty()) entered[index] = kAnyState;
      continue;
    }
    if (recalls && index + kPrefetchedNames < names.size())
      recalled_.prefetch_for(names[index + kPrefetchedNames] & kNameMask);
    const uint64_t left = packets.state(index);
    const bool is_unentered = (left & kUnentered) != 0;
    // The entries by the former key are the older.
    std::optional<uint64_t> taken = has_former ? take(former, index) : std::nullopt;
    if (!taken) taken = take(packets, index);
    std::optional<uint64_t> recalled;
    if (recalls && (taken || !is_unentered)) {
      recalled = recalled_state(packets, index);
      if (const auto other = has_former ? recalled_state(former, index) : std::nullopt)
        recalled = merged(*other, recalled.value_or(*other));
    }
    if (!entered.empty())
      entered[index] = taken || recalled ? std::max(taken.value_or(0), recalled.value_or(0)) : kAnyState;
    if (taken && recalls && (in_shadow || was_shed || recalled)) {
      recall(names[index], *taken);
      if (!packets.aliases.empty() && packets.aliases[index] != 0) recall(packets.aliases[index], *taken);
    }
    if (taken || recalled || was_shed || rules_.may_send) [[likely]]
      continue;
    const auto knows = [&](uint64_t name) {
      return inside_.contains(name) || recalled_.may_have(name & kNameMask);
    };
    const bool is_harmed = rules_.low_ttl && health_in(left) >= Health::kDead &&
                           (knows(names[index]) || (has_former && knows(former.names[index])));
    if ((left & kPiece) != 0 && !is_harmed) continue;  // Its packet's last piece answers for the rest.
    const bool is_not_old = is_unentered || (is_harmed && (left & kCameSound) != 0);
    const std::optional<uint8_t> note =
        packets.note_of_extra ? packets.note_of_extra(index) : names[index] >> kNoteAt;
    if (!note) continue;
    const auto same = std::find_if(
        out.begin() + static_cast<ptrdiff_t>(first_deeds), out.end(),
        [&](const Deeds& each) { return each.note == note && each.are_unentered == is_not_old; });
    ++(same != out.end() ? *same : out.emplace_back(Deeds{Kind::kInject, *note, 0, time, is_not_old}))
          .packets;
  }
}

void Transit::expire(Nanos now, std::vector<Deeds>& out) {
  expired_at_ = now;
  refused_.erase(refused_.begin(), refused_.lower_bound(millis(now - rules_.limit) >> kPeriodBits));
  if (inside_.bucket_count() > kSmallTransit && inside_.size() < inside_.bucket_count() / 64)
    inside_.rehash(inside_.bucket_count() / 2);
  if (inside_.empty() && unnamed_.empty()) return;
  const Millis due = millis(now - rules_.limit);
  std::map<std::tuple<Millis, Millis, uint8_t>, int64_t> overdue;
  boost::unordered::erase_if(inside_, [&](auto& each) {
    auto& [name, entry] = each;
    while (entry.by < due) {
      if (rules_.may_drop || rules_.has_had_may_drop) recall(name, entry.state);
      if (!rules_.may_drop && nanos(entry.since) > shed_until(entry.level))
        ++overdue[{Millis(entry.by), Millis(entry.since), name >> kNoteAt}];
      if (!take_copy(name, entry)) return true;
    }
    return false;
  });
  for (auto& [note, unnamed] : unnamed_) {
    for (auto& entries = unnamed.entries; !entries.empty() && entries.front().by < due; entries.pop_front()) {
      if (nanos(unnamed.since) > shed_until(kAnyLevel))
        overdue[{entries.front().by, unnamed.since, note}] += entries.front().packets;
    }
  }
  take_unnamed(0, 0);
  for (const auto& [key, packets] : overdue) {
    const auto [by, since, note] = key;
    out.push_back({Kind::kDrop, note, packets, {nanos(since), nanos(by)}});
  }
}

std::vector<Transit::Deeds> Transit::owed_since(Nanos time) const {
  if (rules_.may_drop || inside_.empty()) return {};
  const Millis latest = millis(time);
  std::map<std::pair<Millis, Millis>, int64_t> by_time;
  for (const auto& [name, entry] : inside_) {
    if (entry.since <= latest) ++by_time[{Millis(entry.since), Millis(entry.by)}];
  }
  for (const auto& [name, copies] : copies_) {
    const Millis since = inside_.at(name).since;
    if (since > latest) continue;
    for (const Copies& each : copies) by_time[{since, each.by}] += each.packets;
  }
  std::vector<Deeds> owed;
  owed.reserve(by_time.size());
  for (const auto& [entered, packets] : by_time)
    owed.push_back({Kind::kDrop, 0, packets, {nanos(entered.first), nanos(entered.second)}});
  return owed;
}

}  // namespace cw::decide

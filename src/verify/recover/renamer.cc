#include "verify/recover/renamer.h"

#include <ranges>

#include "tap/log.h"

namespace cw::recover {

void Renamer::LastGiven::note(uint32_t key, Nanos time) {
  if (key > key_) earlier_ = before(key);
  key_ = std::max(key_, key);
  Nanos& last = key == key_ ? last_ : earlier_;
  last = std::max(last, time);
}

Nanos Renamer::unnamed_for(Nanos time, Nanos now) {
  return tap::floor_to(now - std::clamp(time, now - kLongest, now), kMillisecond);
}

size_t Renamer::names() const {
  size_t count = 0;
  for (const Later& later : later_ | std::views::values) {
    for (const Names& names : later.names) count += names.size();
  }
  return count;
}

Renamer::Way Renamer::way_of(const Keys& keys, Nanos time) const {
  if (keys.own <= key_) return keys.own == key_ ? Way::kAsLogged : Way::kNone;
  const bool has_room = time < keys.since + kLongest && names() < kMostNames;
  return keys.former == key_ && has_room ? Way::kByFormer : Way::kAfterRename;
}

// Whoever has the former key can make two packets share a name. They must not pass for each other.
uint64_t Renamer::former_or_own(Names& names, uint64_t former, uint64_t own) {
  return names.try_emplace(former, own).first->second == own ? former : own;
}

void Renamer::note_given(const Keys& keys, Nanos time) {
  Nanos& last = keys.own > key_ ? later_[keys.own].last : last_of_key_;
  last = std::max(last, time);
}

void Renamer::give_former(uint32_t key, const decide::Names& former, decide::Names& sighting) {
  auto& names = later_[key].names;
  sighting.digest = former_or_own(names[kDigests], former.digest, sighting.digest);
  sighting.envelope = former_or_own(names[kEnvelopes], former.envelope, sighting.envelope);
  sighting.connection = former_or_own(names[kTags], former.connection, sighting.connection);
}

Digest Renamer::next_digest(Digest former) const {
  if (later_.empty()) return former;
  const Names& names = later_.rbegin()->second.names[kDigests];
  const auto found = names.find(former);
  return found != names.end() ? found->second : former;
}

decide::Late Renamer::by_next_key(decide::Late late) const {
  if (later_.empty()) return late;
  const Names& names = later_.rbegin()->second.names[kDigests];
  decide::Late renamed{.any_until = late.any_until};
  for (const auto& [former, until] : late.named) {
    const auto found = names.find(former);
    if (found != names.end()) renamed.named.push_back({found->second, until});
    if (found == names.end()) renamed.any_until = std::max(renamed.any_until, until);
  }
  return renamed;
}

Tag Renamer::own_tag(Tag former) const {
  for (const Later& later : later_ | std::views::values | std::views::reverse) {
    if (const auto found = later.names[kTags].find(former); found != later.names[kTags].end())
      return found->second;
  }
  return former;
}

Nanos Renamer::unnamed_until() const {
  Nanos until = last_of_key_;
  for (const auto& [key, later] : later_) until = std::max(until, key < next_key() ? later.last : kLongAgo);
  return until;
}

// A witness gives both sides of its function the same family whatever the key, so those stay.
Nanos Renamer::finish(decide::Core& core, const Keys& keys) {
  const Nanos until = unnamed_until();
  key_ = !later_.empty() ? next_key() : keys.former > key_ ? *keys.former : keys.own;
  const Later next = std::move(std::exchange(later_, {})[key_]);
  const auto rename = [&](Sort sort, auto& name) {
    if (const auto found = next.names[sort].find(name); found != next.names[sort].end()) name = found->second;
  };
  core.rename([&](decide::Names& names) {
    rename(kDigests, names.digest);
    rename(kEnvelopes, names.envelope);
    if (names.connection != 0) rename(kTags, names.connection);
  });
  last_of_key_ = next.last;
  return until;
}

void Renamer::save(decide::Core& core, Place& place) const {
  Place::Renaming& saved = place.renaming;
  saved.unnamed_for = unnamed_for(unnamed_until(), core.now());
  if (later_.empty()) return;
  const Later& next = later_.rbegin()->second;
  size_t count = 0;
  const auto keep = [&](Sort sort, uint64_t name) {
    const auto found = next.names[sort].find(name);
    if (found != next.names[sort].end() && count <= Place::Renaming::kMostNames)
      count += saved.names[sort].insert(*found).second ? 1 : 0;
  };
  core.rename([&](decide::Names& names) {
    keep(kDigests, names.digest);
    keep(kEnvelopes, names.envelope);
    keep(kTags, names.connection);
  });
  if (count <= Place::Renaming::kMostNames) return;
  saved.names = {};
  saved.unnamed_for = 0;
  for (Place::Point& point : place.points) point.unnamed_for = 0;
}

void Renamer::resume(const Place::Renaming& saved, uint32_t key, uint32_t next_key, Nanos now, Nanos until) {
  *this = {};
  key_ = key;
  last_of_key_ = unnamed_until(saved.unnamed_for, now, until);
  if (next_key <= key) return;
  Later& next = later_[next_key];
  next.last = until;
  for (const Sort sort : {kDigests, kEnvelopes, kTags})
    next.names[sort].insert(saved.names[sort].begin(), saved.names[sort].end());
}

}  // namespace cw::recover

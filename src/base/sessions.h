#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>

#include "base/time.h"

namespace cw {

// The server's side of a delta protocol, in which both ends remember what has been said and send only what
// has changed. The client picks a random id. The server may forget a session at any time, and the client then
// starts afresh. A session stays at one address until it ends.
template <typename State>
class Sessions {
 public:
  using Ending = std::function<void(State&)>;

  // A session ends once it has been unused for `life`, or is the least lately used when one more than `most`
  // opens. `ending` runs first.
  Sessions(
      size_t most, Nanos life, Ending ending = [](State&) {})
      : most_(most), life_(life), ending_(std::move(ending)) {}

  // For requests that must come strictly in turn. A request names the `mark` that the last one left, or 0 to
  // open the session, and leaves `next`. Null if it is out of turn, or its session is unknown.
  State* take_turn(uint64_t id, uint64_t mark, uint64_t next, Nanos now) {
    forget_unused(now);
    const auto found = entries_.find(id);
    if (mark != (found == entries_.end() ? 0 : found->second.mark)) return nullptr;
    Entry& entry = touch(id, now);
    entry.mark = next;
    return &entry.state;
  }

  // For requests that may come in any order. Opens the session if it is unknown.
  State& use(uint64_t id, Nanos now) {
    forget_unused(now);
    return touch(id, now).state;
  }

  const State* find(uint64_t id) const {
    const auto found = entries_.find(id);
    return found == entries_.end() ? nullptr : &found->second.state;
  }

  void end(uint64_t id) {
    ending_(entries_.at(id).state);
    entries_.erase(id);
  }

  // Requests do this too. It looks at most once a second.
  void forget_unused(Nanos now) {
    if (now < next_look_) return;
    next_look_ = now + kSecond;
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto& [id, entry] = *next++;
      if (now - entry.used_at > life_) end(id);
    }
  }

  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    State state;
    uint64_t mark = 0;
    Nanos used_at = 0;
  };

  Entry& touch(uint64_t id, Nanos now) {
    if (entries_.size() == most_ && !entries_.contains(id)) {
      const auto used_at = [](const auto& entry) { return entry.second.used_at; };
      end(std::ranges::min_element(entries_, {}, used_at)->first);
    }
    Entry& entry = entries_[id];
    entry.used_at = now;
    return entry;
  }

  size_t most_;
  Nanos life_;
  Ending ending_;
  std::map<uint64_t, Entry> entries_;
  Nanos next_look_ = kLongAgo;
};

}  // namespace cw

#include "permit/lookalike_ends.h"

namespace cw::packet {

LookalikeEnds::Window::Seen* LookalikeEnds::Window::note(uint64_t contents, uint64_t connection, Nanos now) {
  while (!order_.empty() && order_.begin()->first + memory_ < now) {
    const auto oldest = seen_.find(order_.extract(order_.begin()).mapped());
    assert(oldest != seen_.end());
    if (oldest->second.time + memory_ >= now) {
      order_.emplace(oldest->second.time, oldest->first);
      continue;
    }
    if (--counts_[oldest->second.contents] == 0) counts_.erase(oldest->second.contents);
    seen_.erase(oldest);
  }

  const uint64_t key = combined(contents, connection);
  if (const auto known = seen_.find(key); known != seen_.end()) return &known->second;
  if (seen_.size() == kMostConnections) {
    full_at_ = now;
    return nullptr;
  }
  ++counts_[contents];
  order_.emplace(now, key);
  return &seen_.emplace(key, Seen{contents}).first->second;
}

void LookalikeEnds::enter(uint64_t contents, uint64_t connection, Nanos time) {
  if (Window::Seen* seen = entered_.note(contents, connection, time)) seen->time = std::max(seen->time, time);
}

bool LookalikeEnds::admit(const Family& family, uint64_t contents, uint64_t connection, Nanos time) {
  Window::Seen* seen = left_.note(contents, connection, time);
  if (seen == nullptr) return true;
  uint64_t sources = seen->family == family.number ? family.repeated : family.connections;
  // After a silence the NAT may have given these ends to another.
  if (time < seen->time + Translations::kShortestMemory) sources &= seen->sources;
  if (sources == 0) return false;
  *seen = {contents, time, family.number, sources};
  return entered_.lacks_some(time) || left_.count(contents) <= entered_.count(contents);
}

}  // namespace cw::packet

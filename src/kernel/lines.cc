#include "kernel/lines.h"

#include <algorithm>

namespace cw::kernel {

void Lines::add(uint32_t slot, const Part& part) {
  std::deque<Part>& line = lines_[slot];
  if (line.empty()) heads_.emplace(part.leaves, slot);
  line.push_back(part);
}

std::vector<Part> Lines::take(int64_t now, const std::function<bool(const Part&)>& is_ready) {
  std::vector<uint32_t> slots;
  for (; !heads_.empty() && due() <= now; heads_.pop()) slots.push_back(heads_.top().second);
  std::vector<Part> parts;
  for (const uint32_t slot : slots) {
    std::deque<Part>& line = lines_[slot];
    for (size_t count = 0; count < kTurn && !line.empty() && line.front().leaves <= now;) {
      if (!is_ready(line.front())) {
        line.front().leaves = now + kSoon;
        break;
      }
      count += line.front().whole ? 1 : 0;
      parts.push_back(line.front());
      line.pop_front();
    }
    if (!line.empty()) heads_.emplace(line.front().leaves, slot);
  }
  std::ranges::sort(parts, {}, &Part::ticket);
  return parts;
}

}  // namespace cw::kernel

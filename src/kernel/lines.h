#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <queue>
#include <vector>

namespace cw::kernel {

// One ticket's part of a held frame.
struct Part {
  uint64_t ticket = 0;
  uint64_t first = 0;     // The frame's first ticket.
  uint32_t datagram = 0;  // Its own first.
  int64_t leaves = 0;
  bool whole = true;  // Its frame has no other part.
};

// The parts that wait, in a line for each slot. The lines take turns, so that one chain's backlog delays no
// other chain by more than a turn.
class Lines {
 public:
  // Whole frames. To count other parts would cut a backlog of trains into far more frames than it has.
  static constexpr size_t kTurn = 32;

  static constexpr int64_t kSoon = 50;

  // By rising ticket.
  void add(uint32_t slot, const Part& part);

  // When the next may leave, or INT64_MAX. None leaves before an earlier one of its line.
  int64_t due() const { return heads_.empty() ? INT64_MAX : heads_.top().first; }

  // One turn of each line that is due, by rising ticket. A line whose next part is not ready is due again
  // soon.
  std::vector<Part> take(
      int64_t now,
      const std::function<bool(const Part&)>& is_ready = [](const Part& /*part*/) { return true; });

 private:
  using Head = std::pair<int64_t, uint32_t>;

  boost::unordered_flat_map<uint32_t, std::deque<Part>> lines_;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;  // When, and whose.
};

}  // namespace cw::kernel

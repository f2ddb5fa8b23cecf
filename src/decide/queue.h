#pragma once

#include <boost/container/devector.hpp>

namespace cw::decide {

// First in, first out, in one block of memory. In a steady state it allocates nothing.
template <typename T>
using Queue = boost::container::devector<T>;

// Moves its items to the start of a block of that capacity. reserve_back() would also keep the room of all
// that has been popped.
template <typename T>
void renew(Queue<T>& queue, size_t capacity) {
  Queue<T> renewed;
  renewed.reserve_back(capacity);
  renewed.insert(renewed.end(), std::make_move_iterator(queue.data()),
                 std::make_move_iterator(queue.data() + queue.size()));
  queue = std::move(renewed);
}

// Takes `count` items off the front, and gives back what a flood has left unused.
template <typename T>
void pop(Queue<T>& queue, size_t count) {
  constexpr size_t kSlack = 64;
  const size_t held = queue.size();
  queue.erase(queue.begin(), queue.begin() + count);
  if (queue.capacity() > 16 * held + kSlack) queue.shrink_to_fit();
}

}  // namespace cw::decide

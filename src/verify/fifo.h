#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

namespace cw::verify {

// A contiguous queue. Unlike std::deque it holds no memory until used, which matters with several for
// each point of each of thousands of idle chains. Any change invalidates references.
template <typename T>
class Fifo {
 public:
  bool empty() const { return head_ == items_.size(); }
  size_t size() const { return items_.size() - head_; }

  const T* data() const { return begin(); }
  T* begin() { return items_.data() + head_; }
  T* end() { return items_.data() + items_.size(); }
  const T* begin() const { return items_.data() + head_; }
  const T* end() const { return items_.data() + items_.size(); }
  T& operator[](size_t index) { return items_[head_ + index]; }
  const T& operator[](size_t index) const { return items_[head_ + index]; }
  T& front() { return items_[head_]; }
  const T& front() const { return items_[head_]; }
  T& back() { return items_.back(); }
  const T& back() const { return items_.back(); }

  T& push(T&& item) {
    if (items_.capacity() == 0) items_.reserve(kFirstRoom);
    return items_.emplace_back(std::move(item));
  }
  T& push(const T& item) { return push(T(item)); }
  void append(const T* first, const T* last) { items_.insert(items_.end(), first, last); }

  void pop(size_t count = 1) {
    head_ += count;
    if (head_ < size()) return;
    items_.erase(items_.begin(), items_.begin() + head_);
    head_ = 0;
    // The next queue to grow then gets memory that is still in the cache.
    if (items_.empty()) items_ = std::vector<T>();
  }

 private:
  static constexpr size_t kFirstRoom = 4;  // A sweep brings a chain two or three runs at each point.

  std::vector<T> items_;
  size_t head_ = 0;
};

}  // namespace cw::verify

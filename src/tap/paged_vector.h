#pragma once

#include <array>
#include <memory>
#include <vector>

namespace cw::tap {

// A vector that grows and shrinks a page at a time, and never moves an element. Unlike a deque's, its
// indexing has no branch.
template <typename T>
class PagedVector {
 public:
  T& operator[](size_t index) const { return (*pages_[index / kPerPage])[index % kPerPage]; }
  T& back() const { return (*this)[size_ - 1]; }

  void push_back(const T& value) {
    if (size_++ % kPerPage == 0) pages_.push_back(std::make_unique<Page>());
    back() = value;
  }
  void pop_back() {
    if (--size_ % kPerPage == 0) pages_.pop_back();
  }

 private:
  // Several of the machine's pages, since neighbouring ones are cheaper to translate.
  static constexpr size_t kPerPage = (16 << 10) / sizeof(T);
  using Page = std::array<T, kPerPage>;

  std::vector<std::unique_ptr<Page>> pages_;
  size_t size_ = 0;
};

}  // namespace cw::tap

#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace cw::decide {

// A set of small numbers that is quick with ranges. Each range is from `first` to before `end`.
class Bits {
 public:
  // Empties it, and makes room for the numbers up to `size`.
  void reset(size_t size) { words_.assign(size / 64 + 1, 0); }

  void set(size_t at) { words_[at / 64] |= uint64_t{1} << at % 64; }
  void set(size_t first, size_t end) {
    for_words(first, end, [&](size_t word, uint64_t mask) { words_[word] |= mask; });
  }
  void remove(const Bits& others) {
    for (size_t word = 0; word < words_.size(); ++word) words_[word] &= ~others.words_[word];
  }

  bool has(size_t at) const { return (words_[at / 64] >> at % 64 & 1) != 0; }
  size_t count(size_t first, size_t end) const {
    size_t found = 0;
    for_words(first, end, [&](size_t word, uint64_t mask) { found += std::popcount(words_[word] & mask); });
    return found;
  }
  // Visits the numbers that it lacks, in order. The last are past its size.
  void for_each_absent(const auto& visit) const {
    for (size_t word = 0; word < words_.size(); ++word) {
      for (uint64_t rest = ~words_[word]; rest != 0; rest &= rest - 1)
        visit(64 * word + std::countr_zero(rest));
    }
  }

 private:
  static void for_words(size_t first, size_t end, const auto& visit) {
    for (; first < end; first += 64 - first % 64) {
      const uint64_t below_end = end - first / 64 * 64 >= 64 ? ~uint64_t{0} : (uint64_t{1} << end % 64) - 1;
      visit(first / 64, below_end & ~uint64_t{0} << first % 64);
    }
  }

  std::vector<uint64_t> words_;
};

}  // namespace cw::decide

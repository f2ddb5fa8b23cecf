#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace cw::verify {

// Counts the differences between captures that are no finding, since a way of capturing or a link's habit
// explains them. A link that does the same on purpose writes the same files, so the user is told of each.
class Excuses {
 public:
  // The points are as Originals numbers them. The texts must outlast this.
  void add(size_t from, size_t to, std::string_view what, std::string_view undeclared = {}) {
    ++packets_[{from, to, what, undeclared}];
  }

  // A sentence for each, given the captures' names by point.
  std::vector<std::string> describe(const std::vector<std::string>& names) const;

 private:
  std::map<std::tuple<size_t, size_t, std::string_view, std::string_view>, uint64_t> packets_;
};

}  // namespace cw::verify

#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>

namespace cw::decide::test {

// Counts what a test of many seeds has checked, and fails it with the first few seeds of each kind of
// failure.
class Tally {
 public:
  ~Tally() {
    for (const auto& [what, count] : counts_) fmt::print("{:12} {}\n", count, what);
    for (const auto& [what, seeds] : failures_) fmt::print("{:12} FAILED: {}\n", seeds.size(), what);
  }

  void start(uint64_t seed) { seed_ = seed; }
  void count(const std::string& what, size_t more = 1) { counts_[what] += more; }
  void fail(const std::string& what) {
    constexpr size_t kShown = 4;
    if (failures_[what].insert(seed_).second && failures_[what].size() <= kShown) {
      ADD_FAILURE() << "CW_FIRST_SEED=" << seed_ << " CW_SEEDS=1: " << what;
    }
  }

 private:
  uint64_t seed_ = 0;
  std::map<std::string, size_t> counts_;
  std::map<std::string, std::set<uint64_t>> failures_;
};

}  // namespace cw::decide::test

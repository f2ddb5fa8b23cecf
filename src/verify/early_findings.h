#pragma once

#include "verify/copies.h"

namespace cw::verify {

// The findings that were told while their copies were still coming, since those never paused. Each may be one
// half of a deed whose other half shows only when they do, and that is then no news.
class EarlyFindings {
 public:
  void add(uint8_t hop, const Missing& missing) {
    add({missing.digest, missing.tag, hop, true, missing.sent});
  }
  void add(uint8_t hop, const Extra& extra) { add({extra.digest, extra.tag, hop, false, extra.seen}); }

  void add_found(const Missing& missing) {
    add({missing.digest, missing.tag, missing.rejoined, false, missing.found_at});
  }

  // Whether one that was told in this window is its other half: the same packet further down, or another of
  // its connection at its hop. It is then used up.
  bool take(uint8_t hop, const Missing& missing, const Copies::Window& window) {
    return take(window, missing.sent, [&](const Told& told) {
      if (told.digest == missing.digest) return !told.missing && told.hop >= hop;
      return !told.missing && told.hop == hop && told.tag == missing.tag && missing.sent <= told.time + kSoon;
    });
  }
  bool take(uint8_t hop, const Extra& extra, const Copies::Window& window) {
    return take(window, extra.arrived, [&](const Told& told) {
      return told.missing && told.digest == extra.digest && told.hop <= hop;
    });
  }

 private:
  static constexpr size_t kMost = 1024;
  static constexpr Nanos kSoon =
      2 * kLongestCount;  // After this, only as many as a hop can hide are awaited.

  struct Told {
    Digest digest;
    Tag tag;
    uint8_t hop;
    bool missing;
    Nanos time;
  };

  void add(const Told& told) {
    if (told_.size() == kMost) told_.erase(told_.begin());
    told_.push_back(told);
  }

  bool take(const Copies::Window& window, Nanos time, const auto& fits) {
    if (window.group == nullptr) return false;
    const auto open = [&](const Told& told) { return told.time >= window.since && fits(told); };
    const auto old = [&](const Told& told) { return told.time + kSoon < time && open(told); };
    auto too_many = std::ranges::count_if(told_, old) - static_cast<int64_t>(window.at_once);
    std::erase_if(told_, [&](const Told& told) { return old(told) && too_many-- > 0; });
    const auto found = std::ranges::find_if(told_, open);
    if (found == told_.end()) return false;
    told_.erase(found);
    return true;
  }

  std::vector<Told> told_;
};

}  // namespace cw::verify

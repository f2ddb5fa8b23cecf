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

  // Whether one that was told in this window is its other half: the same packet further down, or another of
  // its connection at its hop. It is then used up.
  bool take(uint8_t hop, const Missing& missing, const Copies::Window& window) {
    return take(window, [&](const Told& told) {
      return !told.missing &&
             (told.digest == missing.digest ? told.hop >= hop : told.hop == hop && told.tag == missing.tag);
    });
  }
  bool take(uint8_t hop, const Extra& extra, const Copies::Window& window) {
    return take(window, [&](const Told& told) {
      return told.missing && told.digest == extra.digest && told.hop <= hop;
    });
  }

 private:
  static constexpr size_t kMost = 1024;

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

  bool take(const Copies::Window& window, const auto& fits) {
    if (window.group == nullptr) return false;
    const auto found = std::ranges::find_if(
        told_, [&](const Told& told) { return told.time >= window.since && fits(told); });
    if (found == told_.end()) return false;
    told_.erase(found);
    return true;
  }

  std::vector<Told> told_;
};

}  // namespace cw::verify

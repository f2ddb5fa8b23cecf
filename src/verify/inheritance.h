#pragma once

#include "verify/copies.h"

namespace cw::verify {

// One missing or extra copy's claim on the excuses that earlier copies of its group may have left it.
class Inheritance {
 public:
  // What came of the trouble has mostly shown by then. The rest is at most what a hop can hide.
  static constexpr Nanos kShowsWithin = kStallLimit;

  Inheritance() = default;
  Inheritance(const Copies::Window& window, uint8_t hop, bool missing, Nanos time, bool unbounded,
              bool lapses_forgotten)
      : spent_(&window.group->exposure.spent[{hop, missing}]),
        late_(time > window.last_trouble + kShowsWithin) {
    const CopyGroup& group = *window.group;
    uint64_t most = unbounded ? group.exposure.unbounded : 0;
    // The copies that a blind tap missed are excused themselves. Only those that were inside, or within a
    // run's reach, can have taken later ones' arrivals. Today's crowd will not do: drops add to it.
    if (missing) most = std::min(most, group.exposure.crowd + group.copies_in(kOvertakenLimit));
    if (lapses_forgotten) most += group.exposure.lapsed;
    uint64_t hidden = window.at_once;
    // The copies that a slow hop held as the trouble ended made it seem quick, and are left over when they
    // pause.
    if (!missing && group.ends_at(time)) {
      hidden = group.copies_in(kStallLimit);
      if (unbounded && most > 0) most += hidden;
    }
    if (spent_->all >= most || (late_ && spent_->late >= hidden)) spent_ = nullptr;
  }

  explicit operator bool() const { return spent_ != nullptr; }

  // Returns whether there was one.
  bool spend() const {
    if (spent_ == nullptr) return false;
    ++spent_->all;
    spent_->late = late_ ? spent_->late + 1 : 0;
    return true;
  }

 private:
  CopyGroup::Exposure::Spent* spent_ = nullptr;
  bool late_ = false;
};

}  // namespace cw::verify

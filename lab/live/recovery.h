#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>

#include "lab/live/experiment.h"

namespace cw::lab {

// How long after a trouble's cause has ended a chain was last unwatched, or its reader behind.
class Recovery {
 public:
  void hear(const std::string& chain, const Heard& heard) {
    const std::scoped_lock lock(mutex_);
    if (heard.what == Heard::What::kBehind && !behind_.contains(chain))
      behind_[chain] = &troubles_.emplace_back(Trouble{heard.read, kForever});
    if (heard.what == Heard::What::kCurrent && behind_.contains(chain))
      behind_.extract(chain).mapped()->to = heard.read;
    if (heard.what == Heard::What::kVerdict && heard.verdict.reason == Reason::kTapOverflow)
      troubles_.push_back({heard.verdict.first_time, heard.verdict.last_time});
  }

  // It has recovered once no trouble has begun for as long as a verdict may take.
  Nanos since(Nanos end) {
    std::ranges::sort(troubles_, {}, &Trouble::from);
    Nanos until = end;
    for (const auto& [from, to] : troubles_) {
      if (from < until + kTimely) until = std::max(until, std::min(to, lab_now()));
    }
    return until - end;
  }

 private:
  struct Trouble {
    Nanos from;
    Nanos to;
  };

  std::mutex mutex_;
  std::deque<Trouble> troubles_;
  std::map<std::string, Trouble*> behind_;
};

}  // namespace cw::lab

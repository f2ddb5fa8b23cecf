#pragma once

#include <map>

#include "verify/checkpoint.h"
#include "verify/limits.h"
#include "verify/trace_stream.h"

namespace cw::verify {

// Counts the packets that a hop has been told to have dropped, and whose digests there was no room to keep.
// Each may still turn up there, and must not then be told again. Times are on the timeline.
class ForgottenDrops {
 public:
  void add(Cursor::Drops drops) {
    Cursor::Drops& all =
        by_second_.try_emplace(drops.sent_by / kSecond, Cursor::Drops{drops.sent_by}).first->second;
    all = {std::max(all.sent_by, drops.sent_by), all.packets + drops.packets};
  }

  // Whether an extra packet of that run may be one of them. The oldest is then no longer awaited.
  bool take(Nanos arrived, RunId run) {
    for (auto& [second, drops] : by_second_) {
      if (drops.packets == 0 || drops.sent_by + kLateLimit < arrived) continue;
      --drops.packets;
      ++taken_[{run, drops.sent_by}];
      return true;
    }
    return false;
  }

  // Those that were awaited before that run.
  std::vector<Cursor::Drops> before(RunId run) const {
    ForgottenDrops then;
    then.by_second_ = by_second_;
    for (auto each = taken_.lower_bound({run, kLongAgo}); each != taken_.end(); ++each)
      then.add({each->first.second, each->second});
    std::vector<Cursor::Drops> all;
    for (const auto& [second, drops] : then.by_second_) {
      if (drops.packets > 0) all.push_back(drops);
    }
    return all;
  }

  // No packet that is still to be read arrived before this.
  void forget_before(Nanos time) {
    std::erase_if(by_second_, [&](const auto& each) { return each.second.sent_by + kLateLimit < time; });
    std::erase_if(taken_, [&](const auto& each) { return each.first.second + kLateLimit < time; });
  }

 private:
  std::map<int64_t, Cursor::Drops> by_second_;
  std::map<std::pair<RunId, Nanos>, uint64_t> taken_;
};

}  // namespace cw::verify

#pragma once

#include <algorithm>
#include <vector>

#include "verify/recover/recovery.h"
#include "verify/told_drops.h"

namespace cw::verify {

// Where a count should begin in a tagger's logs. A replay needs only the open blocks, but a count proves no
// drop among its first packets.
class RunUp {
 public:
  struct Start {
    LogId log = 0;
    uint64_t run = 0;
    uint32_t settings_version = 0;  // The log's, or an earlier one.
    Nanos time = kLongAgo;
  };

  // `saved` is where the checkpoint's began. It serves until the replay has come far enough.
  explicit RunUp(std::optional<Start> saved = std::nullopt) : saved_(saved) {}

  // `present` is the core's.
  void note(const recover::SentRun& sent, Nanos present) {
    saved_until_ = std::min(saved_until_, present + ToldDrops::kReach);
    if (sent.new_log != 0) {
      if (!logs_.empty() && !sent.continues && sent.new_log != logs_.back()) *this = RunUp();
      logs_.push_back(sent.new_log);
      settings_version_ = sent.settings->version();
    }
    const Nanos time = sent.last + sent.offset;
    if (sent.count == 0 || logs_.empty() || (!starts_.empty() && time < starts_.back().time + kGrain)) return;
    if (first_in_reach(present) != starts_.begin()) saved_.reset();
    starts_.erase(starts_.begin(), first_in_reach(present));
    starts_.push_back({logs_.back(), sent.run, settings_version_, time});
    if (logs_.size() > kMostLogs) logs_.erase(logs_.begin());
  }

  // Nothing unless it is before that run.
  std::optional<Start> before(LogId log, uint64_t run, Nanos present) const {
    const auto first = first_in_reach(present);
    const bool is_saved = saved_ && first == starts_.begin() && present < saved_until_;
    if (!is_saved && first == starts_.end()) return std::nullopt;
    const Start& start = is_saved ? *saved_ : *first;
    if (start.log == log) return start.run < run ? std::optional(start) : std::nullopt;
    const auto later = std::ranges::find(logs_, log);
    const bool is_later = later == logs_.end() || std::find(later, logs_.end(), start.log) != logs_.end();
    return is_later ? std::nullopt : std::optional(start);
  }

 private:
  static constexpr Nanos kGrain = 250 * kMillisecond;
  static constexpr size_t kMostLogs = 64;

  std::vector<Start>::const_iterator first_in_reach(Nanos present) const {
    return std::ranges::lower_bound(starts_, present - ToldDrops::kReach, {}, &Start::time);
  }

  std::optional<Start> saved_;
  Nanos saved_until_ = kForever;
  std::vector<LogId> logs_;  // Each continues the last.
  uint32_t settings_version_ = 0;
  std::vector<Start> starts_;
};

}  // namespace cw::verify

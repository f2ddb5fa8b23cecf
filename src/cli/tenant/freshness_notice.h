#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/time.h"

namespace cw::cli {

// "current: ..." or "BEHIND: ...". Both moments are on the monotonic clock; kLongAgo means unknown.
std::string describe_freshness(Nanos complete_at, Nanos now);

// Says on stderr each time that a followed stream becomes current or falls behind. It counts the age on a
// thread of its own, so it speaks on time while the reader waits for a silent gateway or a slow pipe.
class FreshnessNotice {
 public:
  FreshnessNotice();

  void complete_at(Nanos moment);
  void cut_off(std::string_view why);

 private:
  void watch(const std::stop_token& stop);
  void tell(bool behind, std::string_view message);

  std::mutex mutex_;  // Guards the next two.
  Nanos complete_at_ = kLongAgo;
  std::optional<bool> behind_;  // As last said.
  std::condition_variable_any changed_;
  std::jthread watcher_;
};

}  // namespace cw::cli

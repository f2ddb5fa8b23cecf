#include "tap/logs.h"

#include <algorithm>
#include <queue>

namespace cw::tap {

Logs::Logs(Role role, uint64_t seed, size_t budget_bytes)
    : role_(role), budget_bytes_(budget_bytes), random_(seed), boot_(random_()) {}

Log& Logs::begin(LogKey key, uint32_t settings_version, Nanos since, bool follows) {
  end(key);
  const LogStart start{.log = (std::max<LogId>(random_(), 2) & ~LogId{1}) | (follows ? 1 : 0),
                       .settings_version = settings_version,
                       .since = since};
  Log& log = *(logs_[number_of(key)] = std::make_unique<Log>(*this, key, start));
  changed(key);
  return log;
}

void Logs::end(LogKey key) {
  const Log* log = find(key);
  if (log == nullptr) return;
  shrank(log->detail_bytes(), log->summary_bytes());
  logs_.erase(number_of(key));
  changed(key);
}

Log* Logs::find(LogKey key) {
  const auto found = logs_.find(number_of(key));
  return found == logs_.end() ? nullptr : found->second.get();
}

void Logs::changed(LogKey key) const {
  if (listener_) listener_(key);
}

void Logs::grew(size_t detail_bytes, size_t summary_bytes) {
  detail_bytes_ += detail_bytes;
  summary_bytes_ += summary_bytes;
  evict(detail_bytes_, budget_bytes_ / 4 * 3, &Log::detail_bytes, &Log::evict_details);
  evict(summary_bytes_, budget_bytes_ / 4, &Log::summary_bytes, &Log::evict_run);
}

void Logs::shrank(size_t detail_bytes, size_t summary_bytes) {
  detail_bytes_ -= detail_bytes;
  summary_bytes_ -= summary_bytes;
}

// Frees a little more than it must, so that ranking the logs is paid for once in many runs.
void Logs::evict(const size_t& used, size_t limit, size_t (Log::*held)() const, void (Log::*evict_one)()) {
  if (used <= limit) return;
  std::priority_queue<std::pair<size_t, uint64_t>> biggest;
  for (const auto& [number, log] : logs_) {
    if (const size_t bytes = (*log.*held)(); bytes > 0) biggest.emplace(bytes, number);
  }
  while (used > limit - limit / 256) {
    const uint64_t number = biggest.top().second;
    biggest.pop();
    Log& log = *logs_.at(number);
    (log.*evict_one)();
    ++evictions_;
    biggest.emplace((log.*held)(), number);
  }
}

}  // namespace cw::tap

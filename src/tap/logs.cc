#include "tap/logs.h"

#include <algorithm>
#include <queue>

namespace cw::tap {

Logs::Logs(Role role, uint64_t seed, size_t budget_bytes)
    : role_(role), budget_bytes_(budget_bytes), random_(seed), boot_(random_()) {}

void Logs::forget(ChainId chain) {
  tenants_.erase(chain);
  lapses_.forget(chain);
}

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

std::map<ChainId, std::vector<Log*>> Logs::by_chain() const {
  std::map<ChainId, std::vector<Log*>> chains;
  for (const auto& [number, log] : logs_) chains[log->key().chain].push_back(log.get());
  for (auto& [chain, logs] : chains) std::ranges::sort(logs, {}, &Log::key);
  return chains;
}

std::vector<LogKey> Logs::left() const {
  std::vector<LogKey> keys;
  for (const auto& [number, logs] : retired_) {
    if (!logs_.contains(number)) keys.push_back(logs.front().log->key());
  }
  return keys;
}

void Logs::retire(LogKey key, Nanos through, Nanos now) {
  const auto found = logs_.find(number_of(key));
  if (found == logs_.end()) return;
  found->second->finish();
  keep(std::move(found->second), through, now);
  logs_.erase(found);
  changed(key);
}

Log& Logs::add_retired(LogKey key, Nanos through, Nanos now) {
  return keep(std::make_unique<Log>(*this, key, LogStart()), through, now);
}

Log& Logs::keep(std::unique_ptr<Log> log, Nanos through, Nanos now) {
  const LogKey key = log->key();
  expiries_.emplace_back(now + kRetiredLife, key);
  return *retired_[number_of(key)].emplace_back(std::move(log), through, now + kRetiredLife).log;
}

std::span<const Logs::Retired> Logs::retired(LogKey key) const {
  const auto found = retired_.find(number_of(key));
  return found != retired_.end() ? found->second : std::span<const Retired>();
}

Log* Logs::find(LogKey key, LogId id) {
  if (Log* log = find(key); log != nullptr && log->id() == id) return log;
  for (const Retired& each : retired(key)) {
    if (each.log->id() == id) return each.log.get();
  }
  return nullptr;
}

void Logs::forget_retired(uint64_t number, size_t count) {
  if (count == 0) return;
  std::vector<Retired>& logs = retired_.at(number);
  for (const Retired& each : std::span(logs).first(count))
    shrank(each.log->detail_bytes(), each.log->summary_bytes());
  logs.erase(logs.begin(), logs.begin() + count);
  if (logs.empty()) retired_.erase(number);
}

void Logs::forget_before(LogKey key, LogId id) {
  const std::span<const Retired> logs = retired(key);
  const auto id_of = [](const Retired& each) { return each.log->id(); };
  forget_retired(number_of(key), std::ranges::find(logs, id, id_of) - logs.begin());
}

std::vector<ChainId> Logs::expire(Nanos now) {
  std::vector<ChainId> chains;
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    const LogKey key = expiries_.front().second;
    const std::span<const Retired> logs = retired(key);
    forget_retired(number_of(key), std::ranges::upper_bound(logs, now, {}, &Retired::until) - logs.begin());
    chains.push_back(key.chain);
  }
  return chains;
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
  std::vector<Log*> logs;
  for (const auto& [number, log] : logs_) logs.push_back(log.get());
  for (const auto& [number, list] : retired_) {
    for (const Retired& each : list) logs.push_back(each.log.get());
  }
  struct Share {
    size_t bytes = 0;
    std::priority_queue<std::tuple<size_t, LogId, Log*>> logs;
  };
  std::map<std::string_view, Share> shares;
  for (Log* log : logs) {
    const size_t bytes = (log->*held)();
    if (bytes == 0) continue;
    const auto tenant = tenants_.find(log->key().chain);
    Share& share = shares[tenant != tenants_.end() ? tenant->second : std::string_view()];
    share.bytes += bytes;
    share.logs.emplace(bytes, log->id(), log);
  }
  std::priority_queue<std::pair<size_t, std::string_view>> biggest;
  for (const auto& [tenant, share] : shares) biggest.emplace(share.bytes, tenant);
  while (used > limit - limit / 256) {
    const std::string_view tenant = biggest.top().second;
    Share& share = shares.at(tenant);
    const auto [before, id, log] = share.logs.top();
    biggest.pop();
    share.logs.pop();
    (log->*evict_one)();
    ++evictions_;
    share.bytes -= before - (log->*held)();
    share.logs.emplace((log->*held)(), id, log);
    biggest.emplace(share.bytes, tenant);
  }
}

}  // namespace cw::tap

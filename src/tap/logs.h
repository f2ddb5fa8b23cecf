#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <random>

#include "tap/lapse_log.h"
#include "tap/log.h"

namespace cw::tap {

inline constexpr size_t kDefaultLogBytes = size_t{512} << 20;

// A key as one number, for tables.
constexpr uint64_t number_of(LogKey key) {
  return uint64_t{key.chain} << 16 | uint64_t{key.function} << 8 | static_cast<uint8_t>(key.side);
}

// All that one tap remembers: a log for each of its points, and its lapses.
//
// Three quarters of the byte budget are for details and a quarter for summaries. When either is spent,
// the largest log of the tenant that holds most gives up its oldest, so a flood blinds only its own chains.
class Logs {
 public:
  // `seed` must differ at every start of a live tap, since the boot and log ids come from it.
  Logs(Role role, uint64_t seed, size_t budget_bytes = kDefaultLogBytes);
  Logs(const Logs&) = delete;
  Logs& operator=(const Logs&) = delete;

  // Whose share the chain's logs take, until it is forgotten.
  void set_tenant(ChainId chain, std::string tenant) { tenants_[chain] = std::move(tenant); }
  void forget(ChainId chain);  // With its lapses.

  // Begins a log with a new id, in place of any that has this key. It lives until it is replaced or ended.
  // `follows` is for follows_another().
  Log& begin(LogKey key, uint32_t settings_version, Nanos since, bool follows = false);
  void end(LogKey key);
  Log* find(LogKey key);

  // Ends the log of this key, if there is one, but keeps it for its readers for kRetiredLife. Every packet
  // that the tap logs from now on is later than `through`.
  static constexpr Nanos kRetiredLife = 600 * kSecond;
  struct Retired {
    std::unique_ptr<Log> log;
    Nanos through = 0;
    Nanos until = 0;
  };
  void retire(LogKey key, Nanos through, Nanos now);
  Log& add_retired(LogKey key, Nanos through, Nanos now);  // An empty one, for another process's runs.
  std::span<const Retired> retired(LogKey key) const;      // Oldest first.

  // The current log of this key, or a retired one, if it has this id.
  Log* find(LogKey key, LogId id);

  // Forgets the retired logs of this key that came before this one.
  void forget_before(LogKey key, LogId id);

  // Forgets those whose time is up. Returns the chains that they were of.
  std::vector<ChainId> expire(Nanos now);

  // A process hands on no log that may have runs from so long after a sleep.
  static constexpr Nanos kReadWithin = 60 * kSecond;

  // It goes on from another process's logs, on the same clock. That had the packets before about `time`.
  void continue_boot(uint64_t boot, Nanos time) { boot_ = boot, continued_at_ = time; }
  Nanos continued_at() const { return continued_at_; }

  std::map<ChainId, std::vector<Log*>> by_chain() const;  // The current ones, in the order of their keys.

  std::vector<LogKey> left() const;  // The keys that have only retired logs.

  LapseLog& lapses() { return lapses_; }
  Role role() const { return role_; }
  uint64_t boot() const { return boot_; }
  size_t bytes() const { return detail_bytes_ + summary_bytes_; }
  uint64_t evictions() const { return evictions_; }  // Runs, or their details, lost to the budget.

  // `listener` hears when a log begins, ends or opens a run. There is one: the pull service.
  void listen(std::function<void(LogKey)> listener) { listener_ = std::move(listener); }

 private:
  friend class Log;
  Log& keep(std::unique_ptr<Log> log, Nanos through, Nanos now);
  void forget_retired(uint64_t number, size_t count);
  void changed(LogKey key) const;
  void grew(size_t detail_bytes, size_t summary_bytes);
  void shrank(size_t detail_bytes, size_t summary_bytes);
  void evict(const size_t& used, size_t limit, size_t (Log::*held)() const, void (Log::*evict_one)());

  Role role_;
  size_t budget_bytes_;
  std::mt19937_64 random_;
  uint64_t boot_;
  Nanos continued_at_ = kLongAgo;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<Log>> logs_;
  std::map<uint64_t, std::vector<Retired>> retired_;
  std::deque<std::pair<Nanos, LogKey>> expiries_;
  boost::unordered_flat_map<ChainId, std::string> tenants_;
  LapseLog lapses_;
  std::function<void(LogKey)> listener_;
  size_t detail_bytes_ = 0;
  size_t summary_bytes_ = 0;
  uint64_t evictions_ = 0;
};

}  // namespace cw::tap

#pragma once

#include <deque>
#include <map>

#include "base/runtime.h"

namespace cw::node::tenant {

// Holds each tenant's requests to a share of the gateway's thread. Work is estimated from sizes, not timed,
// so that the simulator gives the same answers on any machine.
class WorkShares {
 public:
  explicit WorkShares(Runtime& runtime) : runtime_(runtime) {}

  void charge(const std::string& tenant, Nanos work);

  // Whether a request may begin at once.
  bool has_turn(const std::string& tenant) const;

  // Runs `begin` later, in the tenant's turn. Fails with kLimit if too many are waiting.
  Status wait_turn(const std::string& tenant, std::function<void()> begin);

 private:
  struct Account {
    Nanos paid_at = kLongAgo;  // When its share will have made up for the work so far.
    std::deque<std::function<void()>> waiting;
  };

  void begin_next_later(Account& account);

  Runtime& runtime_;
  std::map<std::string, Account> accounts_;
};

}  // namespace cw::node::tenant

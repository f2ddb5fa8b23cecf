#include "gateway/tenant/work_shares.h"

#include "gateway/tenant/limits.h"

namespace cw::node::tenant {

void WorkShares::charge(const std::string& tenant, Nanos work) {
  Account& account = accounts_[tenant];
  account.paid_at = std::max(account.paid_at, runtime_.now()) + work * kSharesOfThread;
}

bool WorkShares::has_turn(const std::string& tenant) const {
  const auto account = accounts_.find(tenant);
  return account == accounts_.end() ||
         (account->second.waiting.empty() && account->second.paid_at <= runtime_.now() + kWorkOnCredit);
}

Status WorkShares::wait_turn(const std::string& tenant, std::function<void()> begin) {
  Account& account = accounts_[tenant];
  if (account.waiting.size() == kRequestsWaiting) {
    return fail(Code::kLimit,
                "this tenant has used its share of the gateway, and {} of its requests are waiting",
                kRequestsWaiting);
  }
  account.waiting.push_back(std::move(begin));
  if (account.waiting.size() == 1) begin_next_later(account);
  return {};
}

// An account has a timer just while it has requests waiting.
void WorkShares::begin_next_later(Account& account) {
  const Nanos now = runtime_.now();
  runtime_.after(std::max(account.paid_at, now + kWorkOnCredit) - now - kWorkOnCredit, [this, &account] {
    if (account.paid_at <= runtime_.now() + kWorkOnCredit) {
      account.waiting.front()();
      account.waiting.pop_front();
    }
    if (!account.waiting.empty()) begin_next_later(account);
  });
}

}  // namespace cw::node::tenant

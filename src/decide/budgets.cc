#include "decide/budgets.h"

#include <algorithm>

#include "decide/limits.h"

namespace cw::decide {

bool Budgets::add(const Half& half, News news) {
  if (half.budget > 0) {
    left_[{half.hop, half.extra, half.to}] += half.budget;
    return false;
  }
  const bool is_charged = half.near_gap ? news != News::kNewDeed : news == News::kUnproven;
  if (is_charged && half.near_gap) {
    const auto account = left_.lower_bound({half.hop, !half.extra, half.seen.lo});
    if (account != left_.end() && account->first.hop == half.hop && account->first.extra != half.extra) {
      if (--account->second == 0) left_.erase(account);
      return false;
    }
    if (half.seen.lo <= forgotten_to_) return false;
  }
  if (Unpaid& others = unpaid_[!half.extra]; is_charged && others.count > 0) {
    --others.count;
    return false;
  }
  Unpaid& own = unpaid_[half.extra];
  own = {own.count + 1, std::max(own.to, half.to)};
  return is_charged && half.from > unpaid_[!half.extra].forgotten_to + (half.extra ? kLateLimit : 0);
}

void Budgets::forget(Nanos time) {
  std::erase_if(left_, [&](const auto& account) {
    if (account.first.to < time) forgotten_to_ = std::max(forgotten_to_, account.first.to);
    return account.first.to < time;
  });
  for (Unpaid& unpaid : unpaid_) {
    if (unpaid.to < time) unpaid = {0, unpaid.to, unpaid.to};
  }
}

void Budgets::transfer(Archive& archive) {
  std::vector<std::pair<Account, uint64_t>> accounts(left_.begin(), left_.end());
  archive.list(accounts, [&](auto& each) {
    auto& [account, left] = each;
    archive.flags(account.extra);
    archive.number(account.hop);
    archive.time(account.to);
    archive.number(left);
    archive.require(left > 0);
  });
  left_.insert(accounts.begin(), accounts.end());
  archive.time(forgotten_to_);
  for (Unpaid& unpaid : unpaid_) {
    archive.number(unpaid.count);
    archive.time(unpaid.to);
    archive.time(unpaid.forgotten_to);
  }
}

}  // namespace cw::decide

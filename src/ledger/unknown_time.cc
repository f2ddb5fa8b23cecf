#include "ledger/unknown_time.h"

#include "ledger/incident_writer.h"

namespace cw::ledger {
namespace {

constexpr Nanos kShortestSpell = kSecond;
constexpr Nanos kQuietPerForgotten = 60;
constexpr Nanos kLongestSum =
    15 * kSecond;                 // So that even a long outage is forgotten in a quarter of an hour.
constexpr int kMostCauses = 256;  // More than a chain has open incidents.

// A step back of the clock counts as quiet time too.
Nanos left_at(Nanos date, const pb::UnknownTime& sum) {
  return std::max<Nanos>(sum.length() - std::abs(date - sum.until()) / kQuietPerForgotten, 0);
}

pb::UnknownTime& sum_for(Reason reason, const std::string& where, Nanos date, pb::ChainHead& head) {
  auto& all = *head.mutable_unknown_times();
  const auto known = std::ranges::find_if(all, [&](const pb::UnknownTime& each) {
    return static_cast<Reason>(each.reason()) == reason && each.where() == where;
  });
  if (known != all.end()) return *known;
  const auto left = std::bind_front(left_at, date);
  all.erase(std::remove_if(all.begin(), all.end(), std::not_fn(left)), all.end());
  if (all.size() >= kMostCauses) all.erase(std::ranges::min_element(all, {}, left));
  pb::UnknownTime& added = *all.Add();
  added.set_reason(static_cast<uint32_t>(reason));
  added.set_where(where);
  return added;
}

}  // namespace

Nanos add_unknown_time(const Verdict& verdict, const std::string& where, pb::ChainHead& head) {
  const Nanos last = std::max(bounded(verdict.last_time), kShortestSpell);
  const bool is_everyday =
      verdict.reason == Reason::kMisaddressed || verdict.reason == Reason::kUncheckedChange;
  const Nanos first = std::clamp<Nanos>(verdict.first_time, 0, last - (is_everyday ? 0 : kShortestSpell));
  pb::UnknownTime& sum = sum_for(verdict.reason, where, first, head);
  if (first > sum.until() || last < sum.until() - 60 * kSecond) {
    sum.set_length(is_everyday && is_gap(sum.until(), first) ? 0 : left_at(first, sum));
    sum.set_until(first);
  }
  const Nanos length = std::max(sum.length() + std::max<Nanos>(last - sum.until(), 0), last - first);
  sum.set_length(std::min(length, kLongestSum));
  sum.set_until(std::max(sum.until(), last));
  return sum.length();
}

}  // namespace cw::ledger

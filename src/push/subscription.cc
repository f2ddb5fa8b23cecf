#include "push/subscription.h"

#include "ledger/severity.h"

namespace cw::push {
namespace {

constexpr Nanos kPollPause = kSecond;
constexpr int kMostPausesToRetry = 3;

std::string id_of(const Json& incident) { return incident.value("id", ""); }
std::string standing_of(const Json& incident) {
  return incident.value("type", "") + incident.value("severity", "");
}

Json notice_of_expiry(const std::string& tenant, const std::string& cursor) {
  return {{"id", "missed." + cursor},
          {"type", "incidents_missed"},
          {"severity", severity_name(ledger::Severity::kCritical)},
          {"tenant", tenant},
          {"summary", "retention erased incidents before they could be delivered"}};
}

}  // namespace

void Subscription::poll_after(Nanos delay) {
  world_.runtime.after(delay, [this, alive = weak_from_this()] {
    if (alive.expired()) return;
    world_.read(tenant_, destination_.progress().cursor(), [this, alive](Result<News> news) {
      if (alive.expired()) return;
      news ? send(std::move(*news)) : poll_after(kPollPause);
    });
  });
}

bool Subscription::is_due(const Json& incident) const {
  const auto severity = ledger::parse_severity(incident.value("severity", ""));
  if (static_cast<uint32_t>(*severity) < destination_.severity()) return false;
  const auto told = told_.find(id_of(incident));
  return told == told_.end() || told->second.as != standing_of(incident);
}

void Subscription::send(News news) {
  if (news.expired)
    news.incidents.insert(news.incidents.begin(),
                          notice_of_expiry(tenant_, destination_.progress().cursor()));
  unsaved_ |= !news.incidents.empty() && failures_ == 0;
  for (const Json& incident : news.incidents) {
    if (const auto told = told_.find(id_of(incident));
        told != told_.end() && incident.contains("acknowledged"))
      told->second.at = world_.runtime.now();
  }
  std::erase_if(news.incidents, [&](const Json& incident) { return !is_due(incident); });
  if (news.incidents.empty()) return take(news, {});

  auto receiver = Receiver::parse(destination_.url());
  auto allowance = Allowance::parse(allowed_);
  if (!receiver || !allowance || !allowance->admits(receiver->address))
    return take(news, {0, "the operator no longer allows this receiver"});
  Batch batch{std::move(*receiver), std::move(*allowance), destination_.ca(), destination_.secret(),
              news.incidents};
  world_.deliver(std::move(batch), [this, alive = weak_from_this(), news](const Receipt& receipt) {
    if (!alive.expired()) take(news, receipt);
  });
}

void Subscription::take(const News& news, const Receipt& receipt) {
  const Nanos now = world_.runtime.now();
  pb::PushProgress& progress = *destination_.mutable_progress();
  for (const Json& incident : std::span(news.incidents).first(receipt.delivered))
    told_[id_of(incident)] = {standing_of(incident), now};
  const bool whole = receipt.delivered == news.incidents.size();
  const std::string error = whole ? "" : receipt.error;
  unsaved_ |= receipt.delivered > 0 || error != progress.error();
  if (receipt.delivered > 0) progress.set_delivered_at(world_.runtime.wall());
  progress.set_error(error);
  failures_ = error.empty() ? 0 : std::min(failures_ + 1, kMostPausesToRetry);
  if (!whole) return poll_after(failures_ * kPollPause);

  // Only now, or a page that takes longer than that to deliver would begin again.
  std::erase_if(told_, [&](const auto& told) { return told.second.at <= now - kRemindAfter; });
  progress.set_cursor(news.cursor);
  poll_after(news.more ? 0 : kPollPause);
}

void Subscription::report(pb::PushReport& report) {
  if (!std::exchange(unsaved_, false)) return;
  pb::PushReport::Entry& entry = *report.add_entries();
  entry.set_tenant(tenant_);
  entry.set_destination(destination_.id());
  *entry.mutable_progress() = destination_.progress();
}

}  // namespace cw::push

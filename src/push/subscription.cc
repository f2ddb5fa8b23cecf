#include "push/subscription.h"

#include "ledger/severity.h"

namespace cw::push {
namespace {

constexpr Nanos kPollPause = kSecond;
constexpr Nanos kLongestInOrder = 2 * kSecond;
constexpr Nanos kTimeToSave =
    5 * kSecond;  // From a block's first packet to its verdict, unless the chain is behind.
constexpr Nanos kTimeForABatch = kSecond;
constexpr ptrdiff_t kLargestBatch = 100;
constexpr int kMostPausesToRetry = 3;
constexpr int kMostToldSaved = 256;          // Over two pages.
constexpr const char* kEveryIncident = "*";  // As the id in a saved Told.

std::string id_of(const Json& incident) { return incident.value("id", ""); }
std::string standing_of(const Json& incident) {
  return incident.value("type", "") + incident.value("severity", "") + incident.value(kLapsed, "");
}

bool is_quiet(const Json& incident) {
  return incident.contains("acknowledged") || incident.contains(kQuieted);
}

bool is_critical(const Json& incident) {
  return incident.value("severity", "") == severity_name(ledger::Severity::kCritical);
}

Json notice_of_expiry(const std::string& tenant, const std::string& cursor) {
  return {{"id", "missed." + cursor},
          {"type", "incidents_missed"},
          {"severity", severity_name(ledger::Severity::kCritical)},
          {"tenant", tenant},
          {"summary", "retention erased incidents before they could be delivered"}};
}

}  // namespace

Subscription::Subscription(const World& world, std::string tenant, pb::Destination destination)
    : world_(world), tenant_(std::move(tenant)), destination_(std::move(destination)) {
  pb::PushProgress& progress = *destination_.mutable_progress();
  for (const pb::PushProgress::Told& told : progress.told()) {
    if (told.id() == kEveryIncident) {
      all_told_at_ = told.at();
      continue;
    }
    const Nanos age = std::clamp<Nanos>(world_.runtime.wall() - told.at(), 0, kRemindAfter);
    told_[told.id()] = {told.as(), world_.runtime.now() - age};
  }
  progress.clear_told();
  if (progress.most_at_once() == 0) progress.set_most_at_once(kLargestBatch);
  progress.set_author(world_.runtime.random());
}

void Subscription::allow(std::vector<std::string> allowed) {
  if (allowed == allowed_) return;
  allowed_ = std::move(allowed);
  delivery_.request_stop();
}

bool Subscription::follows(const pb::PushProgress& saved) const {
  return saved.author() == began_from_ || saved.author() == destination_.progress().author();
}

void Subscription::poll_after(Nanos delay) {
  world_.runtime.after(delay, [this, alive = weak_from_this()] {
    if (alive.expired()) return;
    read_at_ = world_.runtime.wall();
    const std::string& cursor = looks_ahead_ ? *ahead_ : destination_.progress().cursor();
    world_.read(tenant_, cursor, [this, alive](Result<News> news) {
      if (alive.expired()) return;
      if (news && world_.is_leased()) return send(std::move(*news));
      if (!news) note_outcome("its incidents cannot be read: " + news.error().message);
      poll_after(kPollPause);
    });
  });
}

bool Subscription::is_due(const Json& incident) const {
  const auto severity = ledger::parse_severity(incident.value("severity", ""));
  if (static_cast<uint32_t>(*severity) < destination_.severity()) return false;
  const auto told = told_.find(id_of(incident));
  if (!is_quiet(incident)) return told == told_.end() || told->second.as != standing_of(incident);
  if (told != told_.end()) return !told->second.as.starts_with(standing_of(incident));
  // The tagger's clock and the acknowledging gateway's must agree that it was among those told.
  const auto is_old = [&](const std::string& text, Nanos by) {
    const auto time = parse_time(text);
    return time && *time < all_told_at_ - by;
  };
  const std::string seen_at =
      incident.contains(kQuieted) ? incident.value(kQuieted, "") : incident["acknowledged"].value("time", "");
  return !is_old(incident.value("first_time", ""), kTimeToSave) || !is_old(seen_at, 0);
}

void Subscription::send(News news) {
  if (looks_ahead_) std::erase_if(news.incidents, std::not_fn(is_critical));
  if (news.expired && !looks_ahead_)
    news.incidents.insert(news.incidents.begin(),
                          notice_of_expiry(tenant_, destination_.progress().cursor()));
  unsaved_ |= !news.incidents.empty() && failures_ == 0;
  for (const Json& incident : news.incidents) {
    const auto told = told_.find(id_of(incident));
    if (told != told_.end() && is_quiet(incident)) told->second.at = world_.runtime.now();
  }
  std::erase_if(news.incidents, [&](const Json& incident) { return !is_due(incident); });
  if (news.incidents.empty()) return take(news, {});

  auto receiver = Receiver::parse(destination_.url());
  auto allowance = Allowance::parse(allowed_);
  if (!receiver || !allowance || !allowance->admits(receiver->address))
    return take(news, {0, "the operator no longer allows this receiver"});
  delivery_ = {};
  const auto count = std::min<ptrdiff_t>(std::ssize(news.incidents), destination_.progress().most_at_once());
  Batch batch{std::move(*receiver),
              std::move(*allowance),
              destination_.ca(),
              destination_.secret(),
              std::vector(news.incidents.begin(), news.incidents.begin() + count),
              delivery_.get_token(),
              destination_.progress().first_address()};
  for (Json& incident : batch.incidents) {
    for (const char* member : {kLapsed, kQuieted}) incident.erase(member);
  }
  world_.deliver(std::move(batch), [this, alive = weak_from_this(), news, count,
                                    began = world_.runtime.now()](Receipt receipt) {
    if (alive.expired()) return;
    if (std::cmp_equal(receipt.delivered, count)) receipt.error.clear();
    pace(count, began, receipt);
    take(news, receipt);
  });
}

// Syslog takes all of a batch or none, so the batch must suit the receiver's speed. Time that a smaller one
// would not save is left out.
void Subscription::pace(ptrdiff_t sent, Nanos began, const Receipt& receipt) {
  const Nanos took = world_.runtime.now() - began - receipt.connecting;
  if (receipt.delivered > 0) {
    const bool is_no_quicker = sent == 1 || (2 * sent <= last_sent_ && 4 * took > 3 * last_took_);
    overhead_ = is_no_quicker ? took : std::min(overhead_, took);
    std::tie(last_sent_, last_took_) = std::pair(sent, took);
    busy_from_ = std::min(busy_from_, began);
  }
  const Nanos by_size = receipt.delivered > 0 ? took - overhead_ : took;
  pb::PushProgress& progress = *destination_.mutable_progress();
  const ptrdiff_t before = progress.most_at_once();
  const ptrdiff_t fitting =
      by_size > 2 * kTimeForABatch ? sent * kTimeForABatch / by_size : std::max(before, 2 * sent);
  progress.set_most_at_once(std::clamp<ptrdiff_t>(fitting, 1, kLargestBatch));
  if (!receipt.next_address.empty()) progress.set_first_address(receipt.next_address);
}

void Subscription::take(const News& news, const Receipt& receipt) {
  const Nanos now = world_.runtime.now();
  pb::PushProgress& progress = *destination_.mutable_progress();
  for (const Json& incident : std::span(news.incidents).first(receipt.delivered))
    told_[id_of(incident)] = {standing_of(incident), now};
  const bool whole = receipt.delivered == news.incidents.size();
  const std::string error = whole ? "" : receipt.error;
  unsaved_ |= receipt.delivered > 0;
  if (receipt.delivered > 0) progress.set_delivered_at(world_.runtime.wall());
  note_outcome(error.empty() && news.partial
                   ? "some of its incidents cannot be read: the ledger does not answer"
                   : error);
  failures_ = error.empty() ? 0 : failures_ + 1;
  is_stuck_ = !error.empty() && receipt.delivered == 0;
  const auto look_ahead_if_slow = [&] {
    looks_ahead_ |= receipt.delivered > 0 && busy_from_ < now - kLongestInOrder;
    if (looks_ahead_ && !ahead_) ahead_ = progress.cursor();
  };
  if (!whole) {
    if (!is_critical(news.incidents[receipt.delivered])) look_ahead_if_slow();
    return poll_after(std::min(failures_, kMostPausesToRetry) * kPollPause);
  }
  if (looks_ahead_) {
    std::tie(ahead_, looks_ahead_) = std::pair(news.cursor, news.more);
    return poll_after(0);
  }

  // Only now, or the reminders of a backlog that takes longer than that would keep it going.
  if (!news.more) {
    std::erase_if(told_, [&](const auto& told) { return told.second.at <= now - kRemindAfter; });
    ahead_.reset();
    busy_from_ = kForever;
  }
  progress.set_cursor(news.cursor);
  look_ahead_if_slow();
  if (!news.more && !news.partial) all_told_at_ = read_at_;
  poll_after(news.more ? 0 : kPollPause);
}

void Subscription::note_outcome(const std::string& error) {
  unsaved_ |= error != destination_.progress().error();
  destination_.mutable_progress()->set_error(error);
}

std::optional<pb::PushReport::Entry> Subscription::report() {
  if (!std::exchange(unsaved_, false)) return std::nullopt;
  destination_.mutable_progress()->set_serial(destination_.progress().serial() + 1);
  pb::PushReport::Entry entry;
  entry.set_tenant(tenant_);
  entry.set_destination(destination_.id());
  entry.set_began_from(began_from_);
  *entry.mutable_progress() = destination_.progress();
  auto& listed = *entry.mutable_progress()->mutable_told();
  for (const auto& [id, told] : told_) {
    pb::PushProgress::Told& saved = *listed.Add();
    saved.set_id(id);
    saved.set_as(told.as);
    saved.set_at(world_.runtime.wall() - (world_.runtime.now() - told.at));
  }
  if (listed.size() > kMostToldSaved) {
    std::ranges::sort(listed, std::greater(), &pb::PushProgress::Told::at);
    listed.erase(listed.begin() + kMostToldSaved, listed.end());
  }
  pb::PushProgress::Told& all = *listed.Add();
  all.set_id(kEveryIncident);
  all.set_at(all_told_at_);
  return entry;
}

}  // namespace cw::push

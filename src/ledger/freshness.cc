#include "ledger/freshness.h"

namespace cw::ledger {
namespace {

// What a chain said stays true. So the more chains there are, the longer one that is on time goes unasked.
constexpr Nanos kUnaskedPerChain = 200 * kMicrosecond;
constexpr Nanos kLongestUnasked = 500 * kMillisecond;

}  // namespace

pb::FreshnessReply Freshness::take(const pb::FreshnessReport& report, uint64_t commands, Nanos now) {
  Owner& owner = owners_.use(report.owner(), now);
  const bool has_roster = report.has_roster() || report.roster_version() == owner.roster_version;
  const bool well_formed = report.roster().chains_size() == report.roster().epochs_size() &&
                           report.late_chains_size() == report.late_ages_size();

  pb::FreshnessReply reply;
  // A deposed leader may lack verdicts that the report counts on.
  if (report.serial() > owner.serial && has_roster && well_formed && report.commands() <= commands) {
    owner.serial = report.serial();
    if (report.has_roster()) {
      owner.roster_version = report.roster_version();
      owner.epochs.clear();
      for (int i = 0; i < report.roster().chains_size(); ++i) {
        owner.epochs[report.roster().chains(i)] = report.roster().epochs(i);
      }
    }
    const auto reckoned = static_cast<Nanos>(std::min<uint64_t>(report.reckoned(), kForever / 2));
    owner.heard_at =
        report.clock() == clock_ ? std::min(bounded(report.made_at()) - reckoned, now) : kLongAgo;
    const Nanos made_at = std::min(owner.heard_at + std::min(reckoned, kLongestReckoning), now);
    reply.set_again(reckoned > kLongestReckoning || owner.heard_at < latest_watch_);
    owner.complete_at = moment_of(report.default_age(), made_at);
    owner.late.clear();
    for (int i = 0; i < report.late_chains_size(); ++i) {
      owner.late[report.late_chains(i)] = moment_of(report.late_ages(i), made_at);
    }
  }

  reply.set_clock(clock_);
  reply.set_now(now);
  reply.set_roster_version(owner.roster_version);
  return reply;
}

std::vector<ChainId> Freshness::displaced(uint64_t owner, const std::function<uint64_t(ChainId)>& epoch_of,
                                          Nanos now) {
  Owner& said = owners_.use(owner, now);
  std::vector<ChainId> chains;
  if (now < said.epochs_checked_at + kSecond) return chains;
  said.epochs_checked_at = now;
  for (const auto& [chain, epoch] : said.epochs) {
    if (epoch < epoch_of(chain)) chains.push_back(chain);
  }
  return chains;
}

pb::ClockWatch Freshness::read_clock(const pb::ClockWatch& watch, Nanos now) {
  pb::ClockWatch reading;
  reading.set_clock(clock_);
  reading.set_now(now);
  if (watch.clock() == clock_) reading.set_since(watch.since());
  latest_watch_ = std::max(latest_watch_, std::min(watched_since(watch), now));
  return reading;
}

Nanos Freshness::watched_since(const pb::ClockWatch& watch) const {
  return watch.clock() == clock_ ? watch.since() : kForever;
}

Nanos Freshness::complete_at(ChainId chain, uint64_t owner, uint64_t epoch, Nanos since) const {
  const Owner* found = owners_.find(owner);
  if (found == nullptr || found->heard_at < since) return kLongAgo;
  const Owner& said = *found;
  const auto held = said.epochs.find(chain);
  if (held == said.epochs.end() || held->second != epoch) return kLongAgo;
  const auto late = said.late.find(chain);
  return late == said.late.end() ? said.complete_at : late->second;
}

void Reporter::hold(ChainId chain, uint64_t epoch, std::function<Nanos()> complete_at) {
  held_[chain] = {epoch, std::move(complete_at)};
  late_.push_back(chain);
  ++roster_version_;
}

void Reporter::release(ChainId chain) {
  roster_version_ += held_.erase(chain);
  std::erase(late_, chain);
}

Nanos Reporter::oldest_late() const {
  Nanos oldest = kForever;
  for (const ChainId chain : late_) oldest = std::min(oldest, held_.at(chain).known);
  return oldest;
}

bool Reporter::could_renew(ChainId chain, Nanos age, Nanos now) const {
  const auto found = held_.find(chain);
  if (found == held_.end() || found->second.known > now - age) return false;
  const Nanos complete_at = found->second.complete_at();
  return complete_at > std::max(found->second.known, woke_) && !is_behind(complete_at, now);
}

bool Reporter::could_renew_any(Nanos age, Nanos now) const {
  return std::ranges::any_of(late_, [&](ChainId chain) { return could_renew(chain, age, now); });
}

// The report waits for the leader's thread, and so do the poll that just misses it and the next.
Nanos Reporter::last_safe_age() const {
  constexpr Nanos kBetweenPolls = 50 * kMillisecond;
  return kBehindAfter - kBetweenPolls - 3 * wait_;
}

bool Reporter::must_hurry(Nanos now) const {
  const Nanos safe = last_safe_age();
  return std::ranges::any_of(late_, [&](ChainId chain) {
    return could_renew(chain, safe, now) && held_.at(chain).complete_at() > now - safe;
  });
}

// The leader read its clock before its reply arrived, so it has moved on at least this far.
Nanos Reporter::leader_time(Nanos now) const {
  const Nanos since_reply = now - replied_at_;
  return leader_.now() + since_reply - since_reply / kDriftDivisor;
}

void Reporter::fill(pb::FreshnessReport::Roster& roster) const {
  for (const auto& [chain, held] : held_) {
    roster.add_chains(chain);
    roster.add_epochs(held.epoch);
  }
}

pb::FreshnessReport Reporter::report(Nanos now) {
  pb::FreshnessReport report;
  reported_at_ = now;
  report.set_owner(owner_);
  report.set_serial(++serial_);
  report.set_commands(commands_);
  report.set_clock(leader_.clock());
  report.set_made_at(leader_time(now));
  report.set_reckoned(report.made_at() - leader_.now());

  const Nanos ask_again = std::min(kLongestUnasked, std::ssize(held_) * kUnaskedPerChain);
  Nanos oldest_on_time = now;
  late_.clear();
  for (auto& [chain, held] : held_) {
    if (held.known < now - ask_again) held.known = held.complete_at();
    if (held.known <= woke_) held.known = kLongAgo;
    const Nanos complete_at = held.known;
    if (complete_at < now - kBehindAfter / 2) late_.push_back(chain);
    if (complete_at >= now - kOnTime) {
      oldest_on_time = std::min(oldest_on_time, complete_at);
    } else {
      report.add_late_chains(chain);
      report.add_late_ages(age_of(complete_at, now));
    }
  }
  report.set_roster_version(roster_version_);
  if (leader_.roster_version() != roster_version_) fill(*report.mutable_roster());
  report.set_default_age(age_of(oldest_on_time, now));
  return report;
}

bool Reporter::take(const pb::FreshnessReply& reply, Nanos now) {
  const bool new_leader = reply.clock() != leader_.clock();
  const Nanos passed = now - std::exchange(asked_at_, reported_at_);
  if (!new_leader && reply.now() > leader_.now() + passed + passed / kDriftDivisor + kLeastStandstill)
    woke_ = now;
  leader_ = reply;
  replied_at_ = now;
  wait_ = new_leader ? 0 : std::max(now - reported_at_, wait_ - wait_ / 32);
  return new_leader || reply.again();
}

}  // namespace cw::ledger

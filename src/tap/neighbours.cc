#include "tap/neighbours.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace cw::tap {
namespace {

// Spaced packets a second. A slower chain is quiet: it can carry its own MACs only at times, or slowly.
constexpr double kQuietRate = 60;
constexpr double kUsualSeconds = 4;
constexpr double kShortestSeconds = 0.05;

// A quiet chain is a host only for want of a better, and only to those that are this many times slower.
constexpr double kLeastHostRate = 25;
constexpr double kFasterToHost = 2;

// From here up a MAC takes no less time, and the verifier has more packets to keep for a second try.
constexpr double kBestHostRate = 300;

constexpr Nanos kFoldEvery = 500 * kMillisecond;  // While the host is overdue.
constexpr Nanos kLead = 2 * kMillisecond;         // For all the guests to end their rounds.
constexpr Nanos kHostLate = 150 * kMillisecond;   // Then any chain may take its place.
constexpr Nanos kHostGone = 700 * kMillisecond;   // Then its guests carry their own MACs.

// After word that its MAC was confirmed. With one more round, that replaces a jammed host within 2 s.
constexpr Nanos kTrustedFor = 900 * kMillisecond;
constexpr uint32_t kJammedCost = 4;  // Sent bits for each that is read.

constexpr Nanos kBlockedFor = 3 * kSecond;  // After word that most of a round was.

}  // namespace

std::shared_ptr<Neighbourhoods::Neighbourhood> Neighbourhoods::find(const Key& key) {
  if (const auto known = all_.find(key); known != all_.end() && !known->second.expired())
    return known->second.lock();
  std::erase_if(all_, [](const auto& entry) { return entry.second.expired(); });
  auto made = std::make_shared<Neighbourhood>();
  all_[key] = made;
  return made;
}

// Seats start anywhere, so that a verifier does not mistake those of a tagger's earlier life.
Neighbour::Neighbour(Neighbourhoods& all, const pb::Chain& settings, LogId log)
    : all_(all),
      key_{std::hash<std::string>()(settings.exit().node()), settings.mac_bits()},
      id_(settings.id()) {
  if (all_.next_seat_ == 0) all_.next_seat_ = log >> 32;
}

// A pair's chains go to a new verifier together, so a host takes along its place and the shares that wait.
void Neighbour::set_reader(uint64_t session) {
  if (std::exchange(key_.reader, session) == session) return;
  const auto old = std::exchange(home_, all_.find(key_));
  if (!old || old->host.chain != id_) return;
  if (home_->host.due < old->host.due) home_->host = old->host;
  old->host = {};
  std::ranges::copy(std::exchange(old->waiting, {}), std::back_inserter(home_->waiting));
}

void Neighbour::set_exit(const std::string& node) {
  const size_t exit = std::hash<std::string>()(node);
  if (std::exchange(key_.exit, exit) != exit && home_) home_ = all_.find(key_);
}

bool Neighbour::has_host(Nanos time) const {
  return home_ && home_->host.chain != id_ && time < home_->host.due + kHostGone;
}

bool Neighbour::is_quiet(Nanos time, bool fitful) const {
  return fitful || usual_rate_ < kQuietRate || time < blocked_until_;
}

bool Neighbour::is_guest(Nanos time, bool fitful) const {
  if (!has_host(time)) return false;
  if (holding_ == timing::Holding::kNever) return true;
  if (!home_->host.quiet) return holding_ == timing::Holding::kShared || is_quiet(time, fitful);
  return is_quiet(time, fitful) && home_->host.rate >= kFasterToHost * rate_;
}

Nanos Neighbour::next_fold(Nanos time, bool fitful) const {
  if (!is_guest(time, fitful)) return kForever;
  const Nanos first = home_->host.due - kLead;
  return time < first ? first : first + ((time - first) / kFoldEvery + 1) * kFoldEvery;
}

bool Neighbour::end_round(const Ending& ending) {
  const bool guest = is_guest(ending.time, ending.fitful) || (ending.silent && has_host(ending.time));
  const bool first = ended_ == kLongAgo;
  const Nanos since = first ? std::min(ending.began, ending.time) : ended_;
  const double seconds = std::max(static_cast<double>(ending.time - since) / kSecond, kShortestSeconds);
  rate_ = ending.spaced / seconds;
  usual_rate_ += (rate_ - usual_rate_) * (first ? 1 : std::min(seconds / kUsualSeconds, 1.0));
  ended_ = ending.time;
  fitful_ = ending.fitful;
  return guest;
}

Seat Neighbour::leave(Sum share, Nanos time) {
  return home_->waiting.emplace_back(all_.next_seat_++, share, time).seat;
}

void Neighbour::take_guests(Round& round, Nanos time, Nanos next_round_end) {
  if (!home_ || holding_ == timing::Holding::kNever) return;
  const auto rank = [&](const Neighbourhoods::Host& host) {
    const double fit = host.rate < kBestHostRate ? host.rate : kBestHostRate + 1 / host.rate;
    return std::tuple(time < host.trusted_until, !host.quiet, fit);
  };
  const Neighbourhoods::Host self{id_, rate_, is_quiet(time, fitful_), trusted_until_, next_round_end};
  Neighbourhoods::Host& host = home_->host;
  const bool vacant = host.chain == id_ || time > host.due + kHostLate;
  if (rate_ < kLeastHostRate || !(vacant || rank(self) > rank(host))) return;

  host = self;
  for (const Neighbourhoods::Waiting& guest : std::exchange(home_->waiting, {})) {
    if (time > guest.since + timing::kCarryLimit) continue;
    round.guests.push_back(guest.seat);
    round.shares.push_back(guest.share);
  }
}

void Neighbour::hear(const timing::Report& report, Nanos now) {
  if (report.mostly_blocked) {
    blocked_until_ = now + kBlockedFor;
  } else if (report.confirmed) {
    trusted_until_ = now + kTrustedFor;
  } else if (report.final || report.sent_bits > kJammedCost * report.read_bits) {
    trusted_until_ = kLongAgo;
  }
  if (home_ && home_->host.chain == id_) home_->host.trusted_until = trusted_until_;
}

}  // namespace cw::tap
